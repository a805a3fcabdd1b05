#pragma once

#include <map>
#include <set>
#include <stop_token>
#include <vector>

#include "core/error.hpp"
#include "core/json.hpp"
#include "core/subscription.hpp"

namespace playhead {

struct HostInfo {
  HostId id;
  /// Where viewers reach the host, without a trailing slash.
  std::string public_url;
  /// The profile that the host's encoders make.
  ProfileId profile;
  /// The host still answers, but takes no new viewings, films, runs or segments.
  bool is_draining = false;
  /// The host's workers or disk fail, so it takes no films or runs that another host can take. The name is that of
  /// the member in etcd.
  bool is_sick = false;
  /// False for a host of release 0.3.0 or before, which ignores SourceChoice::tag.
  bool supports_source_tags = false;
  /// The "address:port" of the API on each network interface, if it listens on all of them.
  std::vector<std::string> interface_addresses;
  /// The host's disk has no record of an earlier run at this address, so the host may replace a lost one. False for a
  /// host of release 0.3.0, which does not tell.
  bool is_new = false;

  bool operator==(const HostInfo&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(HostInfo, id, public_url, profile, is_draining, is_sick,
                                                supports_source_tags, interface_addresses, is_new)

/// This host's view of the fleet. Views may differ between hosts, so no answer's correctness may depend on them.
class Membership {
 public:
  virtual ~Membership() = default;

  /// The registered hosts, always including this one.
  virtual const std::map<HostId, HostInfo>& get_hosts() const = 0;
  /// Returns the first `count` hosts in the rendezvous order of `key`, leaving out unreachable hosts, and draining
  /// hosts unless no other is left. The result is never empty.
  virtual std::vector<HostId> rank_hosts(std::string_view key, std::size_t count) const = 0;

  /// The hosts that this process has seen leave the fleet without draining, until they return or are forgotten.
  virtual const std::set<HostId>& get_lost_hosts() const = 0;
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
