#include "cluster/hedging_policy.hpp"

#include <algorithm>

namespace playhead {

std::optional<TimePoint> HedgingPolicy::schedule_hedge(const HostId& host, TimePoint start_time,
                                                       const HedgingOptions& options) {
  const TimePoint now = rpc_.get_loop().now();
  const Duration slow_delay = std::max(4 * mean_time_, options.min_delay);
  const TimePoint silence_end_time =
      std::max(start_time, rpc_.get_last_receive_time(host, options.traffic)) + std::min(slow_delay, options.max_delay);
  if (now >= silence_end_time) {
    return std::nullopt;
  }
  if (now < start_time + slow_delay) {
    return std::min(silence_end_time, start_time + slow_delay);
  }
  if (token_count_ < searches_per_hedge) {
    return silence_end_time;
  }
  token_count_ -= searches_per_hedge;
  return std::nullopt;
}

void HedgingPolicy::record_success(Duration search_time) {
  mean_time_ += (search_time - mean_time_) / 8;
  token_count_ = std::min(token_count_ + 1, max_burst_count * searches_per_hedge);
}

}  // namespace playhead
