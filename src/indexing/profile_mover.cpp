#include "indexing/profile_mover.hpp"

#include "catalogue/catalogue_maintenance.hpp"
#include "coordination/ownership.hpp"
#include "coordination/preparation.hpp"
#include "core/future.hpp"
#include "core/log.hpp"
#include "core/scope_exit.hpp"

namespace playhead {
namespace {

/// Throws ErrorCode::host_unreachable unless every replica host answers.
Task<SegmentSet> list_all_saved(SegmentService& segments, TrackKey track, SegmentRange range) {
  const auto [saved, silent_replicas] = co_await segments.query_replicas(std::move(track), range, 2s);
  if (!silent_replicas.empty()) {
    throw Error(ErrorCode::host_unreachable,
                fmt::format("host {} may have saved segments, and does not answer", *silent_replicas.begin()));
  }
  co_return saved;
}

constexpr Duration poll_timeout = 5s;
/// The minimum time between two attempts for one film.
constexpr Duration retry_delay = 2s;

}  // namespace

Task<SavedRenditions> list_saved_renditions(SegmentService& segments, std::shared_ptr<const FilmRecord> film) {
  const SegmentRange all_segments{SegmentIndex(0), SegmentIndex(film->info.timeline.get_segment_count())};
  SavedRenditions result;
  for (const RenditionId& rendition : resolve_renditions(*film, {})) {
    const TrackKey track = film->make_track(rendition);
    std::int64_t saved_count = 0;
    for (const SegmentRange saved : co_await list_all_saved(segments, track, all_segments)) {
      saved_count += saved.size();
    }
    if (2 * saved_count > all_segments.size() || film->prepared_renditions.contains(rendition)) {
      result.mostly_saved.push_back(rendition);
    }
    result.has_complete_rendition = result.has_complete_rendition || saved_count == all_segments.size();
  }
  co_return result;
}

void ProfileMover::request_move(const SegmentKey& missing) {
  if (find_successor_profile(membership_, get_encoder_profile(missing.track.profile)) &&
      moving_films_.insert(missing.track.film).second) {
    loop_.spawn(move_film(missing));
  }
}

Task<> ProfileMover::move_film(SegmentKey missing) {
  const FilmId& film = missing.track.film;
  const ProfileId profile = get_encoder_profile(missing.track.profile);
  const ScopeExit on_exit([&] { moving_films_.erase(film); });
  try {
    const std::shared_ptr<const FilmRecord> record = catalogue_.find_film(film);
    if (!record || record->get_track_profile() != missing.track.profile || !co_await is_missing(record, missing)) {
      co_return;
    }
    const SavedRenditions saved = co_await list_saved_renditions(segments_, record);
    const MoveIndexRequest request{*record, saved.choose_source_check(SourceCheck::available)};
    while (const std::optional<ProfileId> successor = find_successor_profile(membership_, profile)) {
      if (const auto target = co_await poll_move_target(rpc_, membership_, request, *successor, poll_timeout, {})) {
        // The download may have taken long.
        if (find_successor_profile(membership_, profile) == successor && co_await is_missing(record, missing)) {
          // Hosts of the previous release learn of a move only from etcd.
          co_await move_film_to_profile(catalogue_, *record, *target, saved.mostly_saved,
                                        !membership_.has_previous_release());
        }
        break;
      }
    }
  } catch (const Error& error) {
    log_warning("film_not_moved", {{"film", film}, {"reason", error.what()}});
  }
  co_await loop_.sleep_for(retry_delay);
}

Task<bool> ProfileMover::is_missing(std::shared_ptr<const FilmRecord> film, SegmentKey key) {
  std::vector renditions{key.track.rendition};
  // A run also makes a segment again whose default audio is missing.
  for (const Rendition& track : film->info.renditions) {
    if (track.kind == RenditionKind::audio && !track.is_optional()) {
      renditions.push_back(track.id);
    }
  }
  for (const RenditionId& rendition : renditions) {
    const TrackKey track = film->make_track(rendition);
    if ((co_await list_all_saved(segments_, track, {key.index, key.index + 1})).empty()) {
      co_return true;
    }
  }
  co_return false;
}

}  // namespace playhead
