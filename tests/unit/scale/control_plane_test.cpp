// Membership, the roster, the revocations and the catalogue of a whole fleet, in virtual time. See docs/scaling.md.

#include <deque>
#include <ranges>

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "catalogue/entry_commands.hpp"
#include "metered_host.hpp"
#include "support/temporary_directory.hpp"
#include "support/uniform_film.hpp"
#include "support/virtual_time.hpp"

namespace playhead {
namespace {

constexpr auto fleet_id = "fleet";
constexpr int step_count = 60;
constexpr int upgraded_host_count = 20;

std::int64_t read_setting(const char* name, std::int64_t default_value) {
  const char* const value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return value != nullptr ? std::stoll(value) : default_value;
}

FilmId get_film_id(std::int64_t index) {
  return FilmId(encode_hex(compute_sha256(std::to_string(index)).substr(0, 20)));
}

/// Means over the live hosts, per second.
struct Load {
  double call_count = 0;
  double call_bytes = 0;
  double etcd_request_count = 0;
  double etcd_bytes = 0;
  double busiest_call_count = 0;
  double cpu_ms = 0;
  /// Over the whole phase, not per second.
  double peer_count = 0;
  std::map<std::string, double> sent_counts_by_method;
};

class ControlPlane {
 public:
  ControlPlane() {
    set_log_level("off");
    time_.run_task(loop_, client_->write_key({catalogue_topic.get_key(".fleet"), fleet_id}));
  }
  ControlPlane(const ControlPlane&) = delete;
  ControlPlane& operator=(const ControlPlane&) = delete;
  ~ControlPlane() { loop_.shut_down(); }

  /// All hosts start within 10 s.
  void start_hosts(std::int64_t host_count) {
    for (std::int64_t index = 0; index < host_count; ++index) {
      live_hosts_.push_back(start_host({.id = HostId(fmt::format("10.0.{}.{}:8080", index / 250, index % 250)),
                                        .profile = ProfileId("profile"),
                                        .fleet_version = current_fleet_version,
                                        .site = fmt::format("site-{}", index % 3)}));
      time_.advance(Duration(10s) / host_count);
    }
    EXPECT_LT(wait_until_converged(), 1min);
    time_.advance(10s);
  }

  void add_films(std::int64_t film_count) {
    for (; film_count_ < film_count; ++film_count_) {
      loop_.spawn(add_film(film_count_));
    }
    EXPECT_LT(wait_until_converged(), 1min);
    time_.advance(20s);
  }

  /// Each second a film is renamed. Every 10 s a host becomes slow, and every 20 s one dies.
  void run_workload() {
    for (int step = 0; step < step_count; ++step) {
      const FilmId film = get_film_id(std::ssize(titles_));
      const auto rename = [title = titles_[film] = "Renamed"](FilmRecord& record) {
        return record.set_custom_title(title);
      };
      loop_.spawn(pick_host()->cluster.get_catalogue().modify_film(film, rename, std::nullopt));
      if (step % 10 == 3) {
        pick_host()->cluster.set_slow_resource("disk");
      }
      if (step % 20 == 5) {
        MeteredHost* const host = pick_host();
        host->is_cut_off = true;
        std::erase(live_hosts_, host);
      }
      time_.advance(1s);
    }
  }

  /// Each second a host drains and returns with another profile and an empty disk.
  void upgrade_hosts() {
    for (int index = 0; index < upgraded_host_count; ++index) {
      loop_.spawn(upgrade_host(live_hosts_.at(index)));
      time_.advance(1s);
    }
    time_.advance(10s);
  }

  /// Cuts off a site from the others and from etcd for 30 s, and then waits 20 s.
  void interrupt_site() {
    for (const bool is_cut_off : {true, false}) {
      for (MeteredHost* host : live_hosts_) {
        host->is_site_cut_off = is_cut_off && host->cluster.get_membership().get_local_host().site == "site-0";
      }
      time_.advance(is_cut_off ? 30s : 20s);
    }
  }

  void interrupt_etcd(Duration duration) {
    etcd_.set_available(false);
    time_.advance(duration);
    etcd_.set_available(true);
  }

