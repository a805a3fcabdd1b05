#include "edge/health_collector.hpp"

#include <ranges>

namespace playhead {
namespace {

constexpr RpcMethod<HealthRequest, HealthReport> collect_health_method{"edge.collect_health"};
/// A host that takes longer to report counts as unreachable.
constexpr Duration report_timeout = 800ms;
/// A collection costs a call for each host, so a larger fleet is asked less often.
constexpr Duration min_report_lifetime = 500ms;
constexpr Duration report_lifetime_per_host = 1ms;

}  // namespace

HealthCollector::HealthCollector(Rpc& rpc, Membership& membership, std::function<Json()> describe_local_host)
    : rpc_(rpc), membership_(membership), describe_local_host_(std::move(describe_local_host)) {
  rpc.register_method(collect_health_method, [this](HealthRequest request, const RpcContext& /*call*/) {
    return collect_reports(std::move(request));
  });
}

Task<HealthReport> HealthCollector::get_fleet_report() {
  const Duration lifetime = min_report_lifetime + report_lifetime_per_host * std::ssize(membership_.get_hosts());
  const bool is_current = latest_ && (!latest_->is_ready() || rpc_.get_loop().now() < latest_started_at_ + lifetime);
  HealthReport report = co_await (is_current ? *latest_ : start_collection(std::nullopt)).get();
  for (const HostId& host : std::exchange(report.lost_hosts, {})) {
    if (!membership_.get_hosts().contains(host)) {
      report.lost_hosts.insert(host);
      report.add_problem({ProblemKind::host_lost, host, {}, "its lease in etcd expired, and it had not drained"});
    }
  }
  co_return report;
}

Task<> HealthCollector::forget_host(HostId host) { co_await start_collection(std::move(host)).get(); }

Future<HealthReport> HealthCollector::start_collection(std::optional<HostId> forgotten_host) {
  const auto hosts = std::views::keys(membership_.get_hosts());
  latest_started_at_ = rpc_.get_loop().now();
  latest_ = start_task(rpc_.get_loop(), collect_reports({{hosts.begin(), hosts.end()}, std::move(forgotten_host)}));
  return *latest_;
}

Task<HealthReport> HealthCollector::collect_reports(HealthRequest request) {
  if (request.hosts == std::vector{rpc_.get_local_host()}) {
    co_return report_local_host(request.forgotten_host);
  }
  const auto group_size = static_cast<std::ptrdiff_t>((request.hosts.size() + fan_out - 1) / fan_out);
  std::vector<Future<HealthReport>> group_reports;
  for (auto begin = request.hosts.begin(); begin != request.hosts.end();) {
    const auto end = std::ranges::next(begin, group_size, request.hosts.end());
    group_reports.push_back(start_task(rpc_.get_loop(), ask_group({{begin, end}, request.forgotten_host})));
    begin = end;
  }
  HealthReport report;
  for (const auto& group_report : group_reports) {
    report.merge(co_await group_report.get());
  }
  report.sort_and_truncate();
  co_return report;
}

/// Delegates a group to one of its hosts. If that one fails, this host asks the group's hosts itself.
Task<HealthReport> HealthCollector::ask_group(HealthRequest request) {
  const auto reachable = std::ranges::find_if(request.hosts, std::bind_front(&Membership::is_reachable, &membership_));
  const HostId delegate = reachable == request.hosts.end() ? request.hosts.front() : *reachable;
  const bool is_leaf = request.hosts.size() == 1;
  try {
    co_return co_await rpc_.call(delegate, collect_health_method, request, {report_timeout * (is_leaf ? 1 : 2)});
  } catch (const Error& error) {
    if (is_leaf) {
      HealthReport report;
      report.add_problem({ProblemKind::host_unreachable, delegate, {}, error.what()});
      co_return report;
    }
  }
  co_return co_await collect_reports(std::move(request));
}

HealthReport HealthCollector::report_local_host(const std::optional<HostId>& forgotten_host) const {
  if (forgotten_host) {
    membership_.forget_lost_host(*forgotten_host);
  }
  HealthReport report = HealthReport::from_host(describe_local_host_());
  report.lost_hosts = membership_.get_lost_hosts();
  return report;
}

}  // namespace playhead
