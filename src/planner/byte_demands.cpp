#include "planner/byte_demands.hpp"

namespace playhead {
namespace {

/// The time that a segment needs between the arrival of its source and its deadline.
constexpr Duration encoding_allowance = 1s;

/// In segments, from a playhead or a chapter start.
constexpr Interval<std::int64_t> short_skip_offsets{-16, 1};
constexpr Interval<std::int64_t> chapter_offsets{0, 3};
constexpr Interval<std::int64_t> long_skip_offsets{-32, 64};

}  // namespace

std::vector<ByteDemand> list_run_byte_demands(const Run& run, const SegmentSet& saved, SourceRanges sources,
                                              std::int64_t segment_count) {
  std::vector<ByteDemand> demands;
  const SegmentIndex cursor = run.find_cursor(saved);
  const SegmentIndex end = std::min(cursor + segment_count, run.range.end);
  for (SegmentIndex index = cursor; index < end; index = saved.find_first_missing(index + 1)) {
    if (const auto priority = find_priority(run.demands, index, no_deadline);
        priority && !sources[index.value].empty()) {
      const Duration allowance = priority->urgency == Urgency::playback ? encoding_allowance : Duration();
      demands.push_back({sources[index.value], priority->urgency, priority->deadline - allowance});
    }
  }
  return demands;
}

std::vector<ByteDemand> list_likely_byte_demands(const SegmentSet& positions, std::span<const SegmentIndex> chapters,
                                                 SourceRanges sources, TimePoint earliest_deadline) {
  std::vector<ByteDemand> demands;
  const auto add_demand = [&](SegmentRange origin, Interval<std::int64_t> offsets) {
    const std::int64_t first = std::max(origin.begin.value + offsets.begin, 0L);
    const std::int64_t last = std::min(origin.end.value - 1 + offsets.end, std::ssize(sources)) - 1;
    if (const ByteRange range{sources[first].begin, sources[last].end}; !range.empty()) {
      demands.push_back({range, Urgency::speculative, earliest_deadline + 1s * std::ssize(demands)});
    }
  };
  for (const SegmentRange position : positions) {
    add_demand(position, short_skip_offsets);
  }
  for (const SegmentIndex chapter : chapters) {
    add_demand({chapter, chapter + 1}, chapter_offsets);
  }
  for (const SegmentRange position : positions) {
    add_demand(position, long_skip_offsets);
  }
  return demands;
}

}  // namespace playhead
