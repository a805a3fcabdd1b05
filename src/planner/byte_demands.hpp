#pragma once

#include "planner/run_plan.hpp"
#include "planner/source_map.hpp"

namespace playhead {

/// Returns a demand for the source of each segment of `run` that is needed and unsaved, from its cursor up to
/// `known_end` and for at most 40 s of film.
std::vector<ByteDemand> list_run_byte_demands(const Run& run, const SegmentSet& saved, SegmentIndex known_end,
                                              const SourceMap& source);

}  // namespace playhead
