#include "planner/byte_demands.hpp"

namespace playhead {
namespace {

/// The time that a segment needs between the arrival of its source and its deadline.
constexpr Duration encoding_allowance = 1s;

/// How far beyond a run's cursor its source is demanded.
constexpr Duration download_lead = 40s;

}  // namespace

std::vector<ByteDemand> list_run_byte_demands(const Run& run, const SegmentSet& saved, SegmentIndex known_end,
                                              const SourceMap& source) {
  std::vector<ByteDemand> demands;
  const SegmentIndex cursor = run.find_cursor(saved);
  const SegmentIndex end = std::min({known_end, source.timeline.find_end_after(cursor, download_lead), run.range.end});
  for (SegmentIndex index = cursor; index < end; index = saved.find_first_missing(index + 1)) {
    const ByteRange range = source.ranges.at(index.value);
    if (const auto priority = find_priority(run.demands, index, no_deadline); priority && !range.empty()) {
      const Duration allowance = priority->urgency == Urgency::playback ? encoding_allowance : Duration();
      demands.push_back({range, priority->urgency, priority->deadline - allowance});
    }
  }
  return demands;
}

}  // namespace playhead
