#pragma once

#include <optional>

#include "swarm/transport/endpoint.hpp"

namespace playhead {

/// A node's answer to get_peers (BEP 5 and 32).
struct DhtReply {
  static constexpr std::size_t id_size = 20;

  std::string transaction_id;
  std::string node_id;
  /// Allows an announce to the node.
  std::string token;
  /// Closer nodes, with their ids.
  std::vector<std::pair<Endpoint, std::string>> nodes;
  std::vector<Endpoint> peers;
};

/// `version` is that of the sender. Returns nullopt for an error message and for any other datagram.
std::optional<DhtReply> parse_dht_reply(std::string_view datagram, IpVersion version);

}  // namespace playhead
