#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <stop_token>
#include <vector>

#include "cluster/host_summary.hpp"
#include "core/error.hpp"
#include "core/subscription.hpp"

namespace playhead {

/// This host's view of the fleet. Views may differ between hosts, so no answer's correctness may depend on them.
class Membership {
 public:
  virtual ~Membership() = default;

  /// The registered hosts, always including this one.
  virtual const std::map<HostId, HostInfo>& get_hosts() const = 0;
  /// Describes get_hosts().
  virtual const HostSummary& get_summary() const = 0;
  virtual const HostInfo& get_local_host() const = 0;
  /// Returns the first `count` hosts in the rendezvous order of `key`, leaving out unreachable hosts, and draining
  /// hosts unless no other is left. The result is never empty. The order is for work, so it ignores labels and quotas.
  virtual std::vector<HostId> rank_hosts(std::string_view key, std::size_t count) const = 0;
  /// Returns the first `count` hosts in that order that `is_eligible` accepts, which may be none.
  virtual std::vector<HostId> rank_eligible_hosts(std::string_view key, std::size_t count,
                                                  const HostPredicate& is_eligible) const = 0;
  /// Reorders `hosts`, which are in order of preference, so that each prefix spans as many sites and then racks as
  /// possible. The first host stays first, and an unlabelled fleet changes nothing.
  virtual std::vector<HostId> spread_hosts(std::string_view key, std::vector<HostId> hosts) const = 0;
  /// Reorders `hosts` by how soon they should answer: this host, those of its site, those of other sites, slow hosts,
  /// and unreachable ones. Equals keep their order.
  virtual std::vector<HostId> sort_by_proximity(std::vector<HostId> hosts) const = 0;
  /// The sites that have lost most of their hosts at once, and whose data is therefore not copied again yet.
  virtual const std::set<std::string>& get_silent_sites() const = 0;

  /// The hosts that have left without being retired, until they return or are forgotten.
  virtual const std::set<HostId>& get_lost_hosts() const = 0;
  /// Returns whether `host` is lost, and has drained before it left.
  virtual bool is_stopped(const HostId& host) const = 0;
  virtual void forget_lost_host(const HostId& host) = 0;
  /// Returns whether `host` is lost or retired, or this host has yet to learn which hosts are.
  virtual bool may_be_former_host(const HostId& host) const { return get_lost_hosts().contains(host); }

  /// False while `host` is not registered or this host's failure detector suspects it.
  virtual bool is_reachable(const HostId& host) const = 0;
  /// Probes `host` while the result lives, so that its failure is detected in about a second.
  virtual Subscription monitor_host(const HostId& host) = 0;
  /// Reports that a call to `host` timed out or could not connect. The host is then probed until it answers.
  virtual void report_failure(const HostId& host) = 0;
  /// Returns since when most of the fleet has appeared unreachable, or nullopt while it does not.
  virtual std::optional<TimePoint> get_minority_start_time() const = 0;

  /// Calls `on_change` after hosts have joined, left, begun draining, or changed reachability.
  virtual Subscription subscribe(std::function<void()> on_change) = 0;

  bool has_previous_release() const { return get_summary().has_previous_release(); }

  /// Calls report_failure() unless `error` is the host's own answer.
  void report_call_error(const HostId& host, const Error& error) {
    if (error.get_code() == ErrorCode::timeout || error.get_code() == ErrorCode::host_unreachable) {
      report_failure(host);
    }
  }

  /// Requests `stop` if `host` becomes unreachable while the result lives.
  Subscription stop_when_unreachable(const HostId& host, const std::stop_source& stop) {
    return subscribe([this, host, stop] {
      if (!is_reachable(host)) {
        stop.request_stop();
      }
    });
  }
};

}  // namespace playhead
