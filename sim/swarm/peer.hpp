#pragma once

#include "sim/swarm/peer_session.hpp"

namespace playhead::sim {

/// A listening peer with its connections. Destroying it is a silent departure: new connections are refused, and those
/// that were not closed stay open without ever answering.
class Peer {
 public:
  Peer(EventLoop& loop, SwarmState& swarm, const SwarmSpec& spec, const PeerProfile& profile,
       const SwarmNetworkOptions& options);
  Peer(const Peer&) = delete;
  Peer& operator=(const Peer&) = delete;

  const Tcp::endpoint& get_advertised_endpoint() const { return advertised_endpoint_; }
  /// Opens a connection to a client, and sends the first handshake. A failure is ignored.
  void connect_to_client(const Tcp::endpoint& endpoint, const std::string& info_hash);
  void close_connections();
  void on_rate_changed() { uplink_->on_rate_changed(); }

 private:
  void start_accept();

  PeerProfile profile_;
  std::unique_ptr<Uplink> uplink_;
  Choker choker_;
  PeerContext context_;
  std::list<PeerSession> sessions_;
  /// A completed accept or connect holds a weak pointer to it, to detect that the peer has been destroyed.
  std::shared_ptr<Tcp::acceptor> acceptor_;
  Tcp::endpoint advertised_endpoint_;
};

}  // namespace playhead::sim
