#pragma once

#include "members/group_mover.hpp"

namespace playhead {

/// Joins the copies of a group's replicas: seconds after a replica has changed or returned, and otherwise once a
/// minute. Shards of a group of which this host is no replica are sent to the replicas, and deleted once all of them
/// have them.
class MemberRepair {
 public:
  MemberRepair(const MemberContext& context, MemberShards& shards, GroupMover& mover);

  /// Sends this host's shards of the group to its other replicas. Returns how many of those have them now.
  Task<std::size_t> push_group(int group);
  /// For a group of which this host is no replica: returns whether a write quorum has all of this host's shards.
  bool is_handed_over(int group) const { return handed_over_groups_.contains(group); }

 private:
  /// A set's nonce, this host's disk id, and the incarnation of each other replica that is reachable.
  using Situation = std::tuple<std::int64_t, DiskId, std::map<HostId, std::int64_t>>;
  struct Repair {
    Situation situation;
    TimePoint next_time = TimePoint::min();
    bool has_failed = false;
  };

  Situation get_situation(int group) const;
  std::vector<Replica> list_reachable_peers(int group) const;
  Task<bool> push_to_replica(int group, ReplicaSet set, Replica target);
  Task<> repair_periodically();
  /// Both return false if a reachable host has failed.
  Task<bool> synchronize_group(int group);
  Task<bool> hand_over_group(int group);

  MemberContext context_;
  MemberShards& shards_;
  GroupMover& mover_;
  std::map<int, Repair> repairs_;
  std::set<int> handed_over_groups_;
};

}  // namespace playhead
