#include "swarm/swarm_options.hpp"

namespace playhead {

void declare_settings(SwarmOptions& options, Settings& settings) {
  settings.push_back({"swarm.loopback_only", &options.loopback_only,
                      "Confines peers, trackers and web seeds to loopback, and turns off the public DHT, local "
                      "discovery and port mapping."});
  settings.push_back({.key = "swarm.scheduler",
                      .target = &options.scheduler,
                      .description = "Chooses which bytes to request from which peer.",
                      .choices = {"piece-deadlines"}});
}

}  // namespace playhead
