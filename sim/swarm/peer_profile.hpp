#pragma once

#include <random>
#include <vector>

#include "core/time.hpp"
#include "sim/workload/workload.hpp"

namespace playhead::sim {

/// The behaviour of one peer. Its replacement under churn differs only in `rtt` and `seed`.
struct PeerProfile {
  /// The peer's mean upload rate as a fraction of the swarm's; 0 for a stalling peer.
  double rate_share = 0;
  bool is_seeder = false;
  bool is_corrupt = false;
  bool is_stalling = false;
  bool is_delayed = false;
  bool is_bursty = false;
  bool skips_requests = false;
  bool requires_whole_blocks = false;
  /// It has every piece, and tells each client of two at a time.
  bool is_super_seeding = false;
  Duration rtt{};
  /// Determines the peer id, the pieces of a peer that is no seeder, and the variation of its rate.
  std::uint64_t seed = 0;

  bool has_piece(std::int64_t piece_index) const;
  /// Returns the time from a client's message to the start of the reply.
  Duration get_latency() const { return is_delayed ? rtt + 500ms : rtt; }
  /// Returns the current rate over the mean rate: a sinusoid from 0.7 to 1.3 with a period of 10 to 30 s.
  double get_rate_factor(TimePoint time) const;
};

/// Returns `spec.peer_count` peers whose rate shares sum to 1, followed by the stalling peers.
std::vector<PeerProfile> draw_peer_profiles(const SwarmSpec& spec, std::mt19937_64& generator);
/// Draws `rtt` and `seed`.
void draw_peer_identity(PeerProfile& profile, const SwarmSpec& spec, std::mt19937_64& generator);

/// Rounds `fraction` of `peer_count` to the nearest integer, and to at least 1 if `fraction` is positive.
std::size_t count_peers(double fraction, std::size_t peer_count);

}  // namespace playhead::sim
