#pragma once

#include <memory>
#include <set>

#include "net/url.hpp"

namespace playhead::sim {

/// TCP relays that stand at the hosts' advertised addresses, so that a partition needs no privileges. A connection
/// across the partition carries nothing in either direction until the partition ends. All methods are thread-safe.
class PartitionRelay {
 public:
  PartitionRelay();
  ~PartitionRelay();

  /// Returns the address that the host which listens on `host` is to advertise.
  HostPort add_host(const HostPort& host);
  /// Cuts the hosts with these advertised addresses off from the others.
  void set_partition(std::set<std::string> advertised_addresses);

 private:
  class Relay;
  std::unique_ptr<Relay> relay_;
};

}  // namespace playhead::sim
