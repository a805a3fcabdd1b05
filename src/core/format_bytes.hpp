#pragma once

#include <cstdint>
#include <string>

#include <fmt/format.h>

namespace playhead {

/// Returns a size for an operator, in decimal units: "1.5 kB", "0.4 MB", "12.0 GB" or "1.2 TB".
inline std::string format_bytes(std::int64_t byte_count) {
  const auto size = static_cast<double>(byte_count);
  if (size >= 1e12) {
    return fmt::format("{:.1f} TB", size / 1e12);
  }
  if (size >= 1e9) {
    return fmt::format("{:.1f} GB", size / 1e9);
  }
  return size >= 1e5 || byte_count == 0 ? fmt::format("{:.1f} MB", size / 1e6) : fmt::format("{:.1f} kB", size / 1e3);
}

}  // namespace playhead
