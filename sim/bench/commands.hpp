#pragma once

#include <CLI/CLI.hpp>

namespace playhead::sim {

/// Registers `bench`, `check`, `merge`, `pool` and `cluster`.
void add_fleet_commands(CLI::App& app);

}  // namespace playhead::sim
