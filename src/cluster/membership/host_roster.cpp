#include "cluster/membership/host_roster.hpp"

#include <ranges>

#include "core/exponential_backoff.hpp"

namespace playhead {
namespace {

constexpr RpcMethod<NoMessage, std::size_t> fleet_size_method{"cluster.get_fleet_size"};
constexpr std::size_t asked_host_count = 4;
constexpr Duration call_timeout = 1s;

Register<HostState> parse_entry(std::string_view value) { return Json::parse(value).get<Register<HostState>>(); }

}  // namespace

HostRoster::HostRoster(const ReplicationContext& context)
    : loop_(context.loop),
      etcd_(*context.etcd),
      hosts_(context.hosts),
      map_(context, roster_map_name, roster_topic, *this, "") {
  context.rpc.register_method(fleet_size_method,
                              [this](NoMessage, const RpcContext&) { return get_known_fleet_size(); });
  for (const std::string& key : map_.list_keys()) {
    entries_[HostId(key)] = parse_entry(*map_.find_value(key));
    if (find_state(HostId(key)) == HostState::retired) {
      hosts_.record_absent_host(HostId(key));
    }
  }
  loop_.supervise("cluster.copy_fleet_size", [this] { return copy_fleet_size(); });
}

std::optional<HostState> HostRoster::find_state(const HostId& host) const {
  const auto found = entries_.find(host);
  return found == entries_.end() ? std::nullopt : std::optional(found->second.value);
}

void HostRoster::clear_entries() {
  for (const HostId& host : std::views::keys(entries_)) {
    map_.erase_key(host.value);
  }
  entries_.clear();
  map_.reset_cursor();
}

void HostRoster::replace_host(HostId previous_host, Duration timeout) {
  previous_host_ = std::move(previous_host);
  replacement_timeout_ = timeout;
}

void HostRoster::start() {
  start_time_ = loop_.now();
  request_full_reconciliation();
  loop_.supervise("cluster.reconcile_lost_hosts", [this] { return reconcile_on_demand(); });
}

std::optional<std::string> HostRoster::join_values(const std::string& /*key*/,
                                                   const std::optional<std::string>& current,
                                                   std::string_view received) {
  Register<HostState> entry = parse_entry(received);
  if (current) {
    entry.join(parse_entry(*current));
  }
  return dump_json(entry);
}

void HostRoster::handle_change(const std::string& key) {
  const HostId host(key);
  const HostState state = (entries_[host] = parse_entry(*map_.find_value(key))).value;
  if (state != HostState::member) {
    map_.get_copy().save_item_soon(key);
  }
  if (state != HostState::member || !hosts_.get_hosts().contains(host)) {
    request_reconciliation(host);
  }
}

void HostRoster::handle_registration(const HostInfo& host) {
  if (!host.is_new) {
    hosts_.record_absent_host(host.id);
  }
  // The previous release keeps its roster in other keys.
  if (host.fleet_version < current_fleet_version && !hosts_.is_local(host.id)) {
    record_state(host.id, host.is_draining ? HostState::retired : HostState::member);
  }
}

void HostRoster::handle_loss(const HostId& host) {
  if (!hosts_.get_lost_hosts().contains(host)) {
    record_state(host, HostState::retired);
  } else if (find_state(host) != HostState::retired) {
    record_state(host, HostState::lost);
  }
  request_reconciliation(host);
}

void HostRoster::record_state(const HostId& host, HostState state) {
  if (find_state(host) != state) {
    const Timestamp seen_at = entries_.contains(host) ? entries_.at(host).written_at : 0;
    map_.merge_value(host.value, dump_json(Register<HostState>{seen_at + 1, state}));
  }
}

HostState HostRoster::get_local_state() const {
  if (!hosts_.get_local_host().is_draining) {
    return HostState::member;
  }
  return is_retired_ ? HostState::retired : HostState::stopped;
}

Task<std::optional<ReplicatedMap::Change>> HostRoster::plan_local_state() {
  HybridClock clock;
  if (const auto known = entries_.find(hosts_.get_local_host().id); known != entries_.end()) {
    // Others may have recorded a loss and a retirement that follow this entry.
    clock.observe(known->second.written_at + 2);
  }
  co_return ReplicatedMap::Change{dump_json(Register<HostState>{clock.make_timestamp(), get_local_state()})};
}

Task<> HostRoster::write_local_state() {
  co_await map_.modify_value(hosts_.get_local_host().id.value, std::bind_front(&HostRoster::plan_local_state, this));
}

void HostRoster::request_reconciliation(const HostId& host) {
  unchecked_hosts_.insert(host);
  is_due_ = true;
  requested_.notify_all();
}

void HostRoster::request_full_reconciliation() {
  std::ranges::for_each(std::views::keys(entries_), std::bind_front(&HostRoster::request_reconciliation, this));
}

Task<> HostRoster::copy_fleet_size() {
  ExponentialBackoff backoff(500ms, 5s);
  for (co_await backoff.wait(loop_); !has_reconciled_; co_await backoff.wait(loop_)) {
    if (const std::size_t size = co_await fetch_fleet_size(); size > get_known_fleet_size() && !has_reconciled_) {
      hosts_.set_assumed_fleet_size(size);
    }
  }
}

Task<std::size_t> HostRoster::fetch_fleet_size() {
  std::size_t size = get_known_fleet_size();
  for (const HostId& host : hosts_.rank_hosts(hosts_.get_local_host().id.value, asked_host_count)) {
    size = std::max(size, (co_await hosts_.try_call(host, fleet_size_method, {}, {call_timeout})).value_or(0));
  }
  co_return size;
}

Task<> HostRoster::reconcile_on_demand() {
  for (ExponentialBackoff backoff(500ms, 10s);;) {
    while (!std::exchange(is_due_, false)) {
      co_await requested_.wait();
    }
    // The registrations and the roster come through different relays, and this lets the slower one catch up. Hosts
    // that change meanwhile wait for the next round, or each of them would cost etcd a read from every host.
    const std::set<HostId> hosts = unchecked_hosts_;
    co_await loop_.sleep_for(2 * get_batch_interval(hosts_));
    try {
      co_await reconcile_lost_hosts(hosts);
      backoff.reset();
      continue;
    } catch (const Error& error) {
      log_debug("roster_not_read", {{"reason", error.what()}});
    }
    is_due_ = true;
    co_await backoff.wait(loop_);
  }
}

bool HostRoster::is_absent(const HostId& host) const {
  return find_state(host).value_or(HostState::retired) != HostState::retired && !hosts_.get_hosts().contains(host) &&
         !hosts_.get_lost_hosts().contains(host);
}

Task<> HostRoster::reconcile_lost_hosts(std::set<HostId> hosts) {
  if (previous_host_ && !hosts_.get_hosts().contains(*previous_host_)) {
    const HostId previous_host = *std::exchange(previous_host_, std::nullopt);
    if (!hosts_.get_lost_hosts().contains(previous_host) || loop_.now() < start_time_ + replacement_timeout_) {
      hosts_.forget_lost_host(previous_host);
    }
  }
  for (const HostId& host : hosts) {
    const std::optional<HostState> state = find_state(host);
    // After the first reconciliation, a member that the directory has never had is new, and may replace a lost host.
    if (state == HostState::retired || (state && !has_reconciled_)) {
      hosts_.record_absent_host(host);
    }
    if (state == HostState::retired && hosts_.get_lost_hosts().contains(host)) {
      hosts_.forget_lost_host(host);
    }
    if (!is_absent(host)) {
      unchecked_hosts_.erase(host);
    }
  }
  std::optional<std::size_t> fleet_size;
  for (const HostId& host : hosts) {
    if (is_absent(host)) {
      co_await check_absent_host(host, fleet_size);
    }
  }
  has_reconciled_ = true;
  hosts_.set_assumed_fleet_size(0);
  if (find_state(hosts_.get_local_host().id).value_or(get_local_state()) != get_local_state()) {
    co_await write_local_state();
  }
}

Task<> HostRoster::check_absent_host(HostId host, std::optional<std::size_t>& fleet_size) {
  if (find_state(host) == HostState::member) {
    if (!(co_await etcd_.read_key(get_host_key(host))).value.empty()) {
      co_return;
    }
    co_await map_.refresh_value(host.value);
  }
  if (!fleet_size) {
    fleet_size = co_await fetch_fleet_size();
  }
  if (is_absent(host)) {
    const bool has_drained = find_state(host) == HostState::stopped;
    if (!has_drained) {
      record_state(host, HostState::lost);
    }
    // If no host knows the size, only the new hosts count as replacements.
    const auto count_old_hosts = [this] {
      return std::ranges::count(std::views::values(hosts_.get_hosts()), false, &HostInfo::is_new);
    };
    hosts_.record_lost_host(
        host, *fleet_size > 0 ? *fleet_size : count_old_hosts() + hosts_.get_lost_hosts().size() + 1, has_drained);
  }
}

}  // namespace playhead
