#pragma once

#include <CLI/App.hpp>

namespace playhead::sim {

/// Registers `film`, which writes a synthetic film to a file.
void add_film_command(CLI::App& app);

}  // namespace playhead::sim
