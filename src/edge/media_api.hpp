#pragma once

#include "edge/plain_link_adapter.hpp"
#include "edge/viewing_api.hpp"

namespace playhead {

/// Serves a viewing's playlists and segments. No reply may be cached or carries a validator, so neither a cache nor a
/// conditional request bypasses the generation check.
class MediaApi {
 public:
  MediaApi(EdgeContext& context, ViewingTable& viewings, GenerationRegister& generations, ViewingApi& viewing_api)
      : context_(context),
        viewing_api_(viewing_api),
        delivery_(context, viewings, generations),
        plain_links_(context, viewings, delivery_) {}

  Task<HttpResponse> get_master_playlist(const ApiRequest& request);
  Task<HttpResponse> get_media_playlist(const ApiRequest& request);
  Task<HttpResponse> get_init_segment(const ApiRequest& request);
  Task<HttpResponse> get_segment(const ApiRequest& request);
  Task<HttpResponse> explain_wait(const ApiRequest& request);

 private:
  EdgeContext& context_;
  ViewingApi& viewing_api_;
  SegmentDelivery delivery_;
  PlainLinkAdapter plain_links_;
};

}  // namespace playhead
