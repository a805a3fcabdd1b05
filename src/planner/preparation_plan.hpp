#pragma once

#include <functional>
#include <map>

#include "planner/segment_demand.hpp"

namespace playhead {

/// Orders preparation after the speculative demands of paused viewers, whose deadlines are real times.
inline constexpr TimePoint preparation_order = TimePoint(Duration::max() / 4);

inline bool is_preparation(const Priority& priority) {
  // A deadline is rounded on its way to an encoder host.
  return priority.urgency == Urgency::speculative && priority.deadline > preparation_order - 1s;
}

/// Segments of video renditions that are to be made with spare capacity.
struct PreparationTask {
  /// The highest quality first.
  std::vector<RenditionId> renditions;
  /// Disjoint, and in the order of their preparation.
  std::vector<SegmentRange> ranges;
  /// The number of ranges that are prepared at a time.
  std::size_t concurrency = 1;

  bool operator==(const PreparationTask&) const = default;
};

using PreparedRanges = std::map<RenditionId, std::vector<SegmentRange>>;

/// Returns the ranges of each rendition that need a run now; none once `task` is complete. `get_finished` returns the
/// segments of a rendition that need no encoding.
///
/// A range is demanded for only one transcode, the first that is incomplete there, because its jobs make the others
/// from the same decoded frames. Those get a run afterwards only where the first was saved already.
PreparedRanges plan_preparation(const PreparationTask& task,
                                const std::function<const SegmentSet&(const RenditionId&)>& get_finished);

/// Divides the segments before `end` into equal ranges, of which each of `host_count` hosts can take one.
std::vector<SegmentRange> divide_preparation(SegmentIndex end, std::int64_t host_count);

}  // namespace playhead
