#pragma once

#include "swarm/transport/endpoint.hpp"

namespace playhead {

/// The one UDP socket that uTP, the DHT and UDP trackers share. Each recognizes its own datagrams.
class DatagramSocket {
 public:
  using Receiver = std::function<void(const Endpoint& sender, std::string_view datagram)>;

  virtual ~DatagramSocket() = default;

  /// Drops `datagram` if the address filter refuses `receiver` or the socket's buffer is full.
  virtual void send_datagram(const Endpoint& receiver, std::string_view datagram) = 0;
  virtual Subscription receive_datagrams(Receiver receiver) = 0;
};

}  // namespace playhead
