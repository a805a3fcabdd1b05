#pragma once

#include <algorithm>

#include "core/json.hpp"

namespace playhead::sim {

/// Returns the count, the nearest-rank percentiles and the maximum of `durations_s`; they are 0 if there is none.
inline Json compute_percentiles(std::vector<double> durations_s) {
  std::ranges::sort(durations_s);
  const auto get_percentile = [&](std::size_t percent) {
    return durations_s.empty() ? 0 : durations_s[(durations_s.size() * percent + 99) / 100 - 1];
  };
  return {{"count", durations_s.size()},
          {"p50_s", get_percentile(50)},
          {"p95_s", get_percentile(95)},
          {"p99_s", get_percentile(99)},
          {"max_s", get_percentile(100)}};
}

}  // namespace playhead::sim
