#pragma once

#include "cluster/etcd/etcd.hpp"
#include "cluster/membership/host_directory.hpp"
#include "core/semaphore.hpp"

namespace playhead {

/// Keeps this host's key in etcd under a lease, and writes it again whenever etcd has lost it.
class HostRegistration {
 public:
  HostRegistration(EventLoop& loop, Etcd& etcd, const HostDirectory& hosts, Duration time_to_live,
                   std::function<Task<>()> write_roster_entry);

  /// Returns after the first attempt, and keeps renewing in the background.
  Task<> start();
  /// Makes one attempt to write the host's current state. After a failure, the next renewal writes it.
  Task<> write_state();
  /// The same for a change that does not concern the roster, whose entry every host would have to receive again.
  Task<> write_health();
  Task<> revoke();

  bool is_connected() const { return connected_since_.has_value(); }
  /// Returns whether etcd has the host's current state.
  bool is_written() const { return is_written_; }
  /// Returns why the latest attempt failed, or else why etcd refuses writes, or else an empty string.
  const std::string& get_failure() const { return failure_.empty() ? write_alarm_ : failure_; }
  /// Returns whether etcd has been working for a whole lease, so that every live host has had time to register.
  bool is_stable() const;
  /// Returns when this host last found its lease expired or revoked, or TimePoint::min().
  TimePoint get_lease_loss_time() const { return lease_loss_time_; }

 private:
  Task<> renew_periodically();
  Task<> renew_registration();
  std::int64_t get_host_count() const { return static_cast<std::int64_t>(hosts_.get_fleet_size()); }
  bool has_missed_renewal() const { return loop_.now() - last_renewal_time_ > time_to_live_ * 2 / 3; }
  void record_failure(std::string_view reason);

  EventLoop& loop_;
  Etcd& etcd_;
  const HostDirectory& hosts_;
  Duration time_to_live_;
  std::function<Task<>()> write_roster_entry_;
  Semaphore mutex_;
  std::optional<Etcd::LeaseId> lease_;
  bool is_written_ = false;
  bool is_roster_entry_written_ = false;
  bool is_revoked_ = false;
  std::string failure_;
  std::string write_alarm_;
  std::optional<TimePoint> connected_since_;
  TimePoint last_renewal_time_;
  TimePoint lease_loss_time_ = TimePoint::min();
  TimePoint last_key_check_time_ = loop_.now();
};

}  // namespace playhead
