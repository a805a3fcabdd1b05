#pragma once

#include "cluster/membership.hpp"
#include "core/future.hpp"
#include "edge/admin/health_report.hpp"
#include "net/rpc/rpc.hpp"

namespace playhead {

struct HealthRequest {
  /// The hosts to report on.
  std::vector<HostId> hosts;
  /// A lost host that each of `hosts` forgets first.
  std::optional<HostId> forgotten_host;
  /// If set, the report lists the viewings whose member or film title has these words.
  std::optional<std::string> viewing_query;
  /// The caller knows the problem kinds below this one.
  std::size_t known_kind_count = problem_kind_count;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HealthRequest, hosts, forgotten_host, viewing_query, known_kind_count)

/// Returns the report of this host alone, for a HealthRequest::viewing_query.
using LocalHealthReporter = std::function<HealthReport(const std::optional<std::string>&)>;

/// Gathers the health of the whole fleet through a tree, so no host calls more than about `fan_out` others. It sends
/// nothing unless an operator asks, and any number of operators cost as much as one.
class HealthCollector {
 public:
  static constexpr std::size_t fan_out = 64;

  HealthCollector(Rpc& rpc, Membership& membership, LocalHealthReporter report_local_health);

  /// The report may be half a second old, and a millisecond more for each host, unless the membership has changed.
  Task<HealthReport> get_fleet_report(std::optional<std::string> viewing_query = {});
  Task<> forget_host(HostId host);

 private:
  struct Collection {
    std::optional<std::string> viewing_query;
    TimePoint started_at;
    Future<HealthReport> report;
  };

  Future<HealthReport> start_collection(HealthRequest request);
  Task<HealthReport> collect_reports(HealthRequest request);
  Task<HealthReport> ask_group(HealthRequest request);
  HealthReport report_local_host(const HealthRequest& request) const;

  Rpc& rpc_;
  Membership& membership_;
  LocalHealthReporter report_local_health_;
  /// The collections that are in progress or recent.
  std::vector<Collection> collections_;
  TimePoint membership_change_time_ = TimePoint::min();
  Subscription membership_subscription_ =
      membership_.subscribe([this] { membership_change_time_ = rpc_.get_loop().now(); });
};

}  // namespace playhead
