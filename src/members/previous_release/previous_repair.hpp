#pragma once

#include "cluster/membership/host_directory.hpp"
#include "members/member_shards.hpp"

namespace playhead {

/// Sends each of this host's shards to those of its replica hosts whose copies differ: seconds after they have changed,
/// and otherwise once a minute. It leaves out the shards for which `is_in_use` is false, and deletes none.
class PreviousRepair {
 public:
  PreviousRepair(EventLoop& loop, HostDirectory& hosts, MemberShards& shards, std::function<bool(int shard)> is_in_use);

  /// For a draining host. Returns the number of its shards that are not yet on two other hosts, after one attempt.
  Task<std::int64_t> hand_over_shards();

 private:
  /// Each host with its incarnation.
  using Replicas = std::map<HostId, std::int64_t>;

  Replicas find_replicas(int shard, std::size_t count) const;
  Task<std::set<int>> list_shards();
  Task<> repair_periodically();
  /// Returns the shards of `replicas` that all their hosts now have, with the digests from before the transfer.
  Task<std::map<int, std::uint64_t>> send_shards(const std::map<int, Replicas>& replicas, TrafficClass traffic);
  /// Returns the shards of `digests` that `host` may still lack.
  Task<std::vector<int>> send_batch(HostId host, std::map<int, std::uint64_t> digests, TrafficClass traffic);

  EventLoop& loop_;
  HostDirectory& hosts_;
  MemberShards& shards_;
  std::function<bool(int shard)> is_in_use_;
  /// The hosts that each shard has been sent to in the current minute.
  std::map<int, Replicas> repaired_;
  bool needs_repair_ = true;
  Subscription fleet_changes_;
};

}  // namespace playhead
