#include "film_owner/host_selector.hpp"

#include "coordination/ownership.hpp"
#include "coordination/protocol.hpp"
#include "core/future.hpp"

namespace playhead {
namespace {

constexpr std::size_t hosts_per_scope = 6;
/// A host that takes longer to state its load is no good choice.
constexpr Duration load_reply_timeout = 100ms;

}  // namespace

Task<std::optional<HostChoice>> HostSelector::select_host(RunLoad run, std::set<HostId> excluded) {
  std::optional<HostId> selected = find_least_loaded_host(loads_, run, excluded);
  while (scope_ != get_widest_scope() &&
         !(selected && is_host_sufficient(loads_.at(*selected), run, scope_ == Scope::local))) {
    co_await widen_scope();
    selected = find_least_loaded_host(loads_, run, excluded);
  }
  const std::optional<HostChoice> choice = selected ? HostChoice{*selected} : find_yielding_host(loads_, run, excluded);
  if (choice) {
    loads_.at(choice->host).add_run(run, true);
  }
  co_return choice;
}

Task<> HostSelector::load_pool() {
  while (scope_ != get_widest_scope()) {
    co_await widen_scope();
  }
}

Task<> HostSelector::widen_scope() {
  scope_ = static_cast<Scope>(static_cast<int>(scope_) + 1);
  std::vector hosts{host_.rpc.get_local_host()};
  if (scope_ != Scope::local) {
    const std::string key =
        scope_ == Scope::neighbours ? hosts.front().value : std::to_string(host_.loop.draw_uniform());
    hosts = rank_profile_hosts(host_.membership, profile_, key, hosts_per_scope);
  }
  if (scope_ == Scope::local && host_.membership.get_hosts().at(hosts.front()).profile != profile_) {
    co_return;
  }
  std::map<HostId, Future<HostLoad>> replies;
  for (const HostId& host : hosts) {
    if (!loads_.contains(host)) {
      replies.emplace(host, start_task(host_.loop, host_.rpc.call(host, get_load_method, {})));
    }
  }
  const TimePoint deadline = scope_ == Scope::local ? no_deadline : host_.loop.now() + load_reply_timeout;
  for (const auto& [host, reply] : replies) {
    try {
      const HostLoad load = co_await reply.get(deadline);
      loads_[host] = load;
    } catch (const Error&) {
      loads_[host] = HostLoad{.slot_count = 0};
    }
  }
}

}  // namespace playhead
