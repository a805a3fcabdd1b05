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
/// each relapse.
class SlowHostDetector {
 public:
  /// Writes and syncs a small file, and reads it back past the page cache.
  using DiskProbe = std::function<Task<>()>;
  /// Gets each new value of HostInfo::slow_resource.
  using Announcer = std::function<void(std::string)>;

  SlowHostDetector(EventLoop& loop, Rpc& rpc, HostDirectory& hosts, DiskProbe probe_disk, Announcer announce);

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

    bool is_outlier(std::size_t resource) const;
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
  std::vector<HostId> list_peers() const;
  /// Returns the worst of this host's last few latencies. Those of the network leave out the calls to `caller`.
  Latencies get_recent_latencies(const HostId& caller) const;
  std::size_t count_outliers(std::size_t resource) const;
  void update_verdict();
  void announce_verdict();

  EventLoop& loop_;
  Rpc& rpc_;
  HostDirectory& hosts_;
  DiskProbe probe_disk_;
  Announcer announce_;
  /// The latest first.
  std::deque<TimerDelay> timer_delays_;
  std::optional<TimePoint> disk_probe_start_time_;
  TimePoint next_disk_probe_time_;
  Duration disk_latency_{};
  /// The latest first.
  std::deque<Comparison> comparisons_;
  std::optional<std::size_t> slow_resource_;
  /// The latest comparison in which `slow_resource_` was an outlier.
  Comparison evidence_;
  TimePoint last_slow_time_ = TimePoint::min();
  Duration hold_down_time_{};
};

SlowHostDetector::DiskProbe make_disk_probe(EventLoop& loop, Disk& disk, const std::filesystem::path& data_directory);

}  // namespace playhead
