#pragma once

#include "planner/source_map.hpp"

namespace playhead {

/// A viewer's request to start at `position_s`, or anywhere from `min_s` to `max_s` if that is faster.
struct SeekQuery {
  RenditionId rendition;
  double position_s = 0;
  double min_s = 0;
  double max_s = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SeekQuery, rendition, position_s, min_s, max_s)

/// What is known of one rendition's segments.
struct RenditionProgress {
  SegmentSet saved;
  /// The unsaved segments that a run is making or is about to make.
  SegmentSet in_progress;
  /// Core-seconds per film second.
  double cost = 0;
};

/// How far beyond a seek point its cost depends on `RenditionProgress`.
inline constexpr Duration seek_lookahead = 16s;

struct StartDelay {
  double wait_s = 0;
  /// The time for which playback freezes after that wait, within `seek_lookahead`.
  double stall_s = 0;

  /// Returns the wait that would disturb a viewer as much as both.
  double get_cost_s() const;
};

/// Follows the download and the encoder from `first`, with the bytes before `prefetched_end` counted as present.
StartDelay estimate_start_delay(SegmentIndex first, const SourceMap& source, const RenditionProgress& progress,
                                std::int64_t prefetched_end = 0);

/// Returns the seek point in the query's range from which playback can start soonest and go on without a stall, or
/// nullopt if the range has none. Of two that are nearly as fast, it is the nearer to the query's position.
std::optional<SegmentIndex> select_seek_point(const SeekQuery& query, const SourceMap& source,
                                              const RenditionProgress& progress);

/// Returns the seek point in the query's range that is nearest to its position, or nullopt.
std::optional<SegmentIndex> find_nearest_seek_point(const SeekQuery& query, const Timeline& timeline);

/// The same, among those from which playback needs no unsaved segment for `seek_lookahead`.
std::optional<SegmentIndex> find_saved_seek_point(const SeekQuery& query, const Timeline& timeline,
                                                  const SegmentSet& saved);

}  // namespace playhead
