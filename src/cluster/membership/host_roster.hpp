#pragma once

#include "cluster/register.hpp"
#include "cluster/replicated_map.hpp"

namespace playhead {

inline constexpr Topic roster_topic{"roster", false, {"cluster.poll_roster"}};
/// The name of the map's files.
inline constexpr auto roster_map_name = "roster";

enum class HostState {
  member,
  /// Its registration has ended without a drain.
  lost,
  /// Its retirement has ended, or an operator has forgotten it.
  retired,
  /// It drains, or has left without a complete retirement. It counts like a lost host; release 0.4.0 reads this as
  /// `member`.
  stopped,
};
// NOLINTNEXTLINE(modernize-avoid-c-arrays,modernize-type-traits,modernize-use-ranges)
NLOHMANN_JSON_SERIALIZE_ENUM(HostState, {{HostState::member, "member"},
                                         {HostState::lost, "lost"},
                                         {HostState::retired, "retired"},
                                         {HostState::stopped, "stopped"}})

/// The state of every host that has belonged to the fleet, as a ReplicatedMap of last-writer-wins registers. It
/// corrects the lost hosts of a HostDirectory, because a host misses the departures during its own downtime or outage.
///
/// A running host has the last word on its own state. What others record of it follows the state that they have seen by
/// one millisecond, so they all write the same value, and it loses to the host's next write.
class HostRoster : private ReplicatedMap::Mediator {
 public:
  explicit HostRoster(const ReplicationContext& context);

  ReplicatedMap& get_map() { return map_; }
  /// Returns nullopt for a host without an entry.
  std::optional<HostState> find_state(const HostId& host) const;
  /// Forgets every entry, for a disk that may come from another fleet.
  void clear_entries();
  /// Retires the address under which this data directory last ran. One that stays registered for `timeout` after
  /// start() belongs to another host, with a copy of the directory.
  void replace_host(HostId previous_host, Duration timeout);

  /// Makes this host's state `retired`, because the fleet no longer needs its disk. Returns false if it already was.
  bool mark_retired() { return !std::exchange(is_retired_, true); }
  /// Writes to etcd whether this host is a member, drains or has retired.
  Task<> write_local_state();
  /// Call it once the directory and the map are current.
  void start();
  /// Call it after `host` has left.
  void request_reconciliation(const HostId& host);
  void request_full_reconciliation();
  /// Call it before the directory gets the registration of `host`.
  void handle_registration(const HostInfo& host);
  /// Returns 0 unless HostDirectory::is_fleet_size_known().
  std::size_t get_known_fleet_size() const { return hosts_.is_fleet_size_known() ? hosts_.get_fleet_size() : 0; }

 private:
  std::optional<std::string> join_values(const std::string& key, const std::optional<std::string>& current,
                                         std::string_view received) override;
  void handle_change(const std::string& key) override;
  void handle_loss(const HostId& host);
  /// Changes the state of another host. It reaches etcd in the background.
  void record_state(const HostId& host, HostState state);
  HostState get_local_state() const;
  Task<std::optional<ReplicatedMap::Change>> plan_local_state();

  /// Assumes the size of the fleet that other hosts know, until the roster has been read.
  Task<> copy_fleet_size();
  /// Returns the largest size of the fleet that a few other hosts know, or 0.
  Task<std::size_t> fetch_fleet_size();
  Task<> reconcile_on_demand();
  /// Compares the entries of `hosts` with the directory.
  Task<> reconcile_lost_hosts(std::set<HostId> hosts);
  /// Returns whether `host` has not retired, and the directory has it neither as registered nor as lost.
  bool is_absent(const HostId& host) const;
  /// Records `host` as lost, unless etcd shows that it has only just registered or retired.
  Task<> check_absent_host(HostId host, std::optional<std::size_t>& fleet_size);

  EventLoop& loop_;
  Etcd& etcd_;
  HostDirectory& hosts_;
  ReplicatedMap map_;
  std::map<HostId, Register<HostState>> entries_;
  std::optional<HostId> previous_host_;
  Duration replacement_timeout_{};
  TimePoint start_time_;
  bool is_due_ = true;
  /// The hosts that the next reconciliation checks.
  std::set<HostId> unchecked_hosts_;
  bool has_reconciled_ = false;
  bool is_retired_ = false;
  Condition requested_{loop_};
  Subscription loss_subscription_ = hosts_.subscribe_losses(std::bind_front(&HostRoster::handle_loss, this));
};

}  // namespace playhead
