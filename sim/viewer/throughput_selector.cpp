#include "sim/viewer/throughput_selector.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "sim/workload/workload.hpp"

namespace playhead::sim {
namespace {

constexpr std::array half_lives_s{3.0, 9.0};
/// The fractions of its estimate that a player spends on a higher rendition, and on the one that it has.
constexpr double up_switch_factor = 0.7;
constexpr double stay_factor = 0.95;
/// The fraction of the connection that the limit's rendition takes.
constexpr double connection_utilization = 0.6;

}  // namespace

void ThroughputSelector::set_limit(const RenditionId& rendition) {
  const double bandwidth =
      bandwidths_.contains(rendition) ? bandwidths_.at(rendition) : std::ranges::max(bandwidths_ | std::views::values);
  if (std::exchange(limit_bandwidth_, bandwidth) != bandwidth) {
    averages_.fill(bandwidth / connection_utilization);
  }
}

void ThroughputSelector::record_download(const RenditionId& rendition, double duration_s, double elapsed_s) {
  const double bit_count = bandwidths_.at(rendition) * duration_s;
  const double transfer_s = std::max(elapsed_s, bit_count * connection_utilization / limit_bandwidth_);
  for (std::size_t index = 0; index < averages_.size(); ++index) {
    averages_.at(index) =
        std::lerp(bit_count / transfer_s, averages_.at(index), std::exp2(-transfer_s / half_lives_s.at(index)));
  }
}

RenditionId ThroughputSelector::select_rendition(bool can_use_source) {
  RenditionId best = get_lowest_rendition();
  for (const auto& [rendition, bandwidth] : bandwidths_) {
    const double factor = bandwidth > selected_bandwidth_ ? up_switch_factor : stay_factor;
    if (bandwidth > bandwidths_.at(best) &&
        bandwidth <= std::min(limit_bandwidth_, factor * std::ranges::min(averages_)) &&
        (can_use_source || rendition.value != source_rendition_name)) {
      best = rendition;
    }
  }
  selected_bandwidth_ = bandwidths_.at(best);
  return best;
}

RenditionId ThroughputSelector::get_lowest_rendition() const {
  return std::ranges::min_element(bandwidths_, {}, [](const auto& entry) { return entry.second; })->first;
}

}  // namespace playhead::sim
