#include "owner/host_selector.hpp"

#include "owner/coordination_protocol.hpp"
#include "owner/ownership.hpp"

namespace playhead {
namespace {

constexpr std::size_t hosts_per_scope = 6;
/// A host that takes longer to state its load is no good choice.
constexpr Duration load_reply_timeout = 100ms;

}  // namespace

Task<std::optional<HostId>> HostSelector::select_host(RunLoad run, std::set<HostId> excluded) {
  const auto is_sufficient = [&](const HostLoad& load) {
    return scope_ == Scope::local ? load.has_spare_cores(run) : load.has_free_slot() && load.has_headroom(run);
  };
  const Scope widest_scope = host_.options.pool_encoders ? Scope::sample : Scope::local;
  std::optional<HostId> selected = find_least_loaded(run, excluded);
  while (scope_ != widest_scope && !(selected && is_sufficient(loads_.at(*selected)))) {
    co_await widen_scope();
    selected = find_least_loaded(run, excluded);
  }
  if (selected) {
    loads_.at(*selected).add_run(run, true);
  }
  co_return selected;
}

std::optional<HostId> HostSelector::find_least_loaded(const RunLoad& run, const std::set<HostId>& excluded) const {
  if (!can_pool_admit(loads_, run)) {
    return std::nullopt;
  }
  std::optional<HostId> selected;
  for (const auto& [host, load] : loads_) {
    if (!excluded.contains(host) && load.can_admit(run) &&
        (!selected || load.is_less_loaded_than(loads_.at(*selected), run))) {
      selected = host;
    }
  }
  return selected;
}

Task<> HostSelector::widen_scope() {
  scope_ = static_cast<Scope>(static_cast<int>(scope_) + 1);
  std::vector hosts{host_.rpc.get_local_host()};
  if (scope_ != Scope::local) {
    const std::string key = scope_ == Scope::neighbours ? hosts.front().value : std::to_string(host_.random());
    hosts = rank_profile_hosts(host_.membership, profile_, key, hosts_per_scope);
  }
  std::map<HostId, Future<RpcMessage>> replies;
  for (const HostId& host : hosts) {
    if (!loads_.contains(host)) {
      replies.emplace(host, start_task(host_.loop, host_.call_host(host, get_load_method, Json::object())));
    }
  }
  const TimePoint deadline = scope_ == Scope::local ? no_deadline : host_.loop.now() + load_reply_timeout;
  for (const auto& [host, reply] : replies) {
    try {
      const RpcMessage message = co_await reply.get(deadline);
      loads_[host] = message.body.get<HostLoad>();
    } catch (const Error&) {
      loads_[host] = HostLoad{.slot_count = 0};
    }
  }
}

}  // namespace playhead
