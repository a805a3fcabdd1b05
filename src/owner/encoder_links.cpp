#include "owner/encoder_links.hpp"

namespace playhead {
namespace {

constexpr Duration resend_delay = 100ms;

}  // namespace

void EncoderLinks::synchronize_hosts(std::map<HostId, std::vector<AssignedRun>> runs_by_host) {
  const TimePoint now = film_.host.loop.now();
  std::erase_if(links_, [&](const auto& entry) { return !film_.host.membership.is_reachable(entry.first); });
  for (const auto& [host, runs] : runs_by_host) {
    open_link(host);
  }
  for (auto& [host, link] : links_) {
    if (std::vector<AssignedRun>& runs = runs_by_host[host]; runs != link.sent_runs || now >= link.renew_at) {
      link.sent_runs = runs;
      link.sent_revision = ++version_.revision;
      link.renew_at = now + run_renewal_interval;
      film_.spawn_task(send_assignments(host, {film_.record->id, version_, std::move(runs)}));
    }
  }
}

void EncoderLinks::supersede_owner(const RunHandover& handover) {
  version_.epoch = std::max(version_.epoch, handover.epoch + 1);
  for (const RunLocation& location : handover.locations) {
    open_link(location.host);
  }
}

void EncoderLinks::open_link(const HostId& host) {
  if (!links_.contains(host)) {
    links_[host] = {.renew_at = film_.host.loop.now() + run_renewal_interval,
                    .monitor = film_.host.membership.monitor_host(host)};
  }
}

Task<> EncoderLinks::send_assignments(HostId host, RunAssignments assignments) {
  bool is_delivered = true;
  try {
    for (const RunId& run : co_await call_set_runs(host, assignments)) {
      on_declined_(host, run);
    }
  } catch (const Error&) {
    is_delivered = false;
  }
  const auto link = links_.find(host);
  if (link == links_.end() || link->second.sent_revision != assignments.version.revision) {
    co_return;
  }
  if (!is_delivered) {
    link->second.renew_at = film_.host.loop.now() + resend_delay;
  } else if (assignments.runs.empty()) {
    links_.erase(link);
  }
}

/// Returns the runs that the host has declined.
Task<std::vector<RunId>> EncoderLinks::call_set_runs(HostId host, RunAssignments assignments) {
  while (true) {
    try {
      const RpcMessage reply = co_await film_.host.call_host(
          host, set_runs_method, encode_run_assignments(assignments, film_.host.loop.now()));
      co_return reply.body.at("declined").get<std::vector<RunId>>();
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::not_owner || film_.stop.stop_requested()) {
        throw;
      }
      version_.epoch = std::max(version_.epoch, error.get_details().at("epoch").get<std::int64_t>() + 1);
      assignments.version.epoch = version_.epoch;
    }
  }
}

}  // namespace playhead
