#pragma once

#include <vector>

#include "core/interval_set.hpp"
#include "core/segment_key.hpp"

namespace playhead {

std::uint64_t hash_rendezvous_key(std::string_view key);

/// Mixes a key's hash and the checksum of a host's id with the multipliers of SplitMix64. The highest score ranks
/// first.
inline std::uint64_t compute_rendezvous_score(std::uint64_t key_hash, std::uint64_t host_hash) {
  const std::uint64_t product = (key_hash ^ host_hash) * 0xbf58476d1ce4e5b9U;
  return (product ^ (product >> 32U)) * 0x94d049bb133111ebU;
}

/// Orders a set of hosts for each key. The relative order of two hosts depends on nothing but their ids and the key.
class RendezvousHash {
 public:
  explicit RendezvousHash(std::vector<HostId> hosts = {});

  /// Gives `host` the next index.
  void add_host(HostId host);
  /// The last host takes over `index`.
  void remove_host(std::size_t index);

  /// Returns the first `count` hosts for `key` whose index `is_eligible`, if given, accepts. A host that ranks too low
  /// costs two multiplications and no call of `is_eligible`.
  std::vector<HostId> rank_hosts(std::string_view key, std::size_t count,
                                 const std::function<bool(std::size_t)>& is_eligible = {}) const;
  /// Returns whether `count` hosts that `is_eligible` accepts rank before `host`. It stops when it has found them, so
  /// over many keys its mean cost grows with the logarithm of the number of hosts.
  bool is_outranked(std::string_view key, const HostId& host, std::size_t count,
                    const std::function<bool(std::size_t)>& is_eligible) const;

 private:
  std::vector<HostId> hosts_;
  std::vector<std::uint64_t> host_hashes_;
};

inline constexpr std::size_t replica_count = 2;

/// Consecutive segments of a track that share their replicas. The init segment belongs to the first shard.
struct SegmentShard {
  static constexpr std::int64_t segment_count = 64;

  explicit SegmentShard(const SegmentKey& key) : track(key.track), number(key.index.value / segment_count) {}

  SegmentRange get_range() const;
  /// The shard's replicas are the first `replica_count` hosts for this key.
  std::string get_rendezvous_key() const;

  auto operator<=>(const SegmentShard&) const = default;

  TrackKey track;
  std::int64_t number;
};

/// Returns the shards that overlap `range`, in order.
std::vector<SegmentShard> list_shards(const TrackKey& track, SegmentRange range);

/// Returns the replicas of `key` in a fleet of `hosts`, none of which is draining.
std::vector<HostId> find_replica_hosts(const RendezvousHash& hosts, const SegmentKey& key);

}  // namespace playhead
