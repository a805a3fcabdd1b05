#pragma once

#include "sim/swarm/peer_session.hpp"

namespace playhead::sim {

/// A listening peer with its connections. Destroying it is a silent departure: new connections are refused, and those
/// that were not closed stay open without ever answering.
class Peer {
 public:
  Peer(EventLoop& loop, SwarmState& swarm, const PeerProfile& profile, const SwarmNetworkOptions& options);
  Peer(const Peer&) = delete;
  Peer& operator=(const Peer&) = delete;

  const Tcp::endpoint& get_advertised_endpoint() const { return advertised_endpoint_; }
  void close_connections();
  void on_rate_changed() { uploads_.restart_packet(); }

 private:
  void start_accept();

  EventLoop& loop_;
  SwarmState& swarm_;
  PeerProfile profile_;
  UploadQueue uploads_;
  std::list<PeerSession> sessions_;
  /// A completed accept holds a weak pointer to it, to detect that the peer has been destroyed.
  std::shared_ptr<Tcp::acceptor> acceptor_;
  Tcp::endpoint advertised_endpoint_;
};

}  // namespace playhead::sim