  Load measure_load(const std::function<void()>& run) {
    for (MeteredHost& host : hosts_) {
      host.traffic = {};
    }
    const TimePoint start_time = time_.now();
    const std::clock_t start_cpu_time = std::clock();
    run();
    const double duration_s = to_seconds(time_.now() - start_time);
    const double host_seconds = duration_s * static_cast<double>(live_hosts_.size());
    Load load{.cpu_ms = 1000 * static_cast<double>(std::clock() - start_cpu_time) / CLOCKS_PER_SEC / host_seconds};
    for (const MeteredHost* host : live_hosts_) {
      const Traffic& traffic = host->traffic;
      load.call_count += static_cast<double>(traffic.call_count) / host_seconds;
      load.call_bytes += static_cast<double>(traffic.call_bytes) / host_seconds;
      load.etcd_request_count += static_cast<double>(traffic.etcd_request_count) / host_seconds;
      load.etcd_bytes += static_cast<double>(traffic.etcd_bytes) / host_seconds;
      for (const auto& [method, count] : traffic.sent_counts_by_method) {
        load.sent_counts_by_method[method] += static_cast<double>(count) / host_seconds;
      }
      load.peer_count += static_cast<double>(traffic.peers.size()) * duration_s / host_seconds;
      load.busiest_call_count = std::max(load.busiest_call_count, static_cast<double>(traffic.call_count) / duration_s);
    }
    return load;
  }

  /// Returns the time until every live host is registered and ready, and has the live hosts and every change.
  Duration wait_until_converged() {
    const TimePoint start_time = time_.now();
    while (!is_converged() && time_.now() < start_time + 2min) {
      time_.advance(500ms);
    }
    return time_.now() - start_time;
  }

  void rename_film() {
    const FilmId film = get_film_id(0);
    const auto rename = [title = titles_[film] += " again"](FilmRecord& record) {
      return record.set_custom_title(title);
    };
    time_.run_task(loop_, pick_host()->cluster.get_catalogue().modify_film(film, rename, std::nullopt));
  }

 private:
  MeteredHost* start_host(const HostInfo& info) {
    const std::filesystem::path data_directory = directory_.get_path() / std::to_string(hosts_.size());
    std::filesystem::create_directory(data_directory);
    MeteredHost& host = hosts_.emplace_back(loop_, network_, etcd_, info, data_directory);
    loop_.spawn(host.cluster.start());
    return &host;
  }

  Task<> upgrade_host(MeteredHost*& host) {
    HostInfo info = host->cluster.get_membership().get_local_host();
    info.profile = ProfileId("next-profile");
    co_await host->cluster.begin_drain();
    co_await host->cluster.leave();
    host->has_exited = true;
    co_await loop_.sleep_for(2s);
    host = start_host(info);
  }

  Task<> add_film(std::int64_t index) {
    static const FilmInfo info = UniformFilm().media.info;
    const FilmRecord record{{.id = get_film_id(index),
                             .title = fmt::format("Film {}", index),
                             .state = FilmState::ready,
                             .profile = ProfileId("profile"),
                             .source = SourceChoice()},
                            info};
    const EncodedTorrent torrent(record.id, {.magnet = "magnet:?xt=urn:btih:" + record.id.value});
    FilmEntry entry{fleet_id};
    set_torrent(apply_addition(entry, record, {record.id.value.substr(0, 16), 1}), torrent.digest, {}, 1);
    co_await client_->write_key({fmt::format("torrents/{}/0", torrent.digest), std::string(torrent.bytes.view())});
    co_await client_->write_key({catalogue_topic.get_key(record.id.value), dump_json(entry)});
  }

  MeteredHost* pick_host() { return live_hosts_.at(random_() % live_hosts_.size()); }

  bool is_converged() {
    return etcd_.count_keys("hosts/") == live_hosts_.size() &&
           std::ranges::all_of(live_hosts_, [this](MeteredHost* host) {
             const Catalogue& catalogue = host->cluster.get_catalogue();
             const auto has_title = [&](const auto& film) {
               return catalogue.find_summary(film.first)->title == film.second;
             };
             return host->cluster.get_membership().get_hosts().size() == live_hosts_.size() &&
                    host->cluster.get_revocations().is_current() && std::ssize(catalogue.get_films()) == film_count_ &&
                    std::ranges::all_of(titles_, has_title);
           });
  }

