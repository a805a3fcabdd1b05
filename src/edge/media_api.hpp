#pragma once

#include "edge/segment_delivery.hpp"
#include "edge/viewing_api.hpp"

namespace playhead {

/// Serves a viewing's playlists and segments. No reply may be cached or carries a validator, so neither a cache nor a
/// conditional request bypasses the generation check.
class MediaApi {
 public:
  MediaApi(EdgeContext& context, ViewingApi& viewing_api, SegmentDelivery& delivery)
      : context_(context), viewing_api_(viewing_api), delivery_(delivery) {}

  Task<HttpResponse> get_master_playlist(const ApiRequest& request);
  Task<HttpResponse> get_media_playlist(const ApiRequest& request);
  Task<HttpResponse> get_init_segment(const ApiRequest& request);
  Task<HttpResponse> get_segment(const ApiRequest& request);

 private:
  EdgeContext& context_;
  ViewingApi& viewing_api_;
  SegmentDelivery& delivery_;
};

}  // namespace playhead
