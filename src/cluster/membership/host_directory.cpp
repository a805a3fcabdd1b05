#include "cluster/membership/host_directory.hpp"

#include <ranges>

#include "core/error.hpp"
#include "core/hash.hpp"
#include "core/log.hpp"
#include "core/metrics.hpp"

namespace playhead {
namespace {

/// A call that takes longer than this has its host pinged once, which detects a dead host as soon in any fleet.
constexpr Duration slow_call_threshold = 1s;
/// After this much more, the host is pinged until the call ends. With less, the hosts that wait for a hot segment
/// overload its replicas with pings (journal/segment-homes.md).
constexpr Duration monitoring_delay_per_host = 1ms;

constexpr Duration confirmation_timeout = 2s;

/// Every host logs every loss, so of a burst only the first are warnings.
constexpr std::int64_t max_loss_warning_count = 16;
constexpr Duration loss_burst_gap = 10s;

std::uint64_t compute_id_checksum(const HostInfo* host) { return compute_checksum(host->id.value); }

}  // namespace

HostDirectory::HostDirectory(EventLoop& loop, Rpc& rpc, const HostInfo& local_host, Duration site_repair_delay)
    : loop_(loop),
      rpc_(rpc),
      hosts_{{local_host.id, local_host}},
      changed_hosts_{local_host.id},
      incarnations_{{local_host.id, 0}},
      outages_(site_repair_delay),
      hosts_by_checksum_{&local_host_},
      detector_(
          loop, rpc, [this](const HostId& host) { return hosts_.contains(host); },
          [this] { return incarnations_.at(rpc_.get_local_host()) != 0; },
          [this] { return rank_registered_hosts(rpc_.get_local_host().value, FailureDetector::witness_count); },
          [this] { callbacks_.notify(); }) {
  rpc.register_method(get_host_info_method, [this](NoMessage, const RpcContext& call) {
    return hosts_.contains(call.caller) ? std::optional(local_host_) : std::nullopt;
  });
  summary_.add_host(local_host);
  publish_version();
}

bool HostDirectory::is_usable(const HostInfo& host) const {
  // A host that the others do not rank must not rank itself, or its films would have two owners. It takes no film,
  // so a host whose outdated list still has it must not rank it either.
  return !is_held(host.id) && !is_suspected(host.id) && !detector_.is_unregistered(host.id);
}

std::vector<HostId> HostDirectory::rank_hosts(std::string_view key, std::size_t count) const {
  return rank_eligible_hosts(key, count, [](const HostInfo&) { return true; });
}

std::vector<HostId> HostDirectory::rank_eligible_hosts(std::string_view key, std::size_t count,
                                                       const HostPredicate& is_eligible) const {
  for (const HostPlacement* hosts : {&active_hosts_, &draining_hosts_}) {
    std::vector<HostId> ranking =
        hosts->rank_hosts(key, count, [&](const HostInfo& host) { return is_eligible(host) && is_usable(host); });
    if (!ranking.empty() || !hosts->rank_hosts(key, 1, std::bind_front(&HostDirectory::is_usable, this)).empty()) {
      return ranking;
    }
  }
  return is_eligible(get_local_host()) ? std::vector{rpc_.get_local_host()} : std::vector<HostId>();
}

std::vector<HostId> HostDirectory::rank_registered_hosts(std::string_view key, std::size_t count) const {
  std::vector<HostId> ranking =
      active_hosts_.rank_hosts(key, count, [this](const HostInfo& host) { return !is_held(host.id); });
  return ranking.empty() ? draining_hosts_.rank_hosts(key, count) : std::move(ranking);
}

std::vector<HostId> HostDirectory::sample_peers(std::size_t count) const {
  const auto is_peer = [this](const HostInfo& host) {
    return !is_local(host.id) && !is_held(host.id) && !is_suspected(host.id);
  };
  std::vector<HostId> peers = active_hosts_.rank_hosts(local_host_.id.value, count, is_peer);
  std::ranges::move(draining_hosts_.rank_hosts(local_host_.id.value, count, is_peer), std::back_inserter(peers));
  return peers;
}

std::vector<HostId> HostDirectory::sort_by_proximity(std::vector<HostId> hosts) const {
  std::multimap<std::tuple<bool, bool, bool, bool>, HostId> hosts_by_distance;
  for (HostId& host : hosts) {
    const HostInfo* info = is_reachable(host) ? &hosts_.at(host) : nullptr;
    const std::tuple distance(info == nullptr, info != nullptr && !info->slow_resource.empty(), !is_local(host),
                              info != nullptr && info->site != get_local_host().site);
    hosts_by_distance.emplace(distance, std::move(host));
  }
  std::ranges::move(std::views::values(hosts_by_distance), hosts.begin());
  return hosts;
}

void HostDirectory::update_hosts(const std::vector<Registration>& registrations,
                                 const std::set<HostId>& removed_hosts) {
  std::vector<HostId> restarted_hosts;
  for (const auto& [info, incarnation] : registrations) {
    if (is_local(info.id)) {
      incarnations_[info.id] = incarnation;
    } else {
      store_host(info);
      record_return(info.id);
      if (std::exchange(incarnations_[info.id], incarnation) != incarnation && is_suspected(info.id)) {
        restarted_hosts.push_back(info.id);
      }
    }
  }
  std::size_t retired_count = 0;
  for (const HostId& host : removed_hosts) {
    if (!is_local(host)) {
      retired_count += hosts_.contains(host) && hosts_.at(host).is_retiring ? 1 : 0;
      remove_host(host);
    }
  }
  if (!registrations.empty() || !removed_hosts.empty()) {
    log_info("hosts_changed", {{"host_count", hosts_.size()},
                               {"registered_count", registrations.size()},
                               {"removed_count", removed_hosts.size()}});
    if (!removed_hosts.empty()) {
      record_peak_fleet_size(fleet_size_);
    }
    update_fleet_size(retired_count);
    publish_version();
  }
  // The suspicion concerned an earlier process. The probe that follows judges the new one.
  for (const HostId& host : restarted_hosts) {
    detector_.set_suspected(host, false);
    report_failure(host);
  }
}

void HostDirectory::store_host(const HostInfo& host) {
  const auto [entry, is_new] = hosts_.try_emplace(host.id, host);
  HostInfo& stored = entry->second;
  if (is_new) {
    hosts_by_checksum_.insert(
        std::ranges::lower_bound(hosts_by_checksum_, compute_id_checksum(&stored), {}, compute_id_checksum), &stored);
  } else if (stored != host) {
    summary_.remove_host(std::exchange(stored, host));
  } else {
    return;
  }
  summary_.add_host(host);
  changed_hosts_.insert(host.id);
}

void HostDirectory::erase_host(const HostId& host) {
  if (const auto entry = hosts_.extract(host)) {
    std::erase(hosts_by_checksum_, &entry.mapped());
    summary_.remove_host(entry.mapped());
    changed_hosts_.insert(host);
  }
}

void HostDirectory::remove_host(const HostId& host) {
  if (hosts_.contains(host) && !hosts_.at(host).is_retiring) {
    // A host that is known only from the snapshot on disk may have retired while this one was down.
    const bool is_lost = incarnations_.at(host) != 0;
    const bool has_drained = hosts_.at(host).is_draining;
    if (!has_drained) {
      outages_.hold_host({.info = hosts_.at(host),
                          .release_time = loop_.now() + SiteOutages::classification_delay,
                          .is_lost = is_lost});
    }
    if (is_lost) {
      add_lost_host(host, has_drained);
    }
    if (is_lost && !has_drained) {
      loss_callbacks_.notify(host);
    }
  }
  absent_hosts_.insert(host);
  erase_host(host);
  incarnations_.erase(host);
}

void HostDirectory::add_lost_host(const HostId& host, bool has_drained) {
  lost_hosts_.insert(host);
  if (has_drained) {
    stopped_hosts_.insert(host);
    log_debug("host_stopped", {{"host", host}});
    return;
  }
  recent_loss_count_ =
      std::exchange(last_loss_time_, loop_.now()) + loss_burst_gap < loop_.now() ? 1 : recent_loss_count_ + 1;
  if (recent_loss_count_ <= max_loss_warning_count) {
    log_warning("host_lost", {{"host", host}});
  } else {
    log_debug("host_lost", {{"host", host}});
  }
}

void HostDirectory::record_return(const HostId& host) {
  stopped_hosts_.erase(host);
  const bool was_absent = absent_hosts_.erase(host) > 0;
  if (lost_hosts_.erase(host) == 0 && was_absent) {
    ++fleet_size_;
  }
}

void HostDirectory::record_absent_host(const HostId& host) {
  if (!hosts_.contains(host)) {
    absent_hosts_.insert(host);
  }
}

void HostDirectory::forget_lost_host(const HostId& host) {
  lost_hosts_.erase(host);
  stopped_hosts_.erase(host);
  last_forget_time_ = loop_.now();
  update_fleet_size(0);
  if (get_held_hosts().contains(host)) {
    outages_.forget_host(host);
    changed_hosts_.insert(host);
    publish_version();
  }
  publish_lost_host_count();
  loss_callbacks_.notify(host);
}

void HostDirectory::record_lost_host(const HostId& host, std::size_t known_size, bool has_drained) {
  add_lost_host(host, has_drained);
  fleet_size_ = std::max({fleet_size_, known_size, get_peak_fleet_size()});
  update_fleet_size(0);
  publish_lost_host_count();
  host_callbacks_.notify({host});
  !has_drained&& outages_.confirm_loss(host, loop_.now()) ? publish_version() : callbacks_.notify();
}

void HostDirectory::set_assumed_fleet_size(std::optional<std::size_t> size) {
  const std::size_t previous_size = get_fleet_size();
  const bool was_known = std::exchange(assumed_fleet_size_, size).has_value();
  if (get_fleet_size() != previous_size || is_fleet_size_known() != was_known) {
    callbacks_.notify();
  }
}

void HostDirectory::update_fleet_size(std::size_t retired_count) {
  fleet_size_ =
      std::clamp(fleet_size_ - std::min(retired_count, fleet_size_), hosts_.size(), hosts_.size() + lost_hosts_.size());
}

std::size_t HostDirectory::get_peak_fleet_size() const {
  const auto peak =
      std::ranges::find_if(peak_expiry_times_, [this](const auto& entry) { return entry.second > loop_.now(); });
  return peak == peak_expiry_times_.end() ? 0 : peak->first;
}

std::size_t HostDirectory::get_largest_fleet_size_since(TimePoint time) const {
  const TimePoint expiry_time = std::max(time, last_forget_time_) + peak_lifetime;
  const auto peak =
      std::ranges::find_if(peak_expiry_times_, [&](const auto& entry) { return entry.second > expiry_time; });
  return peak == peak_expiry_times_.end() ? 0 : peak->first;
}

void HostDirectory::record_peak_fleet_size(std::size_t size, Duration lifetime) {
  const TimePoint expiry_time = loop_.now() + lifetime;
  std::erase_if(peak_expiry_times_,
                [&](const auto& entry) { return entry.second <= (entry.first <= size ? expiry_time : loop_.now()); });
  peak_expiry_times_.emplace(size, expiry_time);
}

std::map<std::size_t, Duration> HostDirectory::list_peak_fleet_sizes() const {
  std::map<std::size_t, Duration> lifetimes;
  for (const auto& [size, expiry_time] : peak_expiry_times_) {
    if (size > fleet_size_ && expiry_time > loop_.now()) {
      lifetimes[size] = expiry_time - loop_.now();
    }
  }
  return lifetimes;
}

void HostDirectory::update_local_host(const std::function<void(HostInfo&)>& modify) {
  HostInfo host = local_host_;
  modify(host);
  store_host(host);
  publish_version();
}

void HostDirectory::mark_draining() {
  update_local_host([](HostInfo& host) { host.is_draining = true; });
}

void HostDirectory::mark_retiring() {
  update_local_host([](HostInfo& host) { host.is_draining = host.is_retiring = true; });
}

Task<bool> HostDirectory::confirm_staying(HostId host) {
  if (!is_staying(host)) {
    co_return false;
  }
  const auto info = (co_await try_call(host, get_host_info_method, {}, {confirmation_timeout})).value_or(std::nullopt);
  co_return info && !info->is_draining;
}

void HostDirectory::set_unhealthy(bool is_unhealthy) {
  update_local_host([is_unhealthy](HostInfo& host) { host.is_sick = is_unhealthy; });
}

void HostDirectory::set_slow_resource(std::string resource, bool is_mild) {
  update_local_host([&](HostInfo& host) {
    host.is_slowness_mild = is_mild && !resource.empty();
    host.slow_resource = std::move(resource);
  });
}

void HostDirectory::hold_hosts(const std::vector<SiteOutages::HeldHost>& hosts) {
  for (const SiteOutages::HeldHost& host : hosts) {
    outages_.hold_host(host);
    changed_hosts_.insert(host.info.id);
  }
  publish_version();
}

std::vector<HostId> HostDirectory::rank_storage_hosts(std::string_view key, std::size_t count) const {
  std::vector<HostId> ranking =
      active_hosts_.rank_storage_hosts(key, count, [this](const HostInfo& host) { return !is_held(host.id); });
  return ranking.empty() ? draining_hosts_.rank_storage_hosts(key, count) : std::move(ranking);
}

std::vector<HostId> HostDirectory::rank_reachable_storage_hosts(std::string_view key, std::size_t count) const {
  std::vector<HostId> ranking =
      active_hosts_.rank_storage_hosts(key, count, std::bind_front(&HostDirectory::is_usable, this));
  return ranking.empty() ? rank_hosts(key, count) : std::move(ranking);
}

std::vector<HostId> HostDirectory::rank_possible_holders(std::string_view key, std::size_t count) const {
  std::vector<HostId> ranking =
      active_hosts_.rank_storage_hosts(key, count, [this](const HostInfo& host) { return !is_held(host.id); });
  std::ranges::move(draining_hosts_.rank_storage_hosts(key, count), std::back_inserter(ranking));
  return ranking;
}

std::size_t HostDirectory::count_held_copies(std::string_view key, std::size_t copy_count) const {
  return get_held_hosts().empty()
             ? 0
             : std::ranges::count_if(rank_with_held_hosts(key, copy_count),
                                     [this](const HostId& host) { return get_held_hosts().contains(host); });
}

bool HostDirectory::is_likely_owner(const FilmId& film) const {
  const auto is_registered = [this](const HostInfo& host) { return !is_held(host.id); };
  return !active_hosts_.is_outranked(film.value, rpc_.get_local_host(), likely_owner_count, is_registered) &&
         std::ranges::count(rank_registered_hosts(film.value, likely_owner_count), rpc_.get_local_host()) > 0;
}

bool HostDirectory::may_be_owner(const FilmId& film) const {
  // A healthy host with this host's profile is a candidate for every film for which this one is.
  return !active_hosts_.is_outranked(
      get_summary().get_owner_key(film), rpc_.get_local_host(), 1, [this](const HostInfo& host) {
        return host.profile == get_local_host().profile && !host.is_severely_impaired() && is_usable(host);
      });
}

std::vector<HostId> HostDirectory::find_replica_hosts(const SegmentShard& shard) const {
  const std::string key = shard.get_rendezvous_key();
  std::vector<HostId> replicas =
      active_hosts_.rank_storage_hosts(key, replica_count, [](const HostInfo& host) { return !host.is_sick; });
  const std::size_t held_count =
      std::erase_if(replicas, [this](const HostId& host) { return get_held_hosts().contains(host); });
  std::erase_if(replicas, std::bind_front(&HostDirectory::is_held, this));
  const std::size_t expected_count = replicas.empty() ? replica_count : replica_count - held_count;
  if (replicas.size() < expected_count) {
    for (const HostId& host : rank_storage_hosts(key, replica_count)) {
      if (replicas.size() < expected_count && std::ranges::count(replicas, host) == 0) {
        replicas.push_back(host);
      }
    }
  }
  return replicas;
}

std::optional<HostId> HostDirectory::find_substitute_replica(const SegmentShard& shard) const {
  if (get_held_hosts().empty()) {
    return std::nullopt;
  }
  const std::vector<HostId> replicas = find_replica_hosts(shard);
  std::vector<HostId> hosts = rank_storage_hosts(shard.get_rendezvous_key(), replica_count);
  std::erase(hosts, replicas.front());
  return replicas.size() == replica_count || hosts.empty() ? std::nullopt : std::optional(hosts.front());
}

std::vector<HostId> HostDirectory::find_remote_replica_hosts(const SegmentShard& shard) const {
  std::vector<HostId> replicas = find_replica_hosts(shard);
  std::erase(replicas, rpc_.get_local_host());
  return replicas;
}

bool HostDirectory::is_replica_host(const SegmentShard& shard) const {
  return std::ranges::count(find_replica_hosts(shard), rpc_.get_local_host()) > 0;
}

std::optional<HostId> HostDirectory::find_site_gateway(const SegmentShard& shard) const {
  if (!are_labels_applied() ||
      std::ranges::none_of(find_replica_hosts(shard), std::bind_front(&HostDirectory::is_in_other_site, this))) {
    return std::nullopt;
  }
  const std::vector<HostId> gateways = active_hosts_.rank_storage_hosts(
      shard.get_rendezvous_key(), 1, [this, &site = get_local_host().site](const HostInfo& host) {
        return host.site == site && !host.is_impaired() && is_usable(host);
      });
  return gateways.empty() ? std::nullopt : std::optional(gateways.front());
}

bool HostDirectory::is_in_other_site(const HostId& host) const {
  const auto found = hosts_.find(host);
  return found != hosts_.end() && found->second.site != get_local_host().site;
}

Subscription HostDirectory::monitor_slow_call(const HostId& host, const std::stop_source& stop) {
  struct Monitoring {
    Subscription timer;
    Subscription on_suspicion;
    Subscription pings;
  };
  const auto monitoring = std::make_shared<Monitoring>();
  monitoring->timer = loop_.schedule(loop_.now() + slow_call_threshold, [this, host, stop, state = monitoring.get()] {
    report_failure(host);
    state->on_suspicion = stop_when_unreachable(host, stop);
    state->timer = loop_.schedule(loop_.now() + monitoring_delay_per_host * std::ssize(hosts_),
                                  [this, host, state] { state->pings = monitor_host(host); });
  });
  return Subscription([monitoring] {});
}

void HostDirectory::update_placements(const std::set<HostId>& changed_hosts) {
  HostPlacement::Changes active_changes;
  HostPlacement::Changes draining_changes;
  for (const HostId& id : changed_hosts) {
    const HostInfo* const host = hosts_.contains(id) ? &hosts_.at(id) : outages_.find_ranked_host(id);
    const bool is_draining = host != nullptr && host->is_draining;
    active_changes[id] = is_draining ? nullptr : host;
    draining_changes[id] = is_draining ? host : nullptr;
  }
  active_hosts_.update_hosts(active_changes);
  draining_hosts_.update_hosts(draining_changes);
}

void HostDirectory::publish_version() {
  std::set<HostId> changed_hosts = std::exchange(changed_hosts_, {});
  for (const HostId& host : changed_hosts) {
    if (hosts_.contains(host)) {
      outages_.release_host(host);
    }
  }
  std::ranges::move(outages_.update_sites(summary_, loop_.now()), std::inserter(changed_hosts, changed_hosts.end()));
  release_timer_ = get_held_hosts().empty()
                       ? Subscription()
                       : loop_.schedule(outages_.get_next_release_time(), [this] { publish_version(); });
  update_placements(changed_hosts);
  ++version_;
  get_gauge("playhead_cluster_hosts", "Registered hosts in this host's view.").Set(static_cast<double>(hosts_.size()));
  publish_lost_host_count();
  host_callbacks_.notify(changed_hosts);
  callbacks_.notify();
}

void HostDirectory::publish_lost_host_count() const {
  get_gauge("playhead_cluster_lost_hosts", "Hosts that left the fleet without being retired, and have not returned.")
      .Set(static_cast<double>(lost_hosts_.size()));
}

}  // namespace playhead
