#include "core/process_limits.hpp"
#include "sim/bench/commands.hpp"
#include "sim/film/film_command.hpp"
#include "sim/swarm/swarm_command.hpp"

int main(int argc, char** argv) {
  CLI::App app("Simulated films, swarms and viewers for Playhead");
  app.require_subcommand(1);
  playhead::sim::add_fleet_commands(app);
  playhead::sim::add_film_command(app);
  playhead::sim::add_swarm_command(app);
  try {
    playhead::raise_descriptor_limit();
    CLI11_PARSE(app, argc, argv);
  } catch (const std::exception& exception) {
    fmt::print(stderr, "playhead-sim: {}\n", exception.what());
    return 2;
  }
}
