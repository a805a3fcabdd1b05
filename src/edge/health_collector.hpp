#pragma once

#include "cluster/membership.hpp"
#include "core/future.hpp"
#include "edge/health_report.hpp"
#include "net/rpc/rpc.hpp"

namespace playhead {

struct HealthRequest {
  /// The hosts to report on.
  std::vector<HostId> hosts;
  /// A lost host that each of `hosts` forgets first.
  std::optional<HostId> forgotten_host;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HealthRequest, hosts, forgotten_host)

/// Gathers the health of the whole fleet through a tree, so no host calls more than about `fan_out` others. It sends
/// nothing unless an operator asks, and any number of operators cost as much as one.
class HealthCollector {
 public:
  static constexpr std::size_t fan_out = 64;

  /// `describe_local_host` returns this host's entry in /v1/hosts.
  HealthCollector(Rpc& rpc, Membership& membership, std::function<Json()> describe_local_host);

  /// The report may be half a second old, and a millisecond more for each host.
  Task<HealthReport> get_fleet_report();
  Task<> forget_host(HostId host);

 private:
  Future<HealthReport> start_collection(std::optional<HostId> forgotten_host);
  Task<HealthReport> collect_reports(HealthRequest request);
  Task<HealthReport> ask_group(HealthRequest request);
  HealthReport report_local_host(const std::optional<HostId>& forgotten_host) const;

  Rpc& rpc_;
  Membership& membership_;
  std::function<Json()> describe_local_host_;
  std::optional<Future<HealthReport>> latest_;
  TimePoint latest_started_at_;
};

}  // namespace playhead
