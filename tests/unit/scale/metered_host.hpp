#pragma once

#include <unordered_set>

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
  /// The checksum of each callee and caller, with which a real host would have a connection.
  std::unordered_set<std::uint64_t> peers;
  std::map<std::string, std::int64_t> sent_counts_by_method;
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
  /// The same, except for calls within the host's site.
  bool is_site_cut_off = false;
  /// Calls and requests never return, so the object takes little CPU time after another has replaced it.
  bool has_exited = false;
  std::unique_ptr<Rpc> rpc;
  Storage storage;
  Cluster cluster;
  LegacyCatalogue legacy_catalogue{cluster.get_film_catalogue()};
};

}  // namespace playhead
