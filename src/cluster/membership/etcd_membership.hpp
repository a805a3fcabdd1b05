#pragma once

#include "cluster/membership/change_follower.hpp"
#include "cluster/membership/host_registration.hpp"
#include "cluster/membership/host_roster.hpp"
#include "cluster/state_files.hpp"

namespace playhead {

inline constexpr auto hosts_snapshot_name = "hosts";

/// Keeps a HostDirectory equal to the registrations in etcd, and on disk for a restart while etcd is down.
///
/// A missing registration counts only after etcd has been working for a whole lease, so an etcd that returns from an
/// outage, with or without its data, removes no live host.
///
/// A working etcd can revoke the leases of live hosts too: a leader that resumes after a pause does so for hundreds at
/// once (journal/failure-domains.md). So a missing registration counts only after a grace period, and if any host
/// registers again within that, or a silent site has just returned, it counts up to a lease later.
class EtcdMembership {
 public:
  /// `has_stored_films` tells a disk that has lost its snapshot of the hosts from a new one.
  EtcdMembership(EventLoop& loop, Rpc& rpc, Etcd& etcd, HostDirectory& hosts, StateFiles files, Duration time_to_live,
                 bool has_stored_films);

  /// Makes the fleet's size unknown, also in that file, until etcd or another host reports it.
  void forget_fleet_size();

  /// Waits for the registration, and returns once the directory is current. It stays current from then on.
  Task<> follow_hosts();
  /// Adds the hosts that `peer` knows, unless etcd has supplied its list. Returns whether it has added any.
  Task<bool> copy_hosts_from(HostId peer);
  /// Returns the hosts that have left last, until none has left for a day. They may have returned unseen.
  const std::vector<HostId>& get_former_hosts() const { return former_hosts_; }
  /// Adds a host to the directory until etcd has worked for a lease without its registration.
  void add_unregistered_host(const HostDirectory::Registration& host) {
    update_directory({host}, false);
    departed_hosts_.emplace(host.info.id, TimePoint::min());
    update_directory({}, false);
  }
  /// Starts to rewrite from memory the files of the hosts and the roster, if they are missing, unreadable or
  /// damaged.
  Task<> scrub_files();
  HostRegistration& get_registration() { return registration_; }
  HostRoster& get_roster() { return roster_; }
  const HostRoster& get_roster() const { return roster_; }
  ReplicatedMap& get_roster_map() { return roster_.get_map(); }

 private:
  Task<bool> discover_relays();
  void apply_batch(const ChangeBatch& batch);
  /// Returns the registrations among `entries`, and updates `departed_hosts_`.
  std::vector<HostDirectory::Registration> read_entries(const std::vector<EtcdEntry>& entries);
  void update_directory(const std::vector<HostDirectory::Registration>& registrations, bool is_absence_certain);
  void record_departure(const HostId& host);
  /// Removes `host` from `departed_hosts_`, because it has a registration.
  void cancel_departure(const HostId& host);
  void record_former_host(const HostId& host);
  void request_save();
  void save_changed_fleet_size();
  Task<> save_snapshot();
  /// Updates `encoded_hosts_` with `changes`, and writes them with the other members of the file. It blocks.
  void write_snapshot(const std::map<HostId, std::optional<HostInfo>>& changes, const Json& other_members);

  EventLoop& loop_;
  Etcd& etcd_;
  HostDirectory& hosts_;
  StateFiles files_;
  Duration time_to_live_;
  HostRegistration registration_;
  HostRoster roster_;
  ChangeRelay relay_;
  ChangeFollower follower_;
  std::string epoch_;
  bool is_starting_ = true;
  bool has_applied_batch_ = false;
  /// Hosts in the directory that have no registration, each with the end of its grace period.
  std::map<HostId, TimePoint> departed_hosts_;
  /// Until this time, missing registrations may be those of live hosts whose leases etcd has revoked.
  TimePoint revocation_end_time_ = TimePoint::min();
  Subscription departure_timer_;
  std::vector<HostId> former_hosts_;
  Subscription former_hosts_timer_;
  Subscription peak_save_timer_;
  bool has_snapshot_file_ = false;
  bool is_saving_ = false;
  std::size_t saved_fleet_size_ = 0;
  /// The JSON text of each host as of the last save, so that a save encodes only `unsaved_hosts_`.
  std::map<HostId, SharedText> encoded_hosts_;
  std::set<HostId> unsaved_hosts_;
  Subscription change_subscription_ = hosts_.subscribe_hosts(
      [this](const std::set<HostId>& hosts) { unsaved_hosts_.insert(hosts.begin(), hosts.end()); });
  Subscription hosts_subscription_ = hosts_.subscribe([this] { save_changed_fleet_size(); });
  Subscription loss_subscription_ = hosts_.subscribe_losses([this](const HostId&) { save_changed_fleet_size(); });
};

}  // namespace playhead
