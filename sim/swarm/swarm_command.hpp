#pragma once

#include <CLI/App.hpp>

namespace playhead::sim {

/// Registers `swarm`, which serves a file or a synthetic film from a tracker and peers until SIGINT or SIGTERM.
void add_swarm_command(CLI::App& app);

}  // namespace playhead::sim
