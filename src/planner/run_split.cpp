#include "planner/run_split.hpp"

#include <cmath>

namespace playhead {
namespace {

/// The part of an encoder's cores that a split run is planned to use. The rest pays for pre-roll, and fills the buffer.
constexpr double split_utilization = 0.75;
/// Each stripe begins with a reposition, and only its later segments measure the cost.
constexpr std::int64_t minimum_stripe_size = 3;
/// Each host's next stripe must be due within the longest run-ahead, or its run would lose its capacity.
constexpr std::int64_t maximum_stripe_size = 8;

}  // namespace

std::int64_t count_split_hosts(double core_count, double core_limit, bool is_split) {
  const auto count = static_cast<std::int64_t>(std::ceil(core_count / (split_utilization * core_limit)));
  return is_split || core_count > core_limit ? std::clamp(count, 1L, maximum_split_host_count) : 1;
}

std::vector<SegmentSet> assign_stripes(const Timeline& timeline, SegmentIndex first, std::int64_t host_count) {
  std::vector<SegmentSet> segments(host_count);
  for (std::int64_t stripe = 0; first < timeline.get_end(); ++stripe) {
    const SegmentIndex limit =
        std::min(first + std::min(1 + stripe / (host_count - 1), maximum_stripe_size), timeline.get_end());
    SegmentIndex end = std::min(first + minimum_stripe_size, limit);
    while (end < limit && !timeline.is_seek_point(end)) {
      ++end;
    }
    segments[stripe % host_count].insert({std::exchange(first, end), end});
  }
  return segments;
}

}  // namespace playhead
