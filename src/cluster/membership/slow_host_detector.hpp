#pragma once

#include <array>
#include <deque>

#include "cluster/membership/host_directory.hpp"
#include "store/disk.hpp"

namespace playhead {

/// Decides whether this host's CPU, disk or network is much slower than that of other hosts (journal/slow-hosts.md).
///
/// Once a second it compares its latencies with those that one of a few peers has at the same moment, so a load that
/// slows all hosts makes none an outlier. The host is slow once it is the outlier in most of the recent comparisons.
/// It then steps aside, unless a fifth of the fleet already has, and returns after a hold-down time that doubles with
/// each relapse. A second verdict of the same form says whether the slowness is severe, and only that moves films and
/// runs.
class SlowHostDetector {
 public:
  /// Writes and syncs a small file, and reads it back past the page cache.
  using DiskProbe = std::function<Task<>()>;
  /// Returns the fraction of a core that a computing thread gets.
  using CpuProbe = std::function<Task<double>()>;
  /// Gets each new value of HostInfo::slow_resource and HostInfo::is_slowness_mild.
  using Announcer = std::function<void(std::string, bool)>;

  SlowHostDetector(EventLoop& loop, Rpc& rpc, HostDirectory& hosts, DiskProbe probe_disk, CpuProbe probe_cpu,
                   Announcer announce);

  void start();
  /// Returns a sentence that names the slow resource and its latencies, or an empty string.
  std::string describe_slowness() const;

 private:
  static constexpr std::size_t resource_count = 3;
  /// In seconds, by resource. A negative value is unknown.
  using Latencies = std::array<double, resource_count>;
  static constexpr RpcMethod<NoMessage, WithPayload<Latencies>> compare_method{"cluster.compare_latencies"};

  struct Comparison {
    HostId peer;
    Latencies local_s{};
    Latencies peer_s{};
    double core_fraction = 1;

    bool is_outlier(std::size_t resource) const;
    bool is_severe_outlier(std::size_t resource) const;
  };

  struct Verdict {
    bool (Comparison::*is_evidence)(std::size_t) const;
    std::optional<std::size_t> resource;
    TimePoint last_slow_time = TimePoint::min();
    Duration hold_down_time{};
  };

  struct TimerDelay {
    TimePoint time;
    Duration total{};
    /// The part of `total` in which the loop's thread was not computing.
    Duration off_cpu{};
  };
  struct DelaySummary {
    double mean_s = 0;
    double mean_off_cpu_s = 0;
    Duration max{};
  };

  Task<> measure_scheduling_delay();
  /// Includes the latest delay even if it precedes `since`.
  DelaySummary summarize_delays(TimePoint since) const;
  Task<> compare_periodically();
  Task<> compare_with_peer(HostId peer);
  Task<> measure_disk();
  Task<> measure_core_fraction();
  std::vector<HostId> list_peers() const;
  /// Returns the worst of this host's last few latencies. Those of the network leave out the calls to `caller`.
  Latencies get_recent_latencies(const HostId& caller) const;
  std::size_t count_outliers(const Verdict& verdict, std::size_t resource) const;
  /// Returns whether `verdict` has changed its resource.
  bool update_verdict(Verdict& verdict);
  void update_verdicts();
  std::optional<std::size_t> find_slow_resource() const {
    return severe_slowness_.resource ? severe_slowness_.resource : slowness_.resource;
  }
  void announce_verdict();

  EventLoop& loop_;
  Rpc& rpc_;
  HostDirectory& hosts_;
  DiskProbe probe_disk_;
  CpuProbe probe_cpu_;
  Announcer announce_;
  /// The latest first.
  std::deque<TimerDelay> timer_delays_;
  std::optional<TimePoint> disk_probe_start_time_;
  TimePoint next_disk_probe_time_;
  Duration disk_latency_{};
  /// It is measured only while the CPU is an outlier.
  double core_fraction_ = 1;
  bool is_probing_cpu_ = false;
  /// The lowest latency of a comparison with each other site.
  std::map<std::string, Duration> site_round_trips_;
  /// The latest first.
  std::deque<Comparison> comparisons_;
  Verdict slowness_{&Comparison::is_outlier};
  Verdict severe_slowness_{&Comparison::is_severe_outlier};
  /// The latest comparison in which find_slow_resource() was an outlier.
  Comparison evidence_;
};

SlowHostDetector::DiskProbe make_disk_probe(EventLoop& loop, Disk& disk, const std::filesystem::path& data_directory);
SlowHostDetector::CpuProbe make_cpu_probe(EventLoop& loop);

}  // namespace playhead
