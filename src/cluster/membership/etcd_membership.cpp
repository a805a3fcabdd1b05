#include "cluster/membership/etcd_membership.hpp"

#include <ranges>

#include "core/exponential_backoff.hpp"
#include "core/failure_policy.hpp"
#include "core/log.hpp"

namespace playhead {
namespace {

constexpr RpcMethod<NoMessage, std::vector<HostInfo>> list_hosts_method{"cluster.list_hosts"};
constexpr Duration list_timeout = 2s;
constexpr std::size_t max_former_host_count = 16;
constexpr Duration former_host_lifetime = 24h;
constexpr Duration initial_retry_delay = 500ms;
constexpr Duration maximum_retry_delay = 2s;
constexpr Duration departure_check_interval = 1s;
/// With the delay of the relays, it suffices for the first live host to see its deletion and register again.
constexpr Duration min_departure_grace_period = 1s;
/// A member of etcd that returns with its site revokes leases for up to 7 s, its request timeout. This leaves their
/// hosts time to register again.
constexpr Duration revocation_period = 20s;
/// A large fleet changes often and has a large snapshot, so it is saved less often.
constexpr Duration save_interval_per_host = 10ms;
constexpr Duration peak_save_interval = 1h;
constexpr Duration maximum_save_retry_delay = 5s;

/// The remaining times count the host's running time, like the other lifetimes in the snapshot.
Json encode_held_hosts(const std::map<HostId, SiteOutages::HeldHost>& hosts, TimePoint now) {
  Json entries = Json::array();
  for (const SiteOutages::HeldHost& host : std::views::values(hosts)) {
    entries.push_back({{"info", host.info},
                       {"remaining_s", host.release_time - now},
                       {"is_in_outage", host.is_in_outage},
                       {"is_lost", host.is_lost}});
  }
  return entries;
}

std::vector<SiteOutages::HeldHost> decode_held_hosts(const Json& entries, TimePoint now) {
  std::vector<SiteOutages::HeldHost> hosts;
  for (const Json& entry : entries) {
    hosts.push_back({entry.at("info"), now + entry.at("remaining_s").get<Duration>(), entry.at("is_in_outage"),
                     entry.at("is_lost")});
  }
  return hosts;
}

}  // namespace

EtcdMembership::EtcdMembership(EventLoop& loop, Rpc& rpc, Etcd& etcd, HostDirectory& hosts, StateFiles files,
                               Duration time_to_live, bool has_stored_films)
    : loop_(loop),
      etcd_(etcd),
      hosts_(hosts),
      files_(std::move(files)),
      time_to_live_(time_to_live),
      registration_(loop, etcd, hosts, time_to_live, [this] { return roster_.write_local_state(); }),
      roster_({loop, rpc, hosts, &etcd, files_}),
      relay_(loop, rpc, etcd, host_topic),
      follower_(loop, rpc, hosts, host_topic, std::bind_front(&EtcdMembership::apply_batch, this)) {
  rpc.register_method(list_hosts_method, [this](NoMessage, const RpcContext&) {
    const auto infos = std::views::values(hosts_.get_hosts());
    return std::vector(infos.begin(), infos.end());
  });
  std::ranges::copy(std::views::keys(hosts.get_hosts()), std::inserter(unsaved_hosts_, unsaved_hosts_.end()));
  if (const auto snapshot = files_.read_json(hosts_snapshot_name)) {
    has_snapshot_file_ = true;
    epoch_ = snapshot->at("epoch");
    const HostId previous_id = snapshot->value("local_host", hosts_.get_local_host().id);
    std::vector<HostDirectory::Registration> registrations;
    for (const Json& host : snapshot->at("hosts")) {
      if (host.at("id").get<HostId>() != previous_id) {
        registrations.emplace_back(host);
      }
    }
    if (previous_id != hosts_.get_local_host().id) {
      roster_.replace_host(previous_id, 3 * time_to_live);
      hosts_.mark_new();
    }
    hosts_.update_hosts(registrations, {});
    hosts_.hold_hosts(decode_held_hosts(snapshot->value("held_hosts", Json::array()), loop.now()));
    for (const HostId& host : snapshot->value("former_hosts", std::vector<HostId>())) {
      record_former_host(host);
    }
    const std::size_t fleet_size = snapshot->value("peak_fleet_size", 0UL);
    hosts_.set_assumed_fleet_size(snapshot->value("is_fleet_size_known", true) ? std::optional(fleet_size)
                                                                               : std::nullopt);
    hosts_.record_peak_fleet_size(fleet_size);
    for (const auto& [size, lifetime] : snapshot->value("earlier_fleet_sizes", std::map<std::size_t, Duration>())) {
      hosts_.record_peak_fleet_size(size, lifetime);
    }
  } else {
    // An operator who moves a host to another fleet deletes the file.
    if (!files_.has_file(hosts_snapshot_name)) {
      roster_.clear_entries();
    }
    hosts_.set_assumed_fleet_size(std::nullopt);
    if (!has_stored_films) {
      hosts_.mark_new();
    }
  }
}

void EtcdMembership::forget_fleet_size() {
  hosts_.set_assumed_fleet_size(std::nullopt);
  request_save();
}

Task<> EtcdMembership::follow_hosts() {
  // Without the list of relays, each host of a cold start would read all registrations from etcd.
  ExponentialBackoff backoff(initial_retry_delay, maximum_retry_delay);
  while (!registration_.is_connected() || !co_await discover_relays()) {
    is_starting_ = false;
    co_await backoff.wait(loop_);
  }
  co_await roster_.get_map().follow_etcd();
  co_await follower_.start({});
  is_starting_ = false;
  roster_.start();
}

Task<bool> EtcdMembership::copy_hosts_from(HostId peer) {
  if (has_applied_batch_) {
    co_return false;
  }
  const auto infos = co_await hosts_.try_call(std::move(peer), list_hosts_method, {}, {list_timeout});
  // Only the first batch from etcd would remove those of them that have left.
  if (!infos || has_applied_batch_) {
    co_return false;
  }
  std::vector<HostDirectory::Registration> registrations;
  for (const HostInfo& info : *infos) {
    if (!hosts_.get_hosts().contains(info.id)) {
      registrations.emplace_back(info);
    }
  }
  update_directory(registrations, false);
  co_return !registrations.empty();
}

Task<> EtcdMembership::scrub_files() {
  const bool is_expected = has_snapshot_file_;
  if (co_await run_blocking(loop_, [&] { return is_expected && files_.needs_rewrite(hosts_snapshot_name, true); })) {
    log_warning("hosts_file_damaged", {{"path", files_.get_path(hosts_snapshot_name)}});
    request_save();
  }
  co_await roster_.get_map().get_copy().scrub_shards();
}

Task<bool> EtcdMembership::discover_relays() {
  try {
    const Etcd::Page page = co_await etcd_.read_range(host_topic.get_range(), relay_count);
    hosts_.update_hosts(read_entries(page.entries), {});
    co_return true;
  } catch (const Error&) {
    co_return false;
  }
}

void EtcdMembership::apply_batch(const ChangeBatch& batch) {
  has_applied_batch_ = true;
  const auto registrations = read_entries(batch.entries);
  if (batch.is_reset) {
    const auto known_hosts = std::views::keys(hosts_.get_hosts());
    std::set<HostId> unlisted_hosts(known_hosts.begin(), known_hosts.end());
    for (const HostDirectory::Registration& registration : registrations) {
      unlisted_hosts.erase(registration.info.id);
    }
    std::ranges::for_each(unlisted_hosts, std::bind_front(&EtcdMembership::record_departure, this));
    roster_.request_full_reconciliation();
  }
  if (departed_hosts_.contains(hosts_.get_local_host().id)) {
    cancel_departure(hosts_.get_local_host().id);
    loop_.spawn(registration_.write_state());
  }
  const bool is_same_epoch = std::exchange(epoch_, batch.cursor.epoch) == batch.cursor.epoch;
  if (batch.is_reset || !batch.entries.empty()) {
    // The snapshot on disk may be of any age, so at the start etcd's list replaces it.
    update_directory(registrations, is_same_epoch && (is_starting_ || registration_.is_stable()));
  }
}

std::vector<HostDirectory::Registration> EtcdMembership::read_entries(const std::vector<EtcdEntry>& entries) {
  std::vector<HostDirectory::Registration> registrations;
  for (const EtcdEntry& entry : entries) {
    const HostId host(entry.get_name());
    if (const auto info = parse_etcd_value<HostInfo>(entry)) {
      registrations.emplace_back(*info, entry.revision);
      roster_.handle_registration(*info);
      cancel_departure(host);
      if (hosts_.get_silent_sites().contains(info->site)) {
        revocation_end_time_ = loop_.now() + revocation_period;
      }
    } else if (hosts_.get_hosts().contains(host)) {
      record_departure(host);
    }
  }
  return registrations;
}

void EtcdMembership::record_departure(const HostId& host) {
  departed_hosts_.try_emplace(host, loop_.now() + min_departure_grace_period + 2 * get_batch_interval(hosts_));
}

void EtcdMembership::cancel_departure(const HostId& host) {
  if (const auto departure = departed_hosts_.extract(host); departure && loop_.now() < departure.mapped()) {
    revocation_end_time_ = loop_.now() + revocation_period;
  }
}

void EtcdMembership::update_directory(const std::vector<HostDirectory::Registration>& registrations,
                                      bool is_absence_certain) {
  std::set<HostId> removed_hosts;
  // A host that has returned with its site has not seen that site silent.
  revocation_end_time_ = std::max(revocation_end_time_, registration_.get_lease_loss_time() + revocation_period);
  TimePoint next_check_time = loop_.now() + departure_check_interval;
  for (const auto& [host, grace_end_time] : std::exchange(departed_hosts_, {})) {
    HostInfo info = hosts_.get_hosts().at(host);
    // The roster does not know yet of a host that has returned without etcd, whose incarnation is negative.
    const HostState state =
        hosts_.get_incarnation(host) < 0 ? HostState::member : roster_.find_state(host).value_or(HostState::member);
    // A host that leaves before the end of its retirement may have the only copy of something, so it is lost.
    info.is_retiring = state == HostState::retired;
    // The roster may lag behind a restart, so `stopped` counts only once the host's absence is certain.
    info.is_draining = info.is_draining || info.is_retiring || (state == HostState::stopped && is_absence_certain);
    if (info != hosts_.get_hosts().at(host)) {
      // Its retirement was incomplete, or its registration has come from a snapshot of etcd or of this disk,
      // or from release 0.4.0.
      hosts_.update_hosts({{info, hosts_.get_incarnation(host)}}, {});
    }
    // The upper bound keeps a host that loses its lease repeatedly from retaining dead ones.
    const TimePoint hold_end_time = std::min(revocation_end_time_, grace_end_time + time_to_live_);
    const bool is_lost =
        state == HostState::lost || (is_absence_certain && (is_starting_ || loop_.now() >= grace_end_time));
    if (info.is_draining || (is_lost && (is_starting_ || loop_.now() >= hold_end_time))) {
      removed_hosts.insert(host);
    } else {
      departed_hosts_.emplace(host, grace_end_time);
      next_check_time = grace_end_time > loop_.now() ? std::min(next_check_time, grace_end_time) : next_check_time;
    }
  }
  hosts_.update_hosts(registrations, removed_hosts);
  std::erase_if(former_hosts_, [this](const HostId& host) { return hosts_.get_hosts().contains(host); });
  std::ranges::for_each(removed_hosts, std::bind_front(&EtcdMembership::record_former_host, this));
  std::ranges::for_each(removed_hosts, std::bind_front(&HostRoster::request_reconciliation, &roster_));
  if (!departed_hosts_.empty()) {
    departure_timer_ = loop_.schedule(next_check_time, [this] { update_directory({}, registration_.is_stable()); });
  }
  if (!registrations.empty() || !removed_hosts.empty()) {
    request_save();
  }
}

void EtcdMembership::record_former_host(const HostId& host) {
  if (hosts_.get_hosts().contains(host)) {
    return;
  }
  former_hosts_.push_back(host);
  former_hosts_timer_ = loop_.schedule(loop_.now() + former_host_lifetime, [this] {
    former_hosts_.clear();
    request_save();
  });
  if (former_hosts_.size() > max_former_host_count) {
    former_hosts_.erase(former_hosts_.begin());
  }
}

void EtcdMembership::request_save() {
  if (!std::exchange(is_saving_, true)) {
    loop_.supervise("cluster.save_hosts", [this] { return save_snapshot(); });
  }
}

void EtcdMembership::save_changed_fleet_size() {
  if (has_applied_batch_ && roster_.get_known_fleet_size() != saved_fleet_size_) {
    request_save();
  }
}

Task<> EtcdMembership::save_snapshot() {
  ExponentialBackoff backoff(initial_retry_delay, maximum_save_retry_delay);
  for (std::int64_t saved_version = 0;
       saved_version != hosts_.get_version() || saved_fleet_size_ != roster_.get_known_fleet_size();) {
    const std::size_t known_size = roster_.get_known_fleet_size();
    const std::int64_t version = hosts_.get_version();
    Duration delay = save_interval_per_host * std::ssize(hosts_.get_hosts());
    const std::map<std::size_t, Duration> earlier_sizes = hosts_.list_peak_fleet_sizes();
    // Their lifetimes count the host's running time, which no wrong clock shortens.
    if (!earlier_sizes.empty() || !hosts_.get_held_hosts().empty()) {
      peak_save_timer_ = loop_.schedule(loop_.now() + peak_save_interval, [this] { request_save(); });
    }
    std::map<HostId, std::optional<HostInfo>> changes;
    for (const HostId& host : std::exchange(unsaved_hosts_, {})) {
      changes[host] = hosts_.get_hosts().contains(host) ? std::optional(hosts_.get_hosts().at(host)) : std::nullopt;
    }
    const Json other_members = {{"epoch", epoch_},
                                {"local_host", hosts_.get_local_host().id},
                                {"former_hosts", former_hosts_},
                                {"held_hosts", encode_held_hosts(hosts_.get_held_hosts(), loop_.now())},
                                {"peak_fleet_size", hosts_.get_fleet_size()},
                                {"is_fleet_size_known", known_size > 0},
                                {"earlier_fleet_sizes", earlier_sizes}};
    try {
      co_await run_blocking(loop_, [&] { write_snapshot(changes, other_members); });
      has_snapshot_file_ = true;
      saved_version = version;
      saved_fleet_size_ = known_size;
    } catch (const std::exception& exception) {
      report_failure("hosts_snapshot_failed", exception);
      delay += backoff.take_delay(loop_);
    }
    co_await loop_.sleep_for(delay);
  }
  is_saving_ = false;
}

void EtcdMembership::write_snapshot(const std::map<HostId, std::optional<HostInfo>>& changes,
                                    const Json& other_members) {
  for (const auto& [id, host] : changes) {
    if (host) {
      encoded_hosts_[id] = SharedText(dump_json(*host));
    } else {
      encoded_hosts_.erase(id);
    }
  }
  const auto hosts = std::views::values(encoded_hosts_);
  std::string text = dump_json(other_members);
  text.pop_back();
  text += R"(,"hosts":[)";
  // The list always has this host.
  text.reserve(text.size() + 2 * hosts.front().size() * hosts.size());
  for (const SharedText& host : hosts) {
    text.append(host.get()).push_back(',');
  }
  text.back() = ']';
  text.push_back('}');
  files_.write_file(hosts_snapshot_name, Bytes(std::move(text)));
}

}  // namespace playhead
