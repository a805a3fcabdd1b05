#pragma once

#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "sim/swarm/torrent.hpp"

namespace playhead::sim {

struct SwarmNetworkOptions {
  /// The IPv4 address on which trackers and peers listen. With a loopback address, each peer takes an address of its
  /// own in 127.1.0.0/16, which a host contacts under its default settings; with any other, peers differ only by port.
  std::string bind_address = "127.1.0.255";
  /// The IPv4 address at which clients reach `bind_address`, if it differs.
  std::string advertise_address;
  /// The ports to listen on; ephemeral ports if empty.
  Interval<int> ports;
  /// A peer keeps one connection per address, unless hosts that stand for separate machines share an address.
  bool clients_share_addresses = false;
  int thread_count = 2;
  /// A swarm listens from its first announce on. Above this many listening peers, the swarms without connections that
  /// were announced to least recently stop listening until their next announce.
  int max_listener_count = 8000;
};

/// Byte counts are of piece data.
struct SwarmCounters {
  std::int64_t sent_bytes = 0;
  /// Bytes that were corrupt, or that any peer had already sent intact to any client.
  std::int64_t wasted_bytes = 0;
  /// Open connections to peers that are online.
  std::int64_t connection_count = 0;
};

/// Swarms are numbered from 0 in the order in which they were added.
using SwarmIndex = std::size_t;

/// Trackers and simulated peers for any number of torrents, on real sockets and on threads of their own.
///
/// All methods are thread-safe; each blocks for one round trip to those threads, except get_counters() and
/// compute_download_floor_s(), which each waiting viewer calls ten times a second. A swarm that was never announced to
/// holds no descriptor and no timer.
class SwarmNetwork {
 public:
  explicit SwarmNetwork(const SwarmNetworkOptions& options = {});
  ~SwarmNetwork();

  /// `spec.throughput_ratio` is relative to the torrent's size over `duration_s`. `seed` determines the peers.
  SwarmIndex add_swarm(std::shared_ptr<const Torrent> torrent, double duration_s, const SwarmSpec& spec,
                       std::uint64_t seed);
  /// Returns the bytes of a .torrent file that names the swarm's tracker.
  std::string make_metainfo(SwarmIndex index) const;

  /// Counts `range` as already sent, for the floor and for wasted bytes.
  void mark_delivered(SwarmIndex index, ByteRange range);
  void set_throughput_ratio(SwarmIndex index, double throughput_ratio);
  /// Makes `fraction` of the peers leave, fastest first, and replaces them.
  void replace_fastest_peers(SwarmIndex index, double fraction);
  /// An offline swarm closes its connections and refuses new ones, and its tracker lists no peers.
  void set_online(SwarmIndex index, bool is_online);

  SwarmCounters get_counters(SwarmIndex index) const;
  SwarmCounters get_total_counters() const;
  /// Returns the least time in which the peers online could send the bytes of the verification units covering `range`
  /// that they have not yet sent intact: 0 if there are none, infinity if no honest peer holds one of them.
  double compute_download_floor_s(SwarmIndex index, ByteRange range) const;

 private:
  class Shard;

  Shard& get_shard(SwarmIndex index) const;
  template <typename Function>
  auto call_swarm(SwarmIndex index, Function function) const;

  std::vector<std::unique_ptr<Shard>> shards_;
  std::atomic<SwarmIndex> next_index_ = 0;
};

}  // namespace playhead::sim
