#pragma once

#include "planner/run_plan.hpp"

namespace playhead {

/// The part of the source file that each segment is made from, by segment index. A range is empty if it is unknown.
using SourceRanges = std::span<const ByteRange>;

/// Returns a demand for the source of each of the next `segment_count` segments of `run` that are needed and unsaved.
std::vector<ByteDemand> list_run_byte_demands(const Run& run, const SegmentSet& saved, SourceRanges sources,
                                              std::int64_t segment_count);

/// Returns speculative demands for the segments that viewers at `positions` are likely to seek to, the most likely
/// first: short skips, the starts of `chapters`, then longer skips. Their deadlines are after `earliest_deadline`.
std::vector<ByteDemand> list_likely_byte_demands(const SegmentSet& positions, std::span<const SegmentIndex> chapters,
                                                 SourceRanges sources, TimePoint earliest_deadline);

}  // namespace playhead
