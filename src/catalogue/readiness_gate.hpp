#pragma once

#include "catalogue/restore_detector.hpp"
#include "cluster/membership/etcd_membership.hpp"
#include "cluster/replicated_map.hpp"

namespace playhead {

/// Decides whether a host that has started or resumed has every revocation, and so may answer viewers.
///
/// It is current once it has the revocations of a current peer, of all hosts, or of etcd and the peers that answer. The
/// second lets a fleet start while etcd is down, unless a disk is empty or restored: its host may have had a
/// revocation that only etcd has now.
class ReadinessGate {
 public:
  ReadinessGate(const ReplicationContext& context, EtcdMembership& membership, ReplicatedMap& revocations);

  /// Call it when the host begins to serve; until then it is not current. A host that knows no other host, and for
  /// which `has_stored_films` is false, has an empty disk, so it may have peers which it does not know.
  ///
  /// While it is not current, it copies the list of hosts from any host that it meets and does not know. It then runs
  /// `copy_catalogue`, and becomes current only afterwards. It also runs that after a pause.
  void start(bool has_stored_films, std::function<Task<>()> copy_catalogue);

  bool is_current() const;
  /// Throws ErrorCode::no_quorum unless is_current() holds in a moment.
  Task<> wait_until_current();
  /// Returns whether etcd has confirmed the revocations of this host within the last few seconds.
  bool has_recent_confirmation() const;
  /// Returns whether this host is known to be the fleet's only one.
  bool is_alone() const;
  /// Call it for each host that calls this one, which may be the only way to learn of the fleet.
  void handle_caller(const HostId& caller);

 private:
  enum class PeerAnswer { none, has_replaced_disk, knows_fleet };

  bool knows_fleet() const;
  /// An answer proves nothing if it was asked for before a pause.
  void mark_caught_up(TimePoint asked_at);
  Task<> learn_fleet(HostId peer);
  Task<> wait_for_resumption_copy() const;
  Task<> check_periodically();
  Task<> catch_up();
  /// Replaces the marker of `restore_detector_` once this host is current, and after each change of the revocations.
  Task<> mark_disk_periodically();
  /// Returns the query of `peer` that is in progress, or a new one.
  Future<PeerAnswer> start_query(const HostId& peer);
  Task<PeerAnswer> query_peer(HostId peer);

  EventLoop& loop_;
  Rpc& rpc_;
  HostDirectory& hosts_;
  EtcdMembership& membership_;
  ReplicatedMap& revocations_;
  RestoreDetector restore_detector_;
  /// The peers according to the disk. etcd no longer lists those that are cut off from it.
  std::vector<HostId> stored_peers_;
  bool has_caught_up_ = false;
  Condition caught_up_{loop_};
  bool has_stored_films_ = false;
  std::function<Task<>()> copy_catalogue_;
  /// The hosts for which learn_fleet() is running, and the number of its calls that are copying the catalogue.
  std::multiset<HostId> learning_hosts_;
  int catalogue_copy_count_ = 0;
  /// The copy of the catalogue that began at `resumed_at_`.
  std::optional<Future<>> resumption_copy_;
  std::map<HostId, Future<PeerAnswer>> queries_;
  /// When this process last proved to be running, and when it last found that it had been paused.
  TimePoint last_tick_at_ = loop_.now();
  TimePoint resumed_at_ = TimePoint::min();
};

}  // namespace playhead
