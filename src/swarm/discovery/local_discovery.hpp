#pragma once

#include <boost/asio/ip/udp.hpp>

#include "swarm/transport/endpoint.hpp"

namespace playhead {

/// Local Service Discovery (BEP 14) over IPv4.
class LocalDiscovery {
 public:
  using PeerCallback = std::function<void(const std::string& info_hash, const Endpoint& peer)>;

  static Endpoint get_standard_group() { return {boost::asio::ip::make_address("239.192.152.143"), 6771}; }

  /// Listens on `group`. `peer_port` is where this host accepts peers. Throws if the group cannot be joined.
  LocalDiscovery(EventLoop& loop, const Endpoint& group, std::uint16_t peer_port);

  void announce(const std::string& info_hash);
  Subscription subscribe(PeerCallback callback) { return subscribers_.subscribe(std::move(callback)); }

 private:
  void start_receive();
  void handle_announcement(const std::string& text);

  boost::asio::ip::udp::socket socket_;
  boost::asio::ip::udp::endpoint group_;
  std::uint16_t peer_port_;
  /// Tells this host's own announcements from those of others.
  std::string cookie_;
  std::array<char, 1500> datagram_{};
  boost::asio::ip::udp::endpoint sender_;
  CallbackList<const std::string&, const Endpoint&> subscribers_;
};

}  // namespace playhead
