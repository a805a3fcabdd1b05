#pragma once

#include <random>

#include "support/virtual_time.hpp"

namespace playhead {

/// While it exists, generate_random_bytes() and the wall clock follow from a seed and from virtual time.
struct SeededSystem {
  SeededSystem(const VirtualTime& virtual_time, std::uint64_t seed);
  SeededSystem(const SeededSystem&) = delete;
  SeededSystem& operator=(const SeededSystem&) = delete;
  ~SeededSystem();

  const VirtualTime& time;
  std::mt19937_64 random;
  Duration clock_error{};
};

}  // namespace playhead
