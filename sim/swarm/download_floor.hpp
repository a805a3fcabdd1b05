#pragma once

#include "sim/swarm/peer_profile.hpp"
#include "sim/swarm/swarm_state.hpp"

namespace playhead::sim {

/// Implements SwarmNetwork::compute_download_floor_s(). Each honest peer has unchoked the client, and sends it a fair
/// share of its mean rate after its latency. The result is the largest of the times that each piece needs from the
/// peers that have it, and that all need from the peers that have any, so it never exceeds the time of the best
/// schedule at those rates.
double compute_download_floor_s(const SwarmState& swarm, std::vector<PeerProfile> peers, ByteRange range);

}  // namespace playhead::sim
