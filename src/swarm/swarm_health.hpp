#pragma once

#include "swarm/swarm.hpp"

namespace playhead {

/// Tells why one file does or does not receive bytes, from periodic observations of its swarm.
class SwarmHealth {
 public:
  /// A state other than `healthy` begins after this long without progress.
  static constexpr Duration progress_timeout = 6s;

  struct Observation {
    /// Whether the file lacks its metadata, or bytes that are no speculation.
    bool needs_bytes = false;
    /// Whether payload or metadata of the torrent has arrived since the last observation.
    bool has_received = false;
    std::int64_t peer_count = 0;
    /// The peers that have a needed piece, and those of them that choke this host. Before the metadata, all peers are
    /// holders and none chokes.
    std::int64_t holder_count = 0;
    std::int64_t choking_holder_count = 0;
  };

  explicit SwarmHealth(TimePoint now) : progress_time_(now) {}

  SwarmState get_state() const { return state_; }
  /// See SwarmStatus::is_incomplete.
  bool is_incomplete() const { return state_ == SwarmState::dead && !has_holder_; }

  void record_observation(const Observation& observation, TimePoint now) {
    const bool has_holder = observation.holder_count > 0;
    // A peer that has just unchoked this host gets time to deliver.
    const bool is_unchoked = state_ == SwarmState::choked && has_holder && observation.choking_holder_count == 0;
    // So do the peers of an incomplete swarm, once a piece that they have is needed.
    const bool has_first_holder = is_incomplete() && has_holder;
    has_holder_ = has_holder;
    if (!observation.needs_bytes || (observation.has_received && has_holder) || is_unchoked || has_first_holder) {
      progress_time_ = now;
      state_ = SwarmState::healthy;
    } else if (now - progress_time_ > progress_timeout) {
      const SwarmState unavailable_state = observation.peer_count == 0 ? SwarmState::no_peers : SwarmState::dead;
      state_ = observation.choking_holder_count > 0 ? SwarmState::choked : unavailable_state;
    }
  }

 private:
  SwarmState state_ = SwarmState::connecting;
  bool has_holder_ = false;
  /// The latest time at which bytes arrived or none were needed.
  TimePoint progress_time_;
};

}  // namespace playhead
