#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

namespace playhead {

inline constexpr std::int64_t minimum_simulated_size = 16;

/// Returns the size of a simulated segment, other than one of `source`. Its bytes are spread evenly over its frames, so
/// a simulated viewer can tell how much of a streamed response it can play.
inline std::int64_t get_simulated_size(std::int64_t bits_per_second, double duration_s, std::int64_t byte_divisor) {
  return std::max(std::lround(static_cast<double>(bits_per_second) * duration_s / 8) / byte_divisor,
                  minimum_simulated_size);
}

}  // namespace playhead
