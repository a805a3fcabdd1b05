#pragma once

#include "cluster/etcd/etcd.hpp"
#include "cluster/membership/host_directory.hpp"
#include "cluster/state_files.hpp"

namespace playhead {

/// What etcd's roster records of one host.
struct RosterEntry {
  bool is_retired = false;
  /// The Unix time at the writer, which is the host itself unless it has been forgotten.
  double time_s = 0;
  /// The revision of the entry's key. It is 0 in the value in etcd.
  std::int64_t revision = 0;
  /// For an entry that has been written back, its `revision` before etcd lost it. Otherwise 0.
  std::int64_t original_revision = 0;

  std::int64_t get_first_revision() const { return original_revision != 0 ? original_revision : revision; }

  /// etcd uses revisions again after a snapshot is restored, and a clock can be set back, so both must agree.
  bool precedes(const RosterEntry& other) const {
    return get_first_revision() < other.get_first_revision() && time_s < other.time_s;
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RosterEntry, is_retired, time_s, revision, original_revision)

/// Returns the write that records in etcd, without a lease, that `host` belongs to the fleet or has retired from it.
Etcd::Write make_roster_write(const HostId& host, bool is_retired);

/// Corrects the lost hosts of a HostDirectory by etcd's roster, because a host misses the departures during its own
/// downtime or outage.
///
/// It writes back the retirements and the lost hosts that etcd has forgotten with its data or by a restored snapshot.
class HostRoster {
 public:
  using Entries = std::map<HostId, RosterEntry>;

  HostRoster(EventLoop& loop, Rpc& rpc, Etcd& etcd, HostDirectory& hosts, StateFiles files);

  /// Retires the address under which this data directory last ran. One that stays registered for `timeout` after
  /// start() belongs to another host, with a copy of the directory.
  void replace_host(HostId previous_host, Duration timeout);

  /// Call it once the directory is current.
  void start();
  /// Call it after a host has left, and after etcd's history may have changed.
  void request_reconciliation();
  /// Call it before the directory gets the registration of `host`, whose key has `revision`.
  void handle_registration(const HostInfo& host, std::int64_t revision);
  /// Requests a reconciliation that rewrites the file of the retirements, if it is missing, unreadable or damaged.
  Task<> scrub_retirements();

  /// Returns the other hosts that have not been seen to retire, for the caller to save with the directory.
  const Entries& get_members() const { return members_; }
  void set_members(Entries members) { members_ = std::move(members); }
  /// Returns 0 unless HostDirectory::is_fleet_size_known().
  std::size_t get_known_fleet_size() const { return hosts_.is_fleet_size_known() ? hosts_.get_fleet_size() : 0; }

 private:
  /// Assumes the size of the fleet that other hosts know, until the roster has been read.
  Task<> copy_fleet_size();
  Task<> reconcile_on_demand();
  Task<> reconcile_lost_hosts();
  void record_absent_hosts(const Entries& entries);
  /// Returns the largest size of the fleet that a few other hosts know, or 0.
  Task<std::size_t> fetch_fleet_size();
  Task<Entries> read_entries();
  /// Marks as retired, in `entries` and in etcd, each member that precedes its entry in `retirements_`.
  Task<> restore_retirements(Entries& entries);
  /// Returns whether `host`, which has no entry, has registered again since `retirement`.
  Task<bool> has_returned(HostId host, RosterEntry retirement);
  /// Adds, to `entries` and to etcd, each departed host of `members_` that has no entry or an earlier retirement.
  Task<> restore_members(Entries& entries);
  /// Throws ErrorCode::conflict if the key no longer has `write.expected_revision`.
  Task<> write_entry(Etcd::Write write);
  Task<> save_retirements(const Entries& entries);

  EventLoop& loop_;
  Rpc& rpc_;
  Etcd& etcd_;
  HostDirectory& hosts_;
  StateFiles files_;
  /// The latest retirement of each host that has not been seen to return.
  Entries retirements_;
  /// Each has the revision of the host's latest registration, and the time at which this host saw it.
  Entries members_;
  bool are_retirements_saved_ = true;
  /// The hosts that the operator has forgotten, until etcd has recorded that.
  std::set<HostId> forgotten_hosts_;
  std::optional<HostId> previous_host_;
  Duration replacement_timeout_{};
  TimePoint start_time_;
  bool is_due_ = true;
  bool is_reconciling_ = false;
  bool has_reconciled_ = false;
  Condition requested_{loop_};
  Subscription loss_subscription_ = hosts_.subscribe_losses([this](const HostId& host) {
    if (hosts_.get_lost_hosts().contains(host)) {
      forgotten_hosts_.erase(host);
      members_.try_emplace(host, false, get_unix_time_s(), hosts_.get_incarnation(host));
    } else {
      forgotten_hosts_.insert(host);
      members_.erase(host);
    }
    request_reconciliation();
  });
};

}  // namespace playhead
