#pragma once

#include "core/settings.hpp"

namespace playhead {

struct SwarmOptions {
  bool loopback_only = false;
  std::vector<std::string> allowed_networks;
  std::string interface;
  std::vector<std::string> dns_servers;
  std::int64_t listen_port = 0;
  /// Hides the protocol from the network. It is off because it excludes peers without encryption and adds two round
  /// trips to each connection; turn it on where a network throttles BitTorrent. See journal/swarm-connections.md.
  bool require_encryption = false;
  std::int64_t upload_limit_bytes_per_s = 1'000'000;
  std::vector<std::string> dht_bootstrap_nodes{"dht.libtorrent.org:25401", "dht.transmissionbt.com:6881"};
  bool local_discovery = true;
  bool port_mapping = true;
};

void declare_settings(SwarmOptions& options, Settings& settings);

}  // namespace playhead
