#pragma once

#include "core/interval_set.hpp"
#include "sim/workload/workload.hpp"

namespace playhead::sim {

/// A part of a film, in seconds, that a viewer can play or the fleet can encode ahead of it. It may exceed the film.
struct ReachableRange {
  RenditionId rendition;
  Interval<double> range_s;
};

/// Returns ranges that contain every position of `viewer` in a run of `duration_s`, however long its waits take and
/// whichever starts the host chooses within their tolerances.
std::vector<ReachableRange> list_reachable_ranges(const ViewerSpec& viewer, double duration_s);

}  // namespace playhead::sim
