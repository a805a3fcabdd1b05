#pragma once

#include <compare>

#include "members/fields.hpp"

// The hosts that store a group of shards, and the choice of their successors. Nothing here does I/O.
namespace playhead {

inline constexpr std::size_t member_replica_count = 3;

/// Random. A host draws a new one whenever its disk may have lost something, and is then another replica.
using DiskId = std::int64_t;
inline constexpr DiskId lost_disk_id = 0;

struct Replica {
  HostId host;
  DiskId disk_id = lost_disk_id;
  std::string site;

  bool operator==(const Replica&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Replica, host, disk_id, site)

/// Before any host learns of a set, a write quorum of it has every write that an earlier epoch has confirmed.
struct ReplicaSet {
  /// The time at which epoch 1 was proposed. Sets that differ in it come from separate fleets.
  Timestamp created_at = 0;
  /// 0 while the group has no replicas.
  std::int64_t epoch = 0;
  /// Random. Two sets have one epoch only if a majority of their predecessor was lost.
  std::int64_t nonce = 0;
  std::vector<Replica> replicas;

  std::size_t get_write_quorum() const { return replicas.size() / 2 + 1; }
  std::size_t get_read_quorum() const { return (replicas.size() + 1) / 2; }
  /// Returns null if `host` has no replica.
  const Replica* find_replica(const HostId& host) const;

  bool operator==(const ReplicaSet&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReplicaSet, created_at, epoch, nonce, replicas)

std::size_t count_sites(const std::vector<Replica>& replicas);

/// No host is twice in one list.
struct ReplicaCandidates {
  /// The usable hosts among the first three of the storage order.
  std::vector<Replica> preferred;
  /// The replicas that may stay, the reachable ones first.
  std::vector<Replica> current;
  /// The usable hosts that follow in the storage order.
  std::vector<Replica> spare;
};

/// Returns up to three replicas, sorted by host. They are at least as many as `current`, in at least as many sites.
std::vector<Replica> choose_replicas(const ReplicaCandidates& candidates);

/// A round and a random number.
using Ballot = std::pair<std::int64_t, std::int64_t>;

struct Proposal {
  Ballot ballot;
  ReplicaSet successor;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Proposal, ballot, successor)

/// What one host knows of one group. The members after `set` concern its successor, which single-decree Paxos chooses.
struct GroupState {
  ReplicaSet set;
  Ballot promised;
  /// Seals `set`: this host serves no read or write in it any more.
  std::optional<Proposal> accepted;
  /// This host has copied the shards for a successor, so it must not delete them.
  bool is_reserved = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GroupState, set, promised, accepted, is_reserved)

}  // namespace playhead
