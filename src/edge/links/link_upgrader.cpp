#include "edge/links/link_upgrader.hpp"

#include "coordination/ownership.hpp"
#include "edge/admin/film_api.hpp"
#include "edge/viewing/media_api.hpp"
#include "media/link_variants.hpp"
#include "planner/original_file.hpp"

namespace playhead {
namespace {

/// Together they stay below the time for which players wait for a playlist.
constexpr Duration move_timeout = 3s;
constexpr Duration indexing_timeout = 4s;

}  // namespace

Task<HttpResponse> LinkUpgrader::upgrade_or_handle(Handler handler, const ApiRequest& request) {
  ViewingClaims claims = ViewingApi::authenticate_viewing(request).claims;
  if (claims.plain_rendition == original_rendition) {
    co_return co_await handler(request);
  }
  std::shared_ptr<const FilmRecord> film = catalogue_.find_film(claims.film);
  if (claims.plain_rendition && film && film->get_track_profile() == claims.profile) {
    co_await move_if_incomplete(film, *claims.plain_rendition, request.disconnected);
    film = catalogue_.find_film(claims.film);
  }
  if (!claims.plain_rendition || !film || film->get_track_profile() == claims.profile) {
    co_return co_await handler(request);
  }
  const std::string_view target = request.http.target;
  const std::string name(target.substr(target.rfind('/', target.find('?')) + 1));
  try {
    film = co_await wait_for_ready_film(loop_, catalogue_, claims.film, indexing_timeout, request.disconnected);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::hold_timeout) {
      throw;
    }
    co_return make_retry_redirect(error, name);
  }
  // The handler refuses a link to another source.
  if (film->get_source_tag() != get_source_tag(claims.profile)) {
    co_return co_await handler(request);
  }
  claims.profile = film->get_track_profile();
  if (claims.plain_rendition != auto_rendition && film->info.find_rendition(*claims.plain_rendition) == nullptr) {
    claims.plain_rendition = film->info.renditions.front().id;
  }
  co_return HttpResponse{307,
                         {{"Location", fmt::format("../{}/{}", sign_viewing_id(secrets_, claims).text, name)},
                          {"Cache-Control", "no-store"}}};
}

Task<> LinkUpgrader::move_if_incomplete(std::shared_ptr<const FilmRecord> film, RenditionId rendition,
                                        std::stop_token stop) {
  if (film->state != FilmState::ready || has_profile_host(membership_, film->profile)) {
    co_return;
  }
  const SegmentRange all_segments{SegmentIndex(0), SegmentIndex(film->info.timeline.get_segment_count())};
  std::optional<SegmentKey> missing;
  for (const RenditionId& video : rendition == auto_rendition ? list_link_videos(film->info) : std::vector{rendition}) {
    const TrackKey track = film->make_track(video);
    const SegmentIndex index =
        (co_await segments_.list_saved(track, all_segments)).find_first_missing(all_segments.begin);
    if (index < all_segments.end) {
      missing = {track, index};
      break;
    }
  }
  if (!missing) {
    co_return;
  }
  indexes_.request_profile_move(*missing);
  const Condition changed(loop_);
  const Subscription subscription = catalogue_.subscribe([&changed](const FilmId&) { changed.notify_all(); });
  const TimePoint deadline = loop_.now() + move_timeout;
  while (catalogue_.find_film(film->id) == film && co_await changed.wait(deadline, stop)) {
  }
}

}  // namespace playhead
