#include "cluster/membership/host_roster.hpp"

#include <ranges>

#include "cluster/membership/change_follower.hpp"
#include "core/exponential_backoff.hpp"

namespace playhead {
namespace {

const std::string member_prefix = "members/";
const std::string retired_prefix = "retired/";
constexpr std::size_t page_size = 1000;
/// Each host reads the whole roster, so the reads of a larger fleet are spread over a time that grows with it.
constexpr std::int64_t small_fleet_size = 16;
constexpr Duration spread_per_host = 100ms;
/// The reconciliation repeats while a host is lost, because another host may retire it.
constexpr Duration maximum_repeat_interval = 1min;
constexpr RpcMethod<NoMessage, std::size_t> fleet_size_method{"cluster.get_fleet_size"};
constexpr std::size_t asked_host_count = 4;
constexpr Duration call_timeout = 1s;
constexpr auto retirements_name = "retired-hosts";
/// Long enough for every host to see that the registration is that of a draining host.
constexpr Duration restored_registration_lifetime = 9s;

/// Writes `entry` under the member key of `host`, even if it is a retirement, because the condition is on that key.
Etcd::Write make_conditional_write(const HostId& host, const RosterEntry& entry, std::int64_t expected_revision) {
  return {.key = member_prefix + host.value, .value = dump_json(entry), .expected_revision = expected_revision};
}

Task<bool> is_host_running(Rpc& rpc, HostId host) {
  try {
    co_await rpc.call(std::move(host), fleet_size_method, {}, {call_timeout});
    co_return true;
  } catch (const Error&) {
    co_return false;
  }
}

}  // namespace

Etcd::Write make_roster_write(const HostId& host, bool is_retired) {
  return {.key = (is_retired ? retired_prefix : member_prefix) + host.value,
          .value = dump_json(RosterEntry{is_retired, get_unix_time_s()}),
          .deleted_range = Etcd::KeyRange{(is_retired ? member_prefix : retired_prefix) + host.value}};
}

HostRoster::HostRoster(EventLoop& loop, Rpc& rpc, Etcd& etcd, HostDirectory& hosts, StateFiles files)
    : loop_(loop),
      rpc_(rpc),
      etcd_(etcd),
      hosts_(hosts),
      files_(std::move(files)),
      retirements_(files_.read_json(retirements_name).value_or(Json(Entries())).get<Entries>()) {
  rpc.register_method(fleet_size_method, [this](NoMessage, const RpcContext&) { return get_known_fleet_size(); });
  for (const auto& [host, entry] : retirements_) {
    hosts_.record_absent_host(host);
  }
  loop_.supervise("cluster.copy_fleet_size", [this] { return copy_fleet_size(); });
}

void HostRoster::replace_host(HostId previous_host, Duration timeout) {
  previous_host_ = std::move(previous_host);
  replacement_timeout_ = timeout;
}

void HostRoster::start() {
  start_time_ = loop_.now();
  loop_.supervise("cluster.reconcile_lost_hosts", [this] { return reconcile_on_demand(); });
}

void HostRoster::handle_registration(const HostInfo& host, std::int64_t revision) {
  if (!host.is_new) {
    hosts_.record_absent_host(host.id);
  }
  members_.erase(host.id);
  if (!host.is_draining && !hosts_.is_local(host.id)) {
    members_[host.id] = {false, get_unix_time_s(), revision};
  }
  if (host.is_draining || retirements_.contains(host.id) || is_reconciling_) {
    request_reconciliation();
  }
}

void HostRoster::request_reconciliation() {
  is_due_ = true;
  requested_.notify_all();
}

Task<> HostRoster::scrub_retirements() {
  const bool is_expected = are_retirements_saved_ && !retirements_.empty();
  if (co_await run_blocking(loop_, [&] { return is_expected && files_.needs_rewrite(retirements_name, true); })) {
    log_warning("hosts_file_damaged", {{"path", files_.get_path(retirements_name)}});
    are_retirements_saved_ = false;
    request_reconciliation();
  }
}

Task<> HostRoster::copy_fleet_size() {
  ExponentialBackoff backoff(500ms, 5s);
  for (co_await backoff.wait(loop_); !has_reconciled_; co_await backoff.wait(loop_)) {
    if (const std::size_t size = co_await fetch_fleet_size(); size > get_known_fleet_size() && !has_reconciled_) {
      hosts_.set_assumed_fleet_size(size);
    }
  }
}

Task<> HostRoster::reconcile_on_demand() {
  ExponentialBackoff repetitions(1s, maximum_repeat_interval);
  for (ExponentialBackoff backoff(500ms, 10s);;) {
    const std::int64_t excess_count = std::max<std::int64_t>(std::ssize(hosts_.get_hosts()) - small_fleet_size, 0);
    co_await loop_.sleep_for(from_seconds(to_seconds(spread_per_host * excess_count) * (1 + loop_.draw_uniform())));
    if (std::exchange(is_due_, false)) {
      repetitions.reset();
    }
    bool has_failed = false;
    is_reconciling_ = true;
    try {
      co_await reconcile_lost_hosts();
      backoff.reset();
    } catch (const std::runtime_error& error) {
      log_debug("roster_not_read", {{"reason", error.what()}});
      has_failed = true;
    }
    is_reconciling_ = false;
    if (has_failed) {
      co_await backoff.wait(loop_);
    } else if (!is_due_) {
      co_await requested_.wait(hosts_.get_lost_hosts().empty() ? no_deadline
                                                               : loop_.now() + repetitions.take_delay(loop_));
    }
  }
}

Task<> HostRoster::reconcile_lost_hosts() {
  if (previous_host_ && !hosts_.get_hosts().contains(*previous_host_)) {
    const HostId previous_host = *previous_host_;
    previous_host_.reset();
    if (!hosts_.get_lost_hosts().contains(previous_host) || loop_.now() < start_time_ + replacement_timeout_) {
      hosts_.forget_lost_host(previous_host);
    }
  }
  for (const HostId& host : std::set(forgotten_hosts_)) {
    if (!hosts_.get_hosts().contains(host) && (co_await etcd_.read_key(retired_prefix + host.value)).value.empty()) {
      co_await etcd_.write_key(make_roster_write(host, true));
    }
    forgotten_hosts_.erase(host);
  }
  Entries entries = co_await read_entries();
  record_absent_hosts(entries);
  co_await restore_retirements(entries);
  co_await restore_members(entries);
  std::optional<std::size_t> fleet_size;
  for (const auto& [host, entry] : entries) {
    const auto is_unknown = [&] {
      return !hosts_.get_hosts().contains(host) && !hosts_.get_lost_hosts().contains(host) &&
             !forgotten_hosts_.contains(host);
    };
    // The directory may lack a host that has only just registered.
    if (entry.is_retired || !is_unknown() || !(co_await etcd_.read_key(get_host_key(host))).value.empty()) {
      continue;
    }
    if (!fleet_size) {
      fleet_size = co_await fetch_fleet_size();
    }
    if (is_unknown()) {
      members_.try_emplace(host, entry);
      // If no host knows the size, only the new hosts count as replacements.
      const auto old_host_count = static_cast<std::size_t>(
          std::ranges::count(std::views::values(hosts_.get_hosts()), false, &HostInfo::is_new));
      hosts_.record_lost_host(host,
                              *fleet_size > 0 ? *fleet_size : old_host_count + hosts_.get_lost_hosts().size() + 1);
    }
  }
  for (const HostId& host : std::set(hosts_.get_lost_hosts())) {
    // If another reconciliation is due, the loss may be later than `entries`.
    if (!is_due_ && entries.contains(host) && entries.at(host).is_retired) {
      hosts_.forget_lost_host(host);
    }
  }
  has_reconciled_ = true;
  hosts_.set_assumed_fleet_size(0);
  co_await save_retirements(entries);
}

void HostRoster::record_absent_hosts(const Entries& entries) {
  for (const auto& [host, entry] : entries) {
    // After the first reconciliation, a member that the directory has never had is new, and may replace a lost host.
    if (entry.is_retired || !has_reconciled_) {
      hosts_.record_absent_host(host);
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

Task<HostRoster::Entries> HostRoster::read_entries() {
  Entries entries;
  for (const std::string* prefix : {&member_prefix, &retired_prefix}) {
    Etcd::KeyRange range = Etcd::KeyRange::from_prefix(*prefix);
    for (bool has_more = true; has_more;) {
      const Etcd::Page page = co_await etcd_.read_range(range, page_size);
      for (const EtcdEntry& stored : page.entries) {
        const RosterEntry entry = parse_etcd_value<RosterEntry>(stored).value_or(RosterEntry());
        entries[HostId(stored.get_name())] = {entry.is_retired || prefix == &retired_prefix, entry.time_s,
                                              stored.revision, entry.original_revision};
        range.begin = stored.key + '\0';
      }
      has_more = page.entries.size() == page_size;
    }
  }
  co_return entries;
}

Task<> HostRoster::restore_retirements(Entries& entries) {
  for (const auto& [host, retirement] : retirements_) {
    const bool has_entry = entries.contains(host);
    const RosterEntry entry = has_entry ? entries.at(host) : RosterEntry();
    if (entry.is_retired || !entry.precedes(retirement)) {
      continue;
    }
    const bool is_counted = hosts_.get_hosts().contains(host) || hosts_.get_lost_hosts().contains(host);
    if (!has_entry && is_counted && co_await has_returned(host, retirement)) {
      continue;
    }
    // The host may be starting again, so both writes are conditional. It writes its registration before its entry.
    const EtcdEntry registration = co_await etcd_.read_key(get_host_key(host));
    if (auto info = parse_etcd_value<HostInfo>(registration);
        info && registration.revision < (has_entry ? entry : retirement).revision) {
      info->is_draining = true;
      const Etcd::LeaseId lease = co_await etcd_.grant_lease(restored_registration_lifetime);
      co_await etcd_.write_key({registration.key, dump_json(*info), lease, registration.revision});
    }
    co_await write_entry(
        make_conditional_write(host, {true, retirement.time_s, 0, retirement.get_first_revision()}, entry.revision));
    entries[host] = retirement;
    log_info("retirement_written_back", {{"host", host}});
  }
}

Task<bool> HostRoster::has_returned(HostId host, RosterEntry retirement) {
  if (members_.contains(host) && retirement.precedes(members_.at(host))) {
    co_return true;
  }
  co_return co_await is_host_running(rpc_, host);
}

Task<> HostRoster::restore_members(Entries& entries) {
  for (const auto& [host, member] : Entries(members_)) {
    const auto has_later_retirement = [&](const Entries& known) {
      return known.contains(host) && known.at(host).is_retired && !known.at(host).precedes(member);
    };
    if (hosts_.get_hosts().contains(host) || !members_.contains(host)) {
      continue;
    }
    if (has_later_retirement(entries.contains(host) ? entries : retirements_)) {
      members_.erase(host);
    } else if (!entries.contains(host) || entries.at(host).is_retired) {
      Etcd::Write write = make_conditional_write(host, {false, member.time_s, 0, member.get_first_revision()}, 0);
      if (entries.contains(host)) {
        write.expected_revision = (co_await etcd_.read_key(write.key)).revision;
        write.deleted_range = Etcd::KeyRange{retired_prefix + host.value};
      }
      co_await write_entry(write);
      entries[host] = member;
      log_info("member_written_back", {{"host", host}});
    }
  }
}

Task<> HostRoster::write_entry(Etcd::Write write) {
  if (!co_await etcd_.write_key(write)) {
    throw Error(ErrorCode::conflict, fmt::format("the roster entry {} has changed since it was read", write.key));
  }
}

Task<> HostRoster::save_retirements(const Entries& entries) {
  for (const auto& [host, entry] : entries) {
    if (entry.is_retired && retirements_[host].time_s < entry.time_s) {
      retirements_[host] = entry;
      are_retirements_saved_ = false;
    } else if (!entry.is_retired && retirements_.erase(host) > 0) {
      are_retirements_saved_ = false;
    }
  }
  if (!are_retirements_saved_) {
    co_await run_blocking(loop_, [this] { files_.write_json(retirements_name, retirements_); });
    are_retirements_saved_ = true;
  }
}

}  // namespace playhead
