#pragma once

#include "fleet/cluster.hpp"
#include "migration/legacy_catalogue.hpp"
#include "support/fake_etcd.hpp"
#include "support/virtual_network.hpp"

namespace playhead {

/// What one host has sent and received.
struct Traffic {
  /// Calls to and from other hosts.
  std::int64_t call_count = 0;
  std::int64_t call_bytes = 0;
  std::int64_t etcd_request_count = 0;
  /// The keys and values, and an estimate of each request's HTTP and JSON framing.
  std::int64_t etcd_bytes = 0;
};

/// A real Cluster whose traffic is counted. Thousands of them share one event loop, so none can be destroyed before
/// that loop has shut down.
struct MeteredHost {
  MeteredHost(EventLoop& loop, VirtualNetwork& network, FakeEtcd& etcd, const HostInfo& info,
              const std::filesystem::path& data_directory);

  Traffic traffic;
  /// Calls and requests time out, as if the host were dead.
  bool is_cut_off = false;
  std::unique_ptr<Rpc> rpc;
  Storage storage;
  Cluster cluster;
  LegacyCatalogue legacy_catalogue{cluster.get_film_catalogue()};
};

}  // namespace playhead
