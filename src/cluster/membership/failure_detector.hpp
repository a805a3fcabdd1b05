#pragma once

#include <map>
#include <set>

#include "core/future.hpp"
#include "net/rpc/rpc.hpp"

namespace playhead {

/// Suspects a host that refuses connections, or answers neither pings nor any other call for about a second. It allows
/// more while the pings of this host are slow, as on a busy link. It pings only hosts that are monitored, reported or
/// suspected, and discounts any ping during which this host was not running.
///
/// A reply tells the caller how the callee sees it. So a host that answers but cannot call back is suspected too, and a
/// host learns without etcd that its registration has expired.
class FailureDetector {
 public:
  static constexpr std::size_t witness_count = 12;

  /// `has_seen_registrations` is false while `is_registered` knows only the snapshot on disk.
  /// `list_witnesses` returns a stable random sample of up to `witness_count` registered hosts.
  FailureDetector(EventLoop& loop, Rpc& rpc, std::function<bool(const HostId&)> is_registered,
                  std::function<bool()> has_seen_registrations, std::function<std::vector<HostId>()> list_witnesses,
                  std::function<void()> on_change);

  bool is_suspected(const HostId& host) const { return suspected_hosts_.contains(host); }
  const std::set<HostId>& get_suspected_hosts() const { return suspected_hosts_; }
  void set_suspected(const HostId& host, bool is_suspected);
  /// Pings `host` at least once, and then while the result lives or the host is suspected and registered.
  Subscription monitor_host(const HostId& host);
  /// Set while more than half of the witnesses are suspected.
  std::optional<TimePoint> get_minority_start_time() const { return minority_start_time_; }

  /// Whether most of the witnesses that answer `host` have not listed it for 2 s. Another host reports that in its
  /// replies to pings, and is then pinged until it no longer does.
  bool is_unregistered(const HostId& host) const;

 private:
  struct Probe {
    std::size_t monitor_count = 0;
    /// monitor_host() has been called since the last ping began.
    bool is_requested = false;
    /// The host has just replied that it cannot call this one. It repeats that only while the pings go on.
    bool is_one_way = false;
    /// Whether the last ping has got a reply of any kind.
    bool has_replied = false;
    /// When the latest uninterrupted series of pings from the suspected host began and ended.
    TimePoint first_ping_received_at;
    TimePoint last_ping_received_at = TimePoint::min();
  };

  /// After `stalled`, this host was not running, so the reply may be waiting unread.
  enum class PingResult { answered, refused, timed_out, stalled };

  Json answer_ping(const HostId& caller);
  void record_registration(const HostId& witness, bool is_listed);
  void set_peer_unregistered(const HostId& host, bool is_unregistered);
  void check_witnesses(bool has_new_suspicion);
  Task<> probe_host(HostId host);
  Task<bool> detect_failure(HostId host);
  Task<PingResult> ping_host(HostId host, Duration timeout);

  EventLoop& loop_;
  Rpc& rpc_;
  std::function<bool(const HostId&)> is_registered_;
  std::function<bool()> has_seen_registrations_;
  std::function<std::vector<HostId>()> list_witnesses_;
  std::function<void()> on_change_;
  /// Has an entry for each running probe_host().
  std::map<HostId, std::shared_ptr<Probe>> probes_;
  std::set<HostId> suspected_hosts_;
  /// An exponential moving average over all hosts that are not suspected.
  Duration mean_round_trip_{};
  /// One host's recovery may be the end of a partition, so the other suspected hosts are then pinged at once.
  Condition recovery_{loop_};
  TimePoint last_recovery_time_;
  std::optional<TimePoint> minority_start_time_;
  /// The hosts whose latest reply did not list this host, each with the time of the first such reply.
  std::map<HostId, TimePoint> unlisted_since_;
  bool is_local_host_unregistered_ = false;
  std::set<HostId> unregistered_peers_;
};

}  // namespace playhead
