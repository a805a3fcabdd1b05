#pragma once

#include "sim/check/wait.hpp"

namespace playhead::sim {

/// Returns the workload's name and seed, and the label "scaled" where it applies.
std::string describe_run(const Json& summary);
std::string describe_wait(const Wait& wait);

/// `waits` is sorted, slowest first.
std::string format_slowest_waits(const std::vector<Wait>& waits);
std::string format_summary(Json summary);

}  // namespace playhead::sim
