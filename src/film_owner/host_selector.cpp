#include "film_owner/host_selector.hpp"

#include "coordination/ownership.hpp"
#include "coordination/protocol.hpp"

namespace playhead {
namespace {

constexpr std::size_t hosts_per_scope = 6;
/// Of one film. It is more than the hosts of a scope admit at once.
constexpr std::size_t maximum_queued_run_count = 16;
/// A host that takes longer to state its load is chosen only if no nearer one has room.
constexpr Duration prompt_reply_time = 100ms;
/// Two passes that both wait this long end before a wait counts as starved.
constexpr Duration load_reply_timeout = 600ms;
/// If other work leaves a host less of its cores, a job is late there too.
constexpr double min_spare_host_core_fraction = 0.75;

}  // namespace

Task<std::optional<HostChoice>> HostSelector::select_host(QueuedRun run, std::set<HostId> excluded, bool may_throttle,
                                                          std::int64_t split_count) {
  std::optional<HostChoice> choice;
  while (true) {
    const std::map<HostId, HostLoad> pool = reserve_for_earlier_runs(loads_, run);
    const std::optional<HostId> selected = find_least_loaded_host(pool, run.load, excluded);
    if (!selected && scope_ == get_widest_scope() && has_pending_load(excluded)) {
      co_await wait_for_load();
      continue;
    }
    if (scope_ == get_widest_scope() ||
        (selected && is_host_sufficient(pool.at(*selected), run.load, scope_ == Scope::local))) {
      if (selected) {
        choice = {*selected};
      } else if (split_count > 1) {
        choice = find_split_hosts(pool, run.load, split_count, excluded);
      }
      if (!choice && may_throttle) {
        choice = find_yielding_host(pool, run.load, excluded);
      }
      break;
    }
    co_await widen_scope();
  }
  if (choice) {
    run.load.core_count /= static_cast<double>(choice->part_hosts.size() + 1);
    loads_.at(choice->host).add_run(run.load, true);
    for (const HostId& host : choice->part_hosts) {
      loads_.at(host).add_run(run.load, true);
    }
  }
  co_return choice;
}

std::optional<HostChoice> HostSelector::select_trial_host(const RunLoad& run, const std::set<HostId>& excluded) const {
  std::optional<HostChoice> choice;
  for (const auto& [host, load] : loads_) {
    if (load.slot_count > 0 && !excluded.contains(host) &&
        (!choice || load.is_less_loaded_than(loads_.at(choice->host), run))) {
      choice = {host};
    }
  }
  return choice;
}

std::optional<HostChoice> HostSelector::select_spare_host(const RunLoad& run, std::set<HostId> excluded) const {
  for (const auto& [host, load] : loads_) {
    if (!load.has_spare_cores(run) || !load.queue.empty() ||
        load.get_available_core_count() < min_spare_host_core_fraction * load.core_count) {
      excluded.insert(host);
    }
  }
  return select_trial_host(run, excluded);
}

bool HostSelector::can_admit(const RunLoad& run) const {
  const std::map<HostId, HostLoad> pool = reserve_for_earlier_runs(loads_, {film_, run});
  return find_least_loaded_host(pool, run, {}) || find_yielding_host(pool, run, {});
}

void HostSelector::queue_runs(std::vector<QueuedRun> runs) const {
  runs.resize(std::min(runs.size(), maximum_queued_run_count));
  const std::vector<HostId> neighbours = list_hosts(std::min(Scope::neighbours, get_widest_scope()));
  std::set hosts(neighbours.begin(), neighbours.end());
  if (const HostId& local_host = host_.rpc.get_local_host();
      host_.membership.get_hosts().at(local_host).profile == profile_) {
    hosts.insert(local_host);
  }
  for (const HostId& host : hosts) {
    // A failure costs only the order of admission.
    start_task(host_.loop, host_.rpc.call(host, queue_runs_method, {film_, runs}));
  }
}

std::vector<HostId> HostSelector::list_hosts(Scope scope) const {
  const HostId& local_host = host_.rpc.get_local_host();
  if (scope == Scope::local) {
    return {local_host};
  }
  if (scope == Scope::sample) {
    return rank_profile_hosts(host_.membership, profile_, std::to_string(host_.loop.draw_uniform()), hosts_per_scope);
  }
  const std::string& site = host_.membership.get_local_host().site;
  std::vector<HostId> neighbours = host_.membership.rank_eligible_hosts(
      local_host.value, hosts_per_scope,
      [&](const HostInfo& host) { return host.site == site && host.profile == profile_ && !host.is_impaired(); });
  // A small site needs the encoders of the others.
  return neighbours.size() == hosts_per_scope
             ? std::move(neighbours)
             : rank_profile_hosts(host_.membership, profile_, local_host.value, hosts_per_scope);
}

Task<> HostSelector::load_pool() {
  while (scope_ != get_widest_scope()) {
    co_await widen_scope();
  }
}

Task<> HostSelector::widen_scope() {
  scope_ = static_cast<Scope>(static_cast<int>(scope_) + 1);
  const std::vector<HostId> hosts = list_hosts(scope_);
  if (scope_ == Scope::local && host_.membership.get_hosts().at(hosts.front()).profile != profile_) {
    co_return;
  }
  std::set<HostId> asked_hosts;
  for (const HostId& host : hosts) {
    if (!loads_.contains(host) && replies_->pending_hosts.insert(host).second) {
      asked_hosts.insert(host);
      host_.loop.spawn(fetch_load(host_.rpc, host_.membership, host, replies_));
    }
  }
  const TimePoint deadline = scope_ == Scope::local ? no_deadline : host_.loop.now() + prompt_reply_time;
  const auto is_pending = [this](const HostId& host) { return replies_->pending_hosts.contains(host); };
  while (std::ranges::any_of(asked_hosts, is_pending) && co_await replies_->changed.wait(deadline)) {
  }
}

Task<> HostSelector::fetch_load(Rpc& rpc, Membership& membership, HostId host, std::shared_ptr<Replies> replies) {
  HostLoad load{.slot_count = 0};
  try {
    load = co_await rpc.call(host, get_load_method, {}, {load_reply_timeout});
  } catch (const Error& error) {
    membership.report_call_error(host, error);
  }
  replies->loads[host] = std::move(load);
  replies->pending_hosts.erase(host);
  replies->changed.notify_all();
}

}  // namespace playhead