  std::int64_t film_count_ = 0;
  TemporaryDirectory directory_;
  std::mt19937_64 random_{1};  // NOLINT(bugprone-random-generator-seed)
  VirtualTime time_;
  EventLoop& loop_ = time_.add_loop();
  VirtualNetwork network_;
  FakeEtcd etcd_{loop_};
  std::unique_ptr<Etcd> client_ = etcd_.connect_client(loop_);
  std::deque<MeteredHost> hosts_;
  std::vector<MeteredHost*> live_hosts_;
  std::map<FilmId, std::string> titles_;
};

/// Returns the load of each phase.
std::map<std::string, Load> run_fleet(std::int64_t host_count) {
  ControlPlane fleet;
  std::map<std::string, Load> loads;
  const auto run_phase = [&](const std::string& phase, const std::function<void()>& run) {
    const Load load = loads[phase] = fleet.measure_load(run);
    fmt::print(
        "{} hosts, {}: {:.2f} calls, {:.0f} bytes, {:.2f} etcd requests, {:.0f} etcd bytes, {:.2f} ms of CPU, "
        "{:.0f} peers; the busiest has {:.0f} calls\n",
        host_count, phase, load.call_count, load.call_bytes, load.etcd_request_count, load.etcd_bytes, load.cpu_ms,
        load.peer_count, load.busiest_call_count);
    for (const auto& [method, count] : load.sent_counts_by_method) {
      if (count > load.call_count / 20) {
        fmt::print("  {:.2f} sent of {}\n", count, method);
      }
    }
    std::cout.flush();
  };
  run_phase("start", [&] { fleet.start_hosts(host_count); });
  fleet.add_films(read_setting("SCALE_FILM_COUNT", 200));
  run_phase("workload", [&] { fleet.run_workload(); });
  EXPECT_LE(fleet.wait_until_converged(), 5s);
  run_phase("upgrade", [&] { fleet.upgrade_hosts(); });
  EXPECT_LE(fleet.wait_until_converged(), 5s);
  run_phase("site outage", [&] { fleet.interrupt_site(); });
  EXPECT_LE(fleet.wait_until_converged(), 5s);

  run_phase("etcd down", [&] { fleet.interrupt_etcd(1min); });
  Duration recovery_duration{};
  run_phase("recovery", [&] {
    fleet.rename_film();
    recovery_duration = fleet.wait_until_converged();
  });
  fmt::print("{} hosts have recovered after {} s\n", host_count, to_seconds(recovery_duration));
  EXPECT_LE(recovery_duration, 30s);
  return loads;
}

TEST(ControlPlaneTest, MessagesAndEtcdBytesPerHostGrowByAtMostAQuarter) {
  const auto small = run_fleet(read_setting("SCALE_SMALL_HOST_COUNT", 32));
  const auto large = run_fleet(read_setting("SCALE_LARGE_HOST_COUNT", 96));

  for (const char* phase : {"start", "workload", "upgrade", "site outage", "etcd down"}) {
    EXPECT_GT(small.at(phase).call_count, 1) << phase;
    EXPECT_LE(large.at(phase).etcd_request_count, 1.25 * small.at(phase).etcd_request_count) << phase;
  }
  const auto measure_call_growth = [&](const char* phase) {
    return large.at(phase).call_count / small.at(phase).call_count;
  };
  // Expected to fail: every host learns of every host that starts, is lost or returns.
  const double call_growth = std::max(measure_call_growth("start"), measure_call_growth("site outage"));
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(call_growth, 1.25), "call_growth");
  for (const char* phase : {"workload", "upgrade", "etcd down"}) {
    EXPECT_LE(measure_call_growth(phase), 1.25) << phase;
  }
  EXPECT_LE(large.at("workload").call_bytes, 1.25 * small.at("workload").call_bytes);
  EXPECT_LE(large.at("workload").etcd_bytes, 1.25 * small.at("workload").etcd_bytes);
}

}  // namespace
}  // namespace playhead
