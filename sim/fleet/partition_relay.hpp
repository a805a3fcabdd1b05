#pragma once

#include <memory>
#include <set>

#include "core/ids.hpp"
#include "core/subscription.hpp"
#include "net/url.hpp"

namespace playhead::sim {

/// TCP relays that stand at the hosts' advertised addresses, so that a partition needs no privileges. A connection
/// across the partition carries nothing in either direction until the partition ends. All methods are thread-safe.
class PartitionRelay {
 public:
  PartitionRelay();
  ~PartitionRelay();

  /// Forwards the connections to `relay_address` to the host at `host_address`, which advertises `id`.
  void add_host(const HostId& id, const HostPort& relay_address, const HostPort& host_address);
  /// Cuts `hosts` off from the others while the result lives. Partitions may overlap.
  Subscription add_partition(std::set<HostId> hosts);

 private:
  class Relay;
  std::unique_ptr<Relay> relay_;
};

}  // namespace playhead::sim
