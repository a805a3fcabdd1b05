#pragma once

#include "members/group_table.hpp"

namespace playhead {

/// Decides from this host's view of the fleet where a group belongs. A wrong view costs moves, and no answer.
class ReplicaPlanner {
 public:
  /// Returns whether a host has completed its retirement or been forgotten.
  using RetirementCheck = std::function<bool(const HostId&)>;
  /// The disks of the hosts that have answered.
  using KnownDisks = std::map<HostId, DiskId>;

  ReplicaPlanner(const HostDirectory& hosts, const GroupTable& table, RetirementCheck is_retired)
      : hosts_(hosts), table_(table), is_retired_(std::move(is_retired)) {}

  /// Returns whether `replica` will never vote again: its host has another disk, or has left as a retired one.
  bool is_lost(const Replica& replica, const KnownDisks& disks) const;
  /// Returns the reachable hosts that may get a replica of the group, or have one.
  std::vector<HostId> list_candidates(int group) const;
  /// Returns the replicas that the group should have, of which the new ones are among `disks`. Only a lost or retiring
  /// replica goes without a replacement, and none goes unless a write quorum of the result is reachable.
  std::vector<Replica> plan_replicas(int group, const KnownDisks& disks) const;
  /// The same, if all candidates answer with the disks that the set names. New replicas have no real disk id.
  std::vector<Replica> estimate_replicas(int group) const;

 private:
  const HostDirectory& hosts_;
  const GroupTable& table_;
  RetirementCheck is_retired_;
};

}  // namespace playhead
