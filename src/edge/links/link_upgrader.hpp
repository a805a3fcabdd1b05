#pragma once

#include "edge/router.hpp"
#include "edge/viewing/viewing_api.hpp"
#include "indexing/film_indexes.hpp"
#include "replication/segment_service.hpp"

namespace playhead {

/// Keeps plain links working when their film moves to another profile. A player that has a link's playlists must not
/// get the other profile's segments, so the link leads to a new viewing only where a player begins.
class LinkUpgrader {
 public:
  using Handler = decltype(Route::handler);

  LinkUpgrader(EventLoop& loop, Membership& membership, Catalogue& catalogue, SegmentService& segments,
               FilmIndexes& indexes, const Secrets& secrets)
      : loop_(loop),
        membership_(membership),
        catalogue_(catalogue),
        segments_(segments),
        indexes_(indexes),
        secrets_(secrets) {}

  /// Redirects the request of an outdated link to its successor, and passes any other to `handler`.
  Task<HttpResponse> upgrade_or_handle(Handler handler, const ApiRequest& request);

 private:
  /// A stock player cannot reopen by itself, so a film that would move during playback moves before it.
  Task<> move_if_incomplete(std::shared_ptr<const FilmRecord> film, RenditionId rendition, std::stop_token stop);

  EventLoop& loop_;
  Membership& membership_;
  Catalogue& catalogue_;
  SegmentService& segments_;
  FilmIndexes& indexes_;
  const Secrets& secrets_;
};

}  // namespace playhead
