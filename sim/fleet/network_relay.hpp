#pragma once

#include <memory>
#include <set>

#include "core/ids.hpp"
#include "core/subscription.hpp"
#include "core/time.hpp"
#include "net/url.hpp"

namespace playhead::sim {

/// TCP relays that stand at the hosts' advertised addresses, so that partitions, delays, rate limits and packet loss
/// need no privileges. A connection that names no calling host is a viewer's, and is neither delayed nor partitioned.
///
/// All hosts are added before start(). The other methods are thread-safe.
class NetworkRelay {
 public:
  struct Options {
    /// Between hosts of different sites. A new connection costs one more.
    Duration site_round_trip{};
    /// Of each host's link, in each direction; 0 for no limit.
    double link_bytes_per_second = 0;
    std::uint64_t seed = 0;
  };

  explicit NetworkRelay(const Options& options);
  ~NetworkRelay();

  void add_host(const HostId& id, int site_index);
  /// Forwards the connections to `relay_address` to the host at `host_address`, which advertises `id`.
  void add_listener(const HostId& id, const HostPort& relay_address, const HostPort& host_address);
  void start();

  /// Cuts `hosts` off from the others while the result lives: a connection across the partition carries nothing in
  /// either direction. Partitions may overlap.
  Subscription add_partition(std::set<HostId> hosts);
  /// Each transmission of a packet to or from `host` then fails with `probability`, and stalls its connection for a
  /// retransmission timeout, which doubles with each repetition.
  void set_loss_probability(const HostId& host, double probability);

 private:
  class Relay;
  std::unique_ptr<Relay> relay_;
};

}  // namespace playhead::sim
