#include "planner/byte_demands.hpp"

namespace playhead {
namespace {

/// The time that a segment needs between the arrival of its source and its deadline.
constexpr Duration encoding_allowance = 1s;

/// How far beyond a run's cursor its source is demanded.
constexpr Duration download_lead = 40s;
/// Orders the likely targets after the speculative demands of runs, whose deadlines are real times.
constexpr TimePoint likely_target_order = TimePoint(Duration::max() / 2);
/// In seconds, from a playhead or a chapter start.
constexpr Interval<double> short_skip_offsets{-32, 0};
constexpr Interval<double> chapter_offsets{0, 4};
constexpr Interval<double> long_skip_offsets{-64, 126};
/// The demands are renewed twice a second, so this many ranges of the prefetch plan keep any swarm busy.
constexpr std::size_t prefetch_window_size = 24;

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

std::vector<ByteDemand> list_likely_byte_demands(const SegmentSet& positions, std::span<const double> chapters_s,
                                                 std::span<const ByteRange> prefetch_plan, const SourceMap& source) {
  const Timeline& timeline = source.timeline;
  std::vector<ByteDemand> demands;
  const auto add_range = [&](ByteRange range) {
    if (!range.empty() && !source.verified.contains(range)) {
      demands.push_back({range, Urgency::speculative, likely_target_order + 1s * std::ssize(demands)});
    }
  };
  const auto add_times = [&](double first_s, double last_s, Interval<double> offsets) {
    add_range({source.ranges.at(timeline.find_segment(first_s + offsets.begin).value).begin,
               source.ranges.at(timeline.find_segment(last_s + offsets.end).value).end});
  };
  const auto add_skips = [&](Interval<double> offsets) {
    for (const SegmentRange position : positions) {
      add_times(timeline.get_segment_start_s(position.begin), timeline.get_segment_start_s(position.end - 1), offsets);
    }
  };
  add_skips(short_skip_offsets);
  for (const double chapter_s : chapters_s) {
    add_times(chapter_s, chapter_s, chapter_offsets);
  }
  add_skips(long_skip_offsets);
  const std::size_t limit = demands.size() + prefetch_window_size;
  for (auto range = prefetch_plan.begin(); range != prefetch_plan.end() && demands.size() < limit; ++range) {
    add_range(*range);
  }
  return demands;
}

}  // namespace playhead
