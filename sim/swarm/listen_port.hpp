#pragma once

#include "sim/swarm/swarm_network.hpp"

namespace playhead::sim {

/// Returns the next free port of `options.ports`, or 0 if that range is empty. Throws ErrorCode::limit_exceeded if all
/// are in use. Thread-safe.
std::uint16_t find_listen_port(const SwarmNetworkOptions& options);

}  // namespace playhead::sim
