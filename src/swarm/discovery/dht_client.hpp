#pragma once

#include <map>

#include "swarm/transport/endpoint.hpp"

namespace playhead {

class Network;

/// A read-only node of the mainline DHT (BEP 5, 32 and 43): it looks torrents up and announces them, and answers no
/// query. Other nodes name the nodes that it asks, so the address filter applies to those too.
class DhtClient {
 public:
  using PeerCallback = std::function<void(const std::vector<Endpoint>&)>;

  DhtClient(Network& network, std::vector<HostAndPort> bootstrap_nodes);

  /// Passes the peers of `info_hash` to `on_peers` as nodes report them, and then announces this host to the closest
  /// nodes. It also starts from `extra_nodes`. Returns the number of nodes that replied.
  Task<int> find_peers(std::string info_hash, IpVersion version, std::vector<HostAndPort> extra_nodes,
                       PeerCallback on_peers, std::stop_token stop);

 private:
  class Lookup;
  /// One node of each subnet that has replied, with its id.
  using NodeCache = std::map<std::string, std::pair<Endpoint, std::string>>;

  Network& network_;
  std::string node_id_;
  std::vector<HostAndPort> bootstrap_nodes_;
  std::map<IpVersion, NodeCache> node_caches_;
};

}  // namespace playhead
