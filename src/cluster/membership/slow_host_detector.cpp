#include "cluster/membership/slow_host_detector.hpp"

#include <ranges>

#include <fcntl.h>

#include "core/cpu_time.hpp"
#include "core/file.hpp"
#include "core/metrics.hpp"

namespace playhead {
namespace {

struct Resource {
  const char* name;
  const char* measurement;
  /// A lower latency harms no viewer, whatever that of the peers.
  double min_latency_s;
  /// A lower latency costs a film's viewers less than a change of its owner and of its encoders.
  double severe_latency_s;
};

constexpr std::size_t cpu = 0;
constexpr std::size_t disk = 1;
constexpr std::size_t network = 2;
constexpr auto resources = std::to_array<Resource>({{"cpu", "it waits for a CPU for", 0.02, 0.25},
                                                    {"disk", "a write with fsync and a read take", 0.25, 1},
                                                    {"network", "a call to another host takes", 0.02, 0.15}});
constexpr double outlier_ratio = 5;
/// A host that runs for 5 ms of each 100 has timers no later than one whose hypervisor takes half of its time.
constexpr double severe_core_fraction = 0.1;
constexpr Duration cpu_probe_duration = 20ms;
constexpr Duration comparison_interval = 1s;
/// A host that lacks CPU time for its work gets to a reply only after seconds.
constexpr Duration comparison_timeout = 30s;
/// A later reply says nothing about the network, which may have been partitioned.
constexpr Duration max_network_latency = 3s;
constexpr std::size_t peer_count = 8;
/// With fewer peers in its own site, a host compares itself with those of any site.
constexpr std::size_t min_site_peer_count = 2;
constexpr std::size_t window_size = 8;
constexpr std::size_t slow_outlier_count = 6;
constexpr std::size_t max_healthy_outlier_count = 2;
constexpr std::size_t reported_comparison_count = 3;
/// A dozen packets, of which a lossy link rarely delivers all at once.
constexpr std::size_t probe_bytes = 16384;
constexpr Duration disk_probe_interval = 3s;
constexpr Duration mean_timer_interval = 100ms;
constexpr Duration min_hold_down_time = 15s;
constexpr Duration max_hold_down_time = 16min;
constexpr std::size_t hosts_per_slow_host = 5;

}  // namespace

SlowHostDetector::DiskProbe make_disk_probe(EventLoop& loop, Disk& disk, const std::filesystem::path& data_directory) {
  return [&loop, &disk, path = data_directory / "latency-probe"] {
    return run_blocking(loop, [&disk, path] {
      disk.write_file(path, {"\n"});
      disk.sync(path);
      // The page is clean now, so this evicts it, and the read reaches the disk.
      std::ignore = ::posix_fadvise(open_file(path, O_RDONLY).get(), 0, 0, POSIX_FADV_DONTNEED);
      disk.read_file(path);
      disk.remove(path);
    });
  };
}

SlowHostDetector::CpuProbe make_cpu_probe(EventLoop& loop) {
  return [&loop] {
    return run_blocking(loop, [] {
      const auto start_time = std::chrono::steady_clock::now();
      const Duration end_cpu_time = get_cpu_time(CLOCK_THREAD_CPUTIME_ID) + cpu_probe_duration;
      while (get_cpu_time(CLOCK_THREAD_CPUTIME_ID) < end_cpu_time) {
      }
      return to_seconds(cpu_probe_duration) / to_seconds(std::chrono::steady_clock::now() - start_time);
    });
  };
}

bool SlowHostDetector::Comparison::is_severe_outlier(std::size_t resource) const {
  return is_outlier(resource) && (local_s.at(resource) > resources.at(resource).severe_latency_s ||
                                  (resource == cpu && core_fraction < severe_core_fraction));
}

bool SlowHostDetector::Comparison::is_outlier(std::size_t resource) const {
  return peer_s.at(resource) >= 0 &&
         local_s.at(resource) > std::max(resources.at(resource).min_latency_s, outlier_ratio * peer_s.at(resource));
}

SlowHostDetector::SlowHostDetector(EventLoop& loop, Rpc& rpc, HostDirectory& hosts, DiskProbe probe_disk,
                                   CpuProbe probe_cpu, Announcer announce)
    : loop_(loop),
      rpc_(rpc),
      hosts_(hosts),
      probe_disk_(std::move(probe_disk)),
      probe_cpu_(std::move(probe_cpu)),
      announce_(std::move(announce)) {
  rpc.register_method(compare_method, [this](NoMessage, const RpcContext& call) {
    return WithPayload<Latencies>{get_recent_latencies(call.caller), Bytes(std::string(probe_bytes, 0))};
  });
}

void SlowHostDetector::start() {
  announce_verdict();
  loop_.supervise("cluster.measure_scheduling_delay", [this] { return measure_scheduling_delay(); });
  loop_.supervise("cluster.compare_latencies", [this] { return compare_periodically(); });
}

std::string SlowHostDetector::describe_slowness() const {
  const std::optional<std::size_t> index = find_slow_resource();
  if (!index) {
    return "";
  }
  const HostInfo& local = hosts_.get_local_host();
  const char* const announced_effect = local.is_slowness_mild ? "it keeps its films and runs, and gets no new work"
                                                              : "its work has moved to other hosts";
  return fmt::format("{}: {} {:.0f} ms, against {:.0f} ms on other hosts; {}", resources.at(*index).name,
                     resources.at(*index).measurement, 1000 * evidence_.local_s.at(*index),
                     1000 * evidence_.peer_s.at(*index),
                     local.slow_resource.empty() ? "it keeps its work, because many hosts are slow" : announced_effect);
}

Task<> SlowHostDetector::measure_scheduling_delay() {
  while (true) {
    // A fixed interval could fall into step with the period of a CPU quota.
    const Duration interval = from_seconds(to_seconds(mean_timer_interval) * (0.5 + loop_.draw_uniform()));
    const TimePoint due_time = loop_.now() + interval;
    const Duration previous_cpu_time = get_cpu_time(CLOCK_THREAD_CPUTIME_ID);
    co_await loop_.sleep_for(interval);
    // A loop that is late because it has been computing has a busy host, not a slow one.
    const Duration cpu_time = get_cpu_time(CLOCK_THREAD_CPUTIME_ID) - previous_cpu_time;
    const TimePoint now = loop_.now();
    timer_delays_.push_front({now, now - due_time, std::max(now - due_time - cpu_time, Duration())});
    while (timer_delays_.back().time + comparison_interval + comparison_timeout < now) {
      timer_delays_.pop_back();
    }
  }
}

Task<> SlowHostDetector::measure_disk() {
  disk_probe_start_time_ = loop_.now();
  try {
    co_await probe_disk_();
    disk_latency_ = loop_.now() - *disk_probe_start_time_;
  } catch (const std::runtime_error&) {
    // A disk that fails is not slow. The store reports it.
    disk_latency_ = {};
  }
  disk_probe_start_time_.reset();
  next_disk_probe_time_ =
      loop_.now() + (to_seconds(disk_latency_) > resources[disk].min_latency_s ? Duration() : disk_probe_interval);
}

Task<> SlowHostDetector::measure_core_fraction() {
  const ScopeExit on_exit([this] { is_probing_cpu_ = false; });
  core_fraction_ = co_await probe_cpu_();
}

std::vector<HostId> SlowHostDetector::list_peers() const {
  const HostInfo& local = hosts_.get_local_host();
  const auto rank_peers = [&](bool needs_same_site) {
    return hosts_.rank_eligible_hosts(local.id.value, peer_count, [&](const HostInfo& host) {
      return host.id != local.id && !host.is_impaired() && (!needs_same_site || host.site == local.site);
    });
  };
  std::vector<HostId> peers = rank_peers(true);
  return peers.size() >= min_site_peer_count ? std::move(peers) : rank_peers(false);
}

Task<> SlowHostDetector::compare_periodically() {
  for (std::size_t round = 0;; ++round) {
    if (const std::vector<HostId> peers = list_peers(); !peers.empty()) {
      if (!disk_probe_start_time_ && loop_.now() >= next_disk_probe_time_) {
        loop_.spawn(measure_disk());
      }
      if (count_outliers(slowness_, cpu) == 0) {
        core_fraction_ = 1;
      } else if (!std::exchange(is_probing_cpu_, true)) {
        loop_.spawn(measure_core_fraction());
      }
      loop_.spawn(compare_with_peer(peers[round % peers.size()]));
    } else {
      comparisons_.clear();
    }
    update_verdicts();
    co_await loop_.sleep_for(comparison_interval);
  }
}

SlowHostDetector::DelaySummary SlowHostDetector::summarize_delays(TimePoint since) const {
  DelaySummary summary;
  double count = 0;
  for (auto delay = timer_delays_.begin(); delay != timer_delays_.end() && (count == 0 || delay->time >= since);
       ++delay) {
    ++count;
    summary.mean_s += (to_seconds(delay->total) - summary.mean_s) / count;
    summary.mean_off_cpu_s += (to_seconds(delay->off_cpu) - summary.mean_off_cpu_s) / count;
    summary.max = std::max(summary.max, delay->total);
  }
  return summary;
}

Task<> SlowHostDetector::compare_with_peer(HostId peer) {
  const TimePoint start_time = loop_.now();
  const double cpu_latency_s = summarize_delays(start_time - comparison_interval).mean_off_cpu_s;
  const Duration disk_latency = std::max(disk_latency_, start_time - disk_probe_start_time_.value_or(start_time));
  Latencies peer_s{};
  try {
    peer_s = (co_await rpc_.call(peer, compare_method, {}, {comparison_timeout})).body;
  } catch (const Error& error) {
    // Silence is the failure detector's concern, and may be either host's fault.
    hosts_.report_call_error(peer, error);
    co_return;
  }
  const Duration call_latency = loop_.now() - start_time;
  // A loop that is late, for whatever reason, also notices late that the disk or a peer has answered.
  const DelaySummary delays = summarize_delays(start_time - comparison_interval);
  const auto discount = [&](Duration latency) { return to_seconds(std::max(latency - 2 * delays.max, Duration())); };
  const bool measures_network = call_latency <= max_network_latency && delays.mean_s <= resources[cpu].min_latency_s;
  // The peer may have measured its network within its own site, and the distance to it is no slowness.
  if (hosts_.is_in_other_site(peer) && peer_s[network] >= 0) {
    Duration& round_trip = site_round_trips_.try_emplace(hosts_.get_hosts().at(peer).site, call_latency).first->second;
    round_trip = std::min(round_trip, call_latency);
    peer_s[network] = std::max(peer_s[network], to_seconds(round_trip));
  }
  comparisons_.push_front({std::move(peer),
                           {cpu_latency_s, discount(disk_latency), measures_network ? discount(call_latency) : -1},
                           peer_s,
                           core_fraction_});
  comparisons_.resize(std::min(comparisons_.size(), window_size));
  update_verdicts();
}

SlowHostDetector::Latencies SlowHostDetector::get_recent_latencies(const HostId& caller) const {
  // In a general overload, this host's comparisons are as late as the caller's. A delay from its own work counts
  // too, because a busy host could not take the caller's viewers.
  Latencies latencies_s{summarize_delays(loop_.now() - comparison_interval).mean_s, -1, -1};
  for (const Comparison& comparison : comparisons_ | std::views::take(reported_comparison_count)) {
    for (const std::size_t resource : {cpu, disk, network}) {
      if (resource != network || comparison.peer != caller) {
        latencies_s.at(resource) = std::max(latencies_s.at(resource), comparison.local_s.at(resource));
      }
    }
  }
  return latencies_s;
}

std::size_t SlowHostDetector::count_outliers(const Verdict& verdict, std::size_t resource) const {
  return std::ranges::count_if(comparisons_,
                               [&](const Comparison& entry) { return (entry.*verdict.is_evidence)(resource); });
}

bool SlowHostDetector::update_verdict(Verdict& verdict) {
  const TimePoint now = loop_.now();
  if (verdict.resource && count_outliers(verdict, *verdict.resource) > max_healthy_outlier_count) {
    verdict.last_slow_time = now;
    return false;
  }
  for (const std::size_t resource : {cpu, disk, network}) {
    if (count_outliers(verdict, resource) >= slow_outlier_count) {
      if (!verdict.resource) {
        const bool is_relapse = verdict.last_slow_time + 2 * max_hold_down_time > now;
        verdict.hold_down_time =
            is_relapse ? std::min(2 * verdict.hold_down_time, max_hold_down_time) : min_hold_down_time;
      }
      verdict.resource = resource;
      verdict.last_slow_time = now;
      return true;
    }
  }
  return now >= verdict.last_slow_time + verdict.hold_down_time &&
         std::exchange(verdict.resource, std::nullopt).has_value();
}

void SlowHostDetector::update_verdicts() {
  const bool has_slowness_changed = update_verdict(slowness_);
  const bool has_severity_changed = update_verdict(severe_slowness_);
  const std::optional<std::size_t> resource = find_slow_resource();
  if (resource && !comparisons_.empty() && comparisons_.front().is_outlier(*resource)) {
    evidence_ = comparisons_.front();
  }
  if ((has_slowness_changed || has_severity_changed) && resource) {
    log_warning("host_slow", {{"resource", resources.at(*resource).name},
                              {"latency_s", evidence_.local_s.at(*resource)},
                              {"is_severe", severe_slowness_.resource.has_value()}});
  } else if (has_slowness_changed || has_severity_changed) {
    log_info("host_no_longer_slow");
  }
  announce_verdict();
}

void SlowHostDetector::announce_verdict() {
  const std::optional<std::size_t> slow_resource = find_slow_resource();
  for (const std::size_t resource : {cpu, disk, network}) {
    get_gauge("playhead_host_slow", "1 while the resource is much slower on this host than on its peers.",
              {{"resource", resources.at(resource).name}})
        .Set(slow_resource == resource ? 1 : 0);
  }
  const HostInfo& local = hosts_.get_local_host();
  // An earlier release ranks no slow host as an owner, so a film would have two.
  const bool is_mild =
      !severe_slowness_.resource && !hosts_.get_summary().has_version_below(torrent_owner_fleet_version);
  // Mildly slow hosts return first. Of equals that have stepped aside at the same time, those with the higher ids do.
  const auto takes_precedence = [&](const HostInfo& host) {
    return !host.slow_resource.empty() && host.id != local.id &&
           (host.is_slowness_mild == is_mild ? local.slow_resource.empty() || host.id < local.id : is_mild);
  };
  const bool steps_aside =
      slow_resource && std::cmp_less(std::ranges::count_if(std::views::values(hosts_.get_hosts()), takes_precedence),
                                     std::max(hosts_.get_hosts().size() / hosts_per_slow_host, 1UL));
  if (std::string resource = steps_aside ? resources.at(*slow_resource).name : "";
      resource != local.slow_resource || (steps_aside && is_mild != local.is_slowness_mild)) {
    announce_(std::move(resource), is_mild);
  }
}

}  // namespace playhead
