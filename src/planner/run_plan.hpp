#pragma once

#include <functional>

#include "planner/segment_demand.hpp"

namespace playhead {

using RunId = StrongType<struct RunIdTag, std::string>;

/// A range of one rendition's segments, which one encoder makes in order, passing over those that are saved.
struct Run {
  RunId id;
  RenditionId rendition;
  SegmentRange range;
  /// When the segments of `range` are needed, also by playheads that are still before it.
  std::vector<SegmentDemand> demands;
  /// The part of the segments within the run-ahead of the cursor that need encoding. The owner sets it for admission.
  double unsaved_fraction = 1;
  /// The part of the segments that the run's host makes; below 1 if the run is split.
  double share = 1;

  /// Returns the first segment that is not `saved`. The run has ended if that is outside `range`.
  SegmentIndex find_cursor(const SegmentSet& saved) const { return saved.find_first_missing(range.begin); }

  bool operator==(const Run&) const = default;
};

/// Returns the runs of `rendition`, in order: one from each distinct segment that is the first unsaved one of a
/// demand, up to the next run or to `film_end`.
///
/// Every unsaved segment after a playhead is thus in exactly one run, so no passage of time calls for another. A run of
/// `previous` whose cursor is still needed keeps its id and its first index. Hence the plan does not change when its
/// runs make progress, or when a playhead changes only its state or rate.
std::vector<Run> plan_runs(const RenditionId& rendition, std::span<const Run> previous,
                           std::span<const SegmentDemand> demands, const SegmentSet& saved, SegmentIndex film_end,
                           const std::function<RunId()>& make_run_id);

}  // namespace playhead
