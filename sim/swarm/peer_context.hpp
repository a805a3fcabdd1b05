#pragma once

#include "sim/swarm/choker.hpp"

namespace playhead::sim {

class PeerSession;

/// What the sessions of one peer share.
struct PeerContext {
  EventLoop& loop;
  SwarmState& swarm;
  const PeerProfile& profile;
  Uplink& uplink;
  Choker& choker;
  /// Returns whether another session has completed a handshake with the same address.
  std::function<bool(const PeerSession&)> is_duplicate;
  /// Is called once a session's connection has closed, and destroys the session.
  std::function<void(const PeerSession&)> remove_session;
};

}  // namespace playhead::sim
