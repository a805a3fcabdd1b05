#include "edge/admin/health_collector.hpp"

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

HealthCollector::HealthCollector(Rpc& rpc, Membership& membership, LocalHealthReporter report_local_health)
    : rpc_(rpc), membership_(membership), report_local_health_(std::move(report_local_health)) {
  rpc.register_method(collect_health_method, [this](HealthRequest request, const RpcContext& /*call*/) {
    return collect_reports(std::move(request));
  });
}

Task<HealthReport> HealthCollector::get_fleet_report(std::optional<std::string> viewing_query) {
  const Duration lifetime = min_report_lifetime + report_lifetime_per_host * std::ssize(membership_.get_hosts());
  std::erase_if(collections_, [&](const Collection& collection) {
    return collection.report.is_ready() && (rpc_.get_loop().now() >= collection.started_at + lifetime ||
                                            collection.started_at < membership_change_time_);
  });
  const auto recent = std::ranges::find(collections_, viewing_query, &Collection::viewing_query);
  HealthReport report =
      co_await (recent == collections_.end() ? start_collection({.viewing_query = viewing_query}) : recent->report)
          .get();
  for (const HostId& host : std::exchange(report.lost_hosts, {})) {
    if (!membership_.get_hosts().contains(host)) {
      report.lost_hosts.insert(host);
      report.add_problem({ProblemKind::host_lost, host, {}, "its lease in etcd expired, and it had not drained"});
    }
  }
  co_return report;
}

Task<> HealthCollector::forget_host(HostId host) {
  collections_.clear();
  co_await start_collection({.forgotten_host = std::move(host)}).get();
}

Future<HealthReport> HealthCollector::start_collection(HealthRequest request) {
  std::ranges::copy(std::views::keys(membership_.get_hosts()), std::back_inserter(request.hosts));
  EventLoop& loop = rpc_.get_loop();
  return collections_.emplace_back(request.viewing_query, loop.now(), start_task(loop, collect_reports(request)))
      .report;
}

Task<HealthReport> HealthCollector::collect_reports(HealthRequest request) {
  if (request.hosts == std::vector{rpc_.get_local_host()}) {
    co_return report_local_host(request);
  }
  const auto group_size = static_cast<std::ptrdiff_t>((request.hosts.size() + fan_out - 1) / fan_out);
  std::vector<Future<HealthReport>> group_reports;
  for (auto begin = request.hosts.begin(); begin != request.hosts.end();) {
    const auto end = std::ranges::next(begin, group_size, request.hosts.end());
    group_reports.push_back(
        start_task(rpc_.get_loop(),
                   ask_group({{begin, end}, request.forgotten_host, request.viewing_query, request.known_kind_count})));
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

HealthReport HealthCollector::report_local_host(const HealthRequest& request) const {
  if (request.forgotten_host) {
    membership_.forget_lost_host(*request.forgotten_host);
  }
  HealthReport report = report_local_health_(request.viewing_query);
  std::erase_if(report.problems, [&](const Problem& problem) {
    return static_cast<std::size_t>(problem.kind) >= request.known_kind_count;
  });
  report.sort_and_truncate();
  report.lost_hosts = membership_.get_lost_hosts();
  return report;
}

}  // namespace playhead
