#include "planner/preparation_plan.hpp"

#include "planner/run_state.hpp"

namespace playhead {
namespace {

/// Each run reads the source from the film's owner, unless the film is kept.
constexpr std::int64_t maximum_range_count = 8;
constexpr std::int64_t minimum_range_size = 64;

}  // namespace

PreparedRanges plan_preparation(const PreparationTask& task,
                                const std::function<const SegmentSet&(const RenditionId&)>& get_finished) {
  PreparedRanges planned;
  std::size_t range_count = 0;
  for (auto range = task.ranges.begin(); range != task.ranges.end() && range_count < task.concurrency; ++range) {
    bool is_incomplete = false;
    bool has_transcode = false;
    for (const RenditionId& rendition : task.renditions) {
      if (!get_finished(rendition).contains(*range) &&
          !(needs_encoder(rendition) && std::exchange(has_transcode, true))) {
        planned[rendition].push_back(*range);
        is_incomplete = true;
      }
    }
    range_count += is_incomplete ? 1 : 0;
  }
  return planned;
}

std::vector<SegmentRange> divide_preparation(SegmentIndex end, std::int64_t host_count) {
  const std::int64_t count = std::clamp(std::min(host_count, end.value / minimum_range_size), 1L, maximum_range_count);
  std::vector<SegmentRange> ranges;
  ranges.reserve(count);
  for (std::int64_t index = 0; index < count; ++index) {
    ranges.push_back({SegmentIndex(end.value * index / count), SegmentIndex(end.value * (index + 1) / count)});
  }
  return ranges;
}

}  // namespace playhead
