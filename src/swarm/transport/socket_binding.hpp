#pragma once

#include "swarm/transport/endpoint.hpp"

namespace playhead {

/// Where the swarm's packets leave the machine. Every socket of the swarm is bound by it before its first packet.
struct SocketBinding {
  /// `swarm.interface`; empty for any.
  std::string interface;
  /// Unspecified unless the swarm is confined to loopback.
  IpAddress source_address;

  /// Returns the index of `interface`, or 0 while it is missing or down.
  unsigned find_interface_index() const;
  /// Throws ErrorCode::host_unreachable if `interface` is set, and missing or down.
  void check_interface() const;
  /// The kernel then sends the socket's packets through `interface` or not at all, whatever the routes are.
  void bind_interface(int descriptor) const;
  /// Also sets the source address, with a port that the socket may share with connections to other peers.
  void bind_outgoing_socket(int descriptor) const;
};

}  // namespace playhead
