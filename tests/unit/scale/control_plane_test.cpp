// Membership, the roster, the revocations and the catalogue of a whole fleet, in virtual time. See docs/scaling.md.

#include <deque>
#include <ranges>

#include <gmock/gmock.h>

#include "catalogue/entry_commands.hpp"
#include "metered_host.hpp"
#include "support/temporary_directory.hpp"
#include "support/uniform_film.hpp"
#include "support/virtual_time.hpp"

namespace playhead {
namespace {

constexpr auto fleet_id = "fleet";
constexpr int step_count = 60;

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
};

class ControlPlane {
 public:
  ControlPlane(std::int64_t host_count, std::int64_t film_count) {
    set_log_level("off");
    time_.run_task(loop_, client_->write_key({catalogue_topic.get_key(".fleet"), fleet_id}));
    for (std::int64_t index = 0; index < host_count; ++index) {
      const HostInfo info{.id = HostId(fmt::format("10.0.{}.{}:8080", index / 250, index % 250)),
                          .profile = ProfileId("profile"),
                          .fleet_version = current_fleet_version,
                          .site = fmt::format("site-{}", index % 3)};
      const std::filesystem::path data_directory = directory_.get_path() / std::to_string(index);
      std::filesystem::create_directory(data_directory);
      live_hosts_.push_back(&hosts_.emplace_back(loop_, network_, etcd_, info, data_directory));
      loop_.spawn(hosts_.back().cluster.start());
      time_.advance(Duration(10s) / host_count);
    }
    EXPECT_LT(wait_until_converged(), 1min);
    for (; film_count_ < film_count; ++film_count_) {
      loop_.spawn(add_film(film_count_));
    }
    EXPECT_LT(wait_until_converged(), 1min);
    time_.advance(20s);
  }
  ControlPlane(const ControlPlane&) = delete;
  ControlPlane& operator=(const ControlPlane&) = delete;
  ~ControlPlane() { loop_.shut_down(); }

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

/// Returns the load of the workload, after which etcd is down for a minute.
Load run_fleet(std::int64_t host_count) {
  const auto print_load = [host_count](std::string_view phase, const Load& load) {
    fmt::print(
        "{} hosts, {}: {:.2f} calls, {:.0f} bytes, {:.2f} etcd requests, {:.0f} etcd bytes, {:.2f} ms of CPU; "
        "the busiest has {:.0f} calls\n",
        host_count, phase, load.call_count, load.call_bytes, load.etcd_request_count, load.etcd_bytes, load.cpu_ms,
        load.busiest_call_count);
    std::cout.flush();
  };
  ControlPlane fleet(host_count, read_setting("SCALE_FILM_COUNT", 200));
  const Load load = fleet.measure_load([&] { fleet.run_workload(); });
  print_load("workload", load);
  EXPECT_LE(fleet.wait_until_converged(), 5s);

  print_load("etcd down", fleet.measure_load([&] { fleet.interrupt_etcd(1min); }));
  Duration recovery_duration{};
  print_load("recovery", fleet.measure_load([&] {
    fleet.rename_film();
    recovery_duration = fleet.wait_until_converged();
  }));
  fmt::print("{} hosts have recovered after {} s\n", host_count, to_seconds(recovery_duration));
  EXPECT_LE(recovery_duration, 30s);
  return load;
}

TEST(ControlPlaneTest, MessagesAndEtcdBytesPerHostGrowByAtMostAQuarter) {
  const Load small = run_fleet(read_setting("SCALE_SMALL_HOST_COUNT", 32));
  const Load large = run_fleet(read_setting("SCALE_LARGE_HOST_COUNT", 96));

  EXPECT_GT(small.call_count, 1);
  EXPECT_LE(large.call_count, 1.25 * small.call_count);
  EXPECT_LE(large.call_bytes, 1.25 * small.call_bytes);
  EXPECT_LE(large.etcd_request_count, 1.25 * small.etcd_request_count);
  EXPECT_LE(large.etcd_bytes, 1.25 * small.etcd_bytes);
}

}  // namespace
}  // namespace playhead
