#pragma once

#include "members/member_replica.hpp"
#include "members/replica_planner.hpp"

namespace playhead {

struct MemberContext {
  EventLoop& loop;
  HostDirectory& hosts;
  GroupTable& table;
  MemberReplica& replica;
  const ReplicaPlanner& planner;
};

/// One attempt to give a group its next replica set. Any host may make one at any time, and end it at any step.
///
/// 1. The new replicas copy the group, while the present ones still serve it.
/// 2. The voters choose the successor by single-decree Paxos. A voter that accepts one has sealed the present set.
/// 3. A write quorum of the successor joins the sealed copies, and only then is the successor published.
///
/// The voters are a majority of the set. If the group has no set, or a majority of it is lost, they are all registered
/// hosts and all remaining replicas.
class GroupMove {
 public:
  GroupMove(const MemberContext& context, int group) : context_(context), group_(group) {}

  /// Returns true if it has published a successor, or found that none is possible and the set is not sealed.
  Task<bool> run();

 private:
  using Votes = std::map<HostId, Vote>;

  /// Returns the votes of those `hosts` that have `set_`, and records the disks of all that answer.
  Task<Votes> call_voters(std::vector<HostId> hosts, std::optional<Ballot> ballot = {},
                          std::optional<ReplicaSet> successor = {});
  /// Sets `voters_` and `quorum_`. Returns their present votes, or nullopt if too few answer.
  Task<std::optional<Votes>> find_voters(Votes votes);
  /// Returns false if the group has no set, and a host that is not registered may have its shards.
  bool is_fleet_complete(const Votes& votes) const;
  /// Returns the replicas of the successor, of which the new ones have copied the group.
  Task<std::vector<Replica>> prepare_replicas(Votes votes);
  /// Returns the votes of a quorum that has granted `ballot`, or nullopt.
  Task<std::optional<Votes>> run_phase(Ballot ballot, std::optional<ReplicaSet> successor);
  /// Returns those `targets` that have joined the copies of a quorum of `votes`.
  Task<std::set<HostId>> copy_group(std::vector<Replica> targets, Votes votes);
  Task<bool> publish_successor(ReplicaSet successor, Votes sealed);
  bool is_superseded() const { return context_.table.get_set(group_) != set_; }

  MemberContext context_;
  int group_;
  ReplicaSet set_ = context_.table.get_set(group_);
  ReplicaPlanner::KnownDisks disks_;
  /// Those without a replica. This host's view may not show it yet.
  std::set<HostId> draining_hosts_;
  std::map<HostId, DiskId> voters_;
  std::size_t quorum_ = 0;
  /// Too few replicas remain for a read.
  bool may_lose_writes_ = false;
};

}  // namespace playhead
