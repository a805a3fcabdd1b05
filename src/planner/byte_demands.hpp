#pragma once

#include "planner/run_plan.hpp"
#include "planner/source_map.hpp"

namespace playhead {

/// Returns a demand for the source of each segment of `run` that is needed and unsaved, from its cursor up to
/// `known_end` and for at most 40 s of film.
std::vector<ByteDemand> list_run_byte_demands(const Run& run, const SegmentSet& saved, SegmentIndex known_end,
                                              const SourceMap& source);

/// Returns speculative demands, after those of any run, for what viewers at `positions` are likely to seek to. The most
/// likely are first: short skips, the starts of the chapters, longer skips, then the first of `prefetch_plan` that are
/// still missing.
std::vector<ByteDemand> list_likely_byte_demands(const SegmentSet& positions, std::span<const double> chapters_s,
                                                 std::span<const ByteRange> prefetch_plan, const SourceMap& source);

}  // namespace playhead
