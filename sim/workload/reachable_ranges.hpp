#pragma once

#include "core/interval_set.hpp"
#include "sim/workload/workload.hpp"

namespace playhead::sim {

/// Returns ranges of film seconds that contain every segment that `viewer` can request in a run of `duration_s`,
/// however long its waits take and whichever starts the host chooses within their tolerances. They may exceed the film.
std::vector<Interval<double>> list_reachable_ranges(const ViewerSpec& viewer, double duration_s);

}  // namespace playhead::sim
