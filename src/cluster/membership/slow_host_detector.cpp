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
};

constexpr std::size_t cpu = 0;
constexpr std::size_t disk = 1;
constexpr std::size_t network = 2;
constexpr auto resources = std::to_array<Resource>({{"cpu", "it waits for a CPU for", 0.02},
                                                    {"disk", "a write with fsync and a read take", 0.25},
                                                    {"network", "a call to another host takes", 0.02}});
constexpr double outlier_ratio = 5;
constexpr Duration comparison_interval = 1s;
/// A host that lacks CPU time for its work gets to a reply only after seconds.
constexpr Duration comparison_timeout = 30s;
/// A later reply says nothing about the network, which may have been partitioned.
constexpr Duration max_network_latency = 3s;
constexpr std::size_t peer_count = 8;
/// With fewer peers in its own site, a host compares itself with those of any site.
constexpr std::size_t min_site_peer_count = 3;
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

bool SlowHostDetector::Comparison::is_outlier(std::size_t resource) const {
  return peer_s.at(resource) >= 0 &&
         local_s.at(resource) > std::max(resources.at(resource).min_latency_s, outlier_ratio * peer_s.at(resource));
}

SlowHostDetector::SlowHostDetector(EventLoop& loop, Rpc& rpc, HostDirectory& hosts, DiskProbe probe_disk,
                                   Announcer announce)
    : loop_(loop), rpc_(rpc), hosts_(hosts), probe_disk_(std::move(probe_disk)), announce_(std::move(announce)) {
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
  if (!slow_resource_) {
    return "";
  }
  const Resource& resource = resources.at(*slow_resource_);
  return fmt::format("{}: {} {:.0f} ms, against {:.0f} ms on other hosts; {}", resource.name, resource.measurement,
                     1000 * evidence_.local_s.at(*slow_resource_), 1000 * evidence_.peer_s.at(*slow_resource_),
                     hosts_.get_local_host().slow_resource.empty() ? "it keeps its work, because many hosts are slow"
                                                                   : "its work has moved to other hosts");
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
      loop_.spawn(compare_with_peer(peers[round % peers.size()]));
    } else {
      comparisons_.clear();
    }
    update_verdict();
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
  comparisons_.push_front({std::move(peer),
                           {cpu_latency_s, discount(disk_latency), measures_network ? discount(call_latency) : -1},
                           peer_s});
  comparisons_.resize(std::min(comparisons_.size(), window_size));
  update_verdict();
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

std::size_t SlowHostDetector::count_outliers(std::size_t resource) const {
  return std::ranges::count_if(comparisons_,
                               [resource](const Comparison& entry) { return entry.is_outlier(resource); });
}

void SlowHostDetector::update_verdict() {
  const TimePoint now = loop_.now();
  if (slow_resource_ && count_outliers(*slow_resource_) > max_healthy_outlier_count) {
    last_slow_time_ = now;
  } else {
    for (const std::size_t resource : {cpu, disk, network}) {
      if (count_outliers(resource) >= slow_outlier_count) {
        if (!slow_resource_) {
          const bool is_relapse = last_slow_time_ + 2 * max_hold_down_time > now;
          hold_down_time_ = is_relapse ? std::min(2 * hold_down_time_, max_hold_down_time) : min_hold_down_time;
        }
        slow_resource_ = resource;
        last_slow_time_ = now;
        log_warning("host_slow", {{"resource", resources.at(resource).name},
                                  {"latency_s", comparisons_.front().local_s.at(resource)}});
        break;
      }
    }
  }
  if (slow_resource_ && now >= last_slow_time_ + hold_down_time_) {
    slow_resource_.reset();
    log_info("host_no_longer_slow");
  }
  if (slow_resource_ && !comparisons_.empty() && comparisons_.front().is_outlier(*slow_resource_)) {
    evidence_ = comparisons_.front();
  }
  announce_verdict();
}

void SlowHostDetector::announce_verdict() {
  for (const std::size_t resource : {cpu, disk, network}) {
    get_gauge("playhead_host_slow", "1 while the resource is much slower on this host than on its peers.",
              {{"resource", resources.at(resource).name}})
        .Set(slow_resource_ == resource ? 1 : 0);
  }
  const HostInfo& local = hosts_.get_local_host();
  // Of hosts that have stepped aside at the same time, those with the higher ids return.
  const auto takes_precedence = [&local](const HostInfo& host) {
    return !host.slow_resource.empty() && (local.slow_resource.empty() || host.id < local.id);
  };
  const bool steps_aside =
      slow_resource_ && std::cmp_less(std::ranges::count_if(std::views::values(hosts_.get_hosts()), takes_precedence),
                                      std::max(hosts_.get_hosts().size() / hosts_per_slow_host, 1UL));
  if (std::string resource = steps_aside ? resources.at(*slow_resource_).name : ""; resource != local.slow_resource) {
    announce_(std::move(resource));
  }
}

}  // namespace playhead
