#pragma once

#include "core/interval_set.hpp"
#include "core/timeline.hpp"

// A run that needs more cores than one encoder can use is split: its hosts take consecutive stripes of segments in
// turn.
namespace playhead {

inline constexpr std::int64_t maximum_split_host_count = 4;

/// Returns over how many hosts a run that needs `core_count` cores is spread, if one encoder can use `core_limit`. A
/// run that `is_split` stays so a little below the limit, because the estimate varies.
std::int64_t count_split_hosts(double core_count, double core_limit, bool is_split);

/// Divides the segments from `first` on among `host_count` hosts, which is at least 2. The first host gets `first`.
///
/// A stripe ends at a seek point, so that the next one needs no pre-roll. The first stripes are shorter than a keyframe
/// interval, because the viewer has no buffer yet and would catch up with one encoder within it.
std::vector<SegmentSet> assign_stripes(const Timeline& timeline, SegmentIndex first, std::int64_t host_count);

}  // namespace playhead
