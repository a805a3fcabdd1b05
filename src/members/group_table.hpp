#pragma once

#include "cluster/membership/host_directory.hpp"
#include "cluster/state_files.hpp"
#include "core/semaphore.hpp"
#include "members/replica_set.hpp"

namespace playhead {

/// This host's disk id and its GroupState of every group, in the file "members/groups". Hosts copy each other's replica
/// sets every few seconds. A stale set is harmless, because no quorum of it answers.
///
/// The file contains its own read_file_identity(), so a disk that was restored from a copy of its files gets a new id.
class GroupTable {
 public:
  /// Blocks to read the file. Unless `has_fleet_history`, the file may be another fleet's, and is deleted.
  GroupTable(Rpc& rpc, HostDirectory& hosts, StateFiles files, int group_count, bool has_fleet_history);

  int get_group_count() const { return static_cast<int>(groups_.size()); }
  int get_group(int shard) const { return shard * get_group_count() / member_shard_count; }
  /// Returns the group's first shard, and the one after its last.
  std::pair<int, int> get_shard_range(int group) const;
  /// Returns the first `count` hosts of the group's storage order, with the held ones.
  std::vector<HostId> rank_hosts(int group, std::size_t count) const;

  DiskId get_disk_id() const { return disk_id_; }
  const GroupState& get_state(int group) const { return groups_.at(group); }
  const ReplicaSet& get_set(int group) const { return get_state(group).set; }
  /// Returns whether the group's set has this host with its present disk.
  bool is_replica(int group) const;
  /// Returns whether `set` is the group's set, and this host is a replica of it that has not sealed it.
  bool is_serving(int group, const ReplicaSet& set) const;
  /// Like is_serving(), and also true if the successor can confirm no write without this host.
  bool is_readable(int group, const ReplicaSet& set) const;
  /// An operator restores a backup here, so the groups without a set are created although hosts are lost.
  void mark_restoring();
  bool is_restoring() const { return is_restoring_; }
  /// Whether the groups without a replica set may have shards on any host, as release 0.4.0 places them.
  bool has_previous_placement() const { return has_previous_placement_; }
  /// Returns whether the group's shards are still read and written there.
  bool uses_previous_placement(int group) const {
    return has_previous_placement_ && get_set(group).epoch == 0 && !get_state(group).accepted;
  }

  /// Replaces the group's state if `set` supersedes its set. That reaches the disk in the background.
  void learn_set(int group, const ReplicaSet& set);
  /// Learns the sets of `peers`.
  Task<> copy_from_peers(std::vector<HostId> peers);
  /// Whether a peer has answered that since the start. Until then the sets may be those of an old disk.
  bool has_copied_from_peer() const { return has_copied_from_peer_; }
  /// Takes effect at once. Call save() before another host relies on it.
  void update_state(int group, GroupState state);
  /// Takes effect at once, and returns when it is durable.
  Task<> replace_disk_id();
  /// Call it after a write to a shard. It rewrites the file within seconds, because a restore skips unchanged files.
  void refresh_identity();
  /// Returns when all earlier changes are durable. Concurrent calls share one write.
  Task<> save();

  /// Calls `on_change` after a set, a seal or the disk id has changed.
  Subscription subscribe(std::function<void()> on_change) { return callbacks_.subscribe(std::move(on_change)); }
  /// Returns a random positive number.
  std::int64_t draw_id();

 private:
  /// The sets, and has_previous_placement().
  using Summary = std::pair<std::vector<ReplicaSet>, bool>;

  bool supersedes(const ReplicaSet& set, const ReplicaSet& other) const;
  std::uint64_t compute_digest() const;
  void update_previous_placement(bool has_evidence);
  void request_save();
  Task<> copy_periodically();

  EventLoop& loop_;
  HostDirectory& hosts_;
  StateFiles files_;
  DiskId disk_id_ = draw_id();
  std::vector<GroupState> groups_;
  bool has_previous_placement_ = false;
  bool has_copied_from_peer_ = false;
  bool is_restoring_ = false;
  std::int64_t version_ = 0;
  std::int64_t saved_version_ = 0;
  bool is_save_requested_ = false;
  TimePoint identity_refresh_time_ = TimePoint::min();
  Subscription identity_refresh_timer_;
  Semaphore save_lock_{loop_, 1};
  CallbackList<> callbacks_;
  Subscription host_changes_;
};

}  // namespace playhead
