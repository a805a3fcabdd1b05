#include "edge/viewing/seek_point_finder.hpp"

#include "core/log.hpp"
#include "jobs/remux_service.hpp"

namespace playhead {
namespace {

/// Bounds the owner's work for one query.
constexpr double maximum_range_s = 600;

}  // namespace

Task<SeekResult> SeekPointFinder::find_start(std::shared_ptr<const FilmRecord> film, SeekQuery query,
                                             TimePoint deadline, std::stop_token stop) {
  if (query.min_s > query.position_s || query.position_s > query.max_s ||
      std::min(query.max_s, film->info.timeline.get_duration_s()) - std::max(query.min_s, 0.0) > maximum_range_s) {
    throw Error(ErrorCode::bad_request,
                fmt::format("min_s ({}) and max_s ({}) must enclose position_s ({}) and be at most {} s apart",
                            query.min_s, query.max_s, query.position_s, maximum_range_s));
  }
  film = co_await indexes_.load_timeline(std::move(film), deadline, std::move(stop));
  const Timeline& timeline = film->info.timeline;
  const std::span<const SegmentIndex> candidates = timeline.find_seek_points(query.min_s, query.max_s);
  std::optional<SegmentIndex> point = find_nearest_seek_point(query, timeline);
  // Every seek point of a rendition that is made on request costs the same.
  const bool needs_owner = candidates.size() > 1 && !is_made_on_request(*film, query.rendition);
  if (needs_owner) {
    // Viewers who seek to about the same position then send equal queries, which a premiere's relays merge.
    query = {query.rendition, timeline.get_segment_start_s(*point), timeline.get_segment_start_s(candidates.front()),
             timeline.get_segment_start_s(candidates.back())};
  }
  try {
    // An owner with another profile of the film may name a segment that is no candidate.
    if (const auto cheapest = needs_owner ? co_await owners_.find_seek_point(film->id, query) : std::nullopt;
        cheapest && std::ranges::binary_search(candidates, *cheapest)) {
      point = cheapest;
    }
  } catch (const Error& error) {
    log_debug("seek_point_query_failed", {{"film", film->id}, {"cause", error.to_json()}});
  }
  co_return point ? SeekResult{timeline.get_segment_start_s(*point), *point}
                  : SeekResult{query.position_s, timeline.find_segment(query.position_s)};
}

}  // namespace playhead
