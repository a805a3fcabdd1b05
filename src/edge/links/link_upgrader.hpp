#pragma once

#include "edge/links/link_translation.hpp"
#include "edge/router.hpp"
#include "edge/viewing/viewing_api.hpp"
#include "indexing/film_indexes.hpp"
#include "replication/segment_service.hpp"

namespace playhead {

/// Keeps plain links working when their film moves to another track profile, also in mid-playback.
///
/// A link's id names the profile, so the bytes under a URL never change. Each request of an outdated link is redirected
/// to its successor: an id with the current profile and the same ViewerKey, and so the same home, playhead and
/// admission. See journal/link-translation.md.
class LinkUpgrader {
 public:
  using Handler = decltype(Route::handler);

  LinkUpgrader(Rpc& rpc, Membership& membership, Catalogue& catalogue, SegmentService& segments, FilmIndexes& indexes,
               const Secrets& secrets)
      : loop_(rpc.get_loop()),
        rpc_(rpc),
        membership_(membership),
        catalogue_(catalogue),
        segments_(segments),
        indexes_(indexes),
        secrets_(secrets) {}

  /// Redirects the request of a link that is outdated, or becomes so while it is held. Passes any other to `handler`.
  Task<HttpResponse> upgrade_or_handle(Handler handler, const ApiRequest& request);
  /// The same for a request with which a player begins. A film that would move during playback moves now.
  Task<HttpResponse> move_and_upgrade_or_handle(Handler handler, const ApiRequest& request);

 private:
  Task<> move_if_incomplete(std::shared_ptr<const FilmRecord> film, RenditionId rendition, std::stop_token stop);
  Task<HttpResponse> redirect_to_successor(const ApiRequest& request);
  /// Returns what replaces the part of the request's path after the viewing id, or nullopt for an entry that the
  /// player must skip.
  Task<std::optional<std::string>> translate_track_path(const ApiRequest& request,
                                                        std::shared_ptr<const FilmInfo> previous,
                                                        std::shared_ptr<const FilmRecord> film);
  Task<std::shared_ptr<const FilmInfo>> load_previous_info(ProfileId profile, std::shared_ptr<const FilmRecord> film,
                                                           std::stop_token stop);
  /// Returns the track profile of a replacement for the lost index of `profile`: the index of today's encoder profile,
  /// without the scan's corrections if `profile` had none.
  Task<ProfileId> rebuild_index(ProfileId profile, std::shared_ptr<const FilmRecord> film, std::stop_token stop);
  Task<bool> has_same_init_segment(TrackKey previous, TrackKey current);

  EventLoop& loop_;
  Rpc& rpc_;
  Membership& membership_;
  Catalogue& catalogue_;
  SegmentService& segments_;
  FilmIndexes& indexes_;
  const Secrets& secrets_;
  LruCache<SegmentKey, std::shared_ptr<const FilmInfo>> previous_infos_{1024};
};

/// Returns whether `location` is that of a redirect from a track of a link to its successor.
inline bool is_successor_location(std::string_view location) { return location.starts_with("../../"); }

}  // namespace playhead
