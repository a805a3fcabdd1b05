#pragma once

#include "core/exponential_backoff.hpp"
#include "members/group_move.hpp"

namespace playhead {

/// Starts a GroupMove for each group that is sealed, or has other replicas than it should. The group's first reachable
/// replica does so at once, and the next two hosts if the need lasts.
class GroupMover {
 public:
  explicit GroupMover(const MemberContext& context);

  bool needs_move(int group) const;
  /// Reports that another replica of the group's present set has a new disk, or has sealed the set.
  void request_move(int group);
  /// Returns whether a move of a group of which this host is a replica is due or running, and has not failed
  /// repeatedly.
  bool has_pending_moves() const;

 private:
  struct Need {
    ReplicaSet set;
    /// Another host's attempt changes it, which restarts the delay.
    Ballot promised;
    TimePoint since;
    int attempt_count = 0;
    TimePoint retry_time = TimePoint::min();
    ExponentialBackoff backoff{200ms, 10s};
  };

  /// Returns how many hosts should try a move before this one.
  std::size_t find_local_rank(int group) const;
  void handle_fleet_change();
  void request_check();
  Task<> check_on_demand();
  /// Starts the moves that are due, and returns the time of the next.
  TimePoint check_groups();
  Task<> move_group(int group);

  MemberContext context_;
  std::map<int, ReplicaSet> requests_;
  std::map<int, Need> needs_;
  std::set<int> moving_groups_;
  bool is_check_due_ = true;
  Condition check_requested_{context_.loop};
  Semaphore move_permits_;
  Subscription fleet_changes_ = context_.hosts.subscribe([this] { handle_fleet_change(); });
  Subscription table_changes_ = context_.table.subscribe([this] { request_check(); });
};

}  // namespace playhead
