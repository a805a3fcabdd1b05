#include "sim/bench/benchmark.hpp"

#include "core/semaphore.hpp"
#include "encoder/cost_model.hpp"
#include "sim/bench/fault_injector.hpp"
#include "sim/bench/stores.hpp"
#include "sim/history/parallel.hpp"
#include "sim/viewer/player.hpp"
#include "swarm/torrent_description.hpp"

namespace playhead::sim {
namespace {

constexpr Duration index_timeout = 3min;
constexpr Duration progress_interval = 20s;

FleetOptions make_fleet_options(const BenchmarkOptions& options, const Workload& workload) {
  FleetOptions fleet = options.fleet;
  fleet.hosts = workload.hosts;
  fleet.log_directory = options.output_directory / "logs";
  fleet.allows_partitions = std::ranges::count(workload.faults, FaultType::partition, &Fault::type) > 0;
  fleet.settings.insert(fleet.settings.begin(), {"log_level=debug", "encoder.backend=simulated"});
  if (options.scale) {
    fleet.settings.insert(fleet.settings.begin(),
                          {"encoder.simulated_cost=sleep", "encoder.prestart_workers=false", "http.thread_count=0",
                           fmt::format("encoder.simulated_byte_divisor={}", options.scale->byte_divisor)});
  }
  return fleet;
}

/// Counts the presaved segments, what the swarms can send and what the encoders can make during the run.
double estimate_disk_bytes(const Workload& workload, const Scale& scale) {
  const auto get_output_rate = [&](const RenditionId& rendition) {
    return static_cast<double>(get_rendition_cost(rendition).output_bits_per_second) / 8 /
           static_cast<double>(scale.byte_divisor);
  };
  double size =
      2 * workload.hosts.count * workload.hosts.cores * workload.duration_s * get_output_rate(RenditionId("1080p"));
  for (const FilmSpec& film : workload.films) {
    for (const PresavedRange& range : film.presaved) {
      size += (range.to_s - range.from_s) * get_output_rate(range.rendition);
    }
    const double fetched_fraction = film.swarm.throughput_ratio * workload.duration_s / film.content.duration_s;
    size += film.presaved.empty() ? std::min(1.0, fetched_fraction) * static_cast<double>(film.content.size_bytes) : 0;
  }
  return size;
}

class Benchmark {
 public:
  Benchmark(EventLoop& loop, const BenchmarkOptions& options) : loop_(loop), options_(options) {}
  ~Benchmark() { loop_.shut_down(); }

  void run() {
    check_free_disk();
    fmt::print(stderr, "preparing {} films\n", workload_.films.size());
    prepare_films();
    fmt::print(stderr, "starting {} hosts and adding the films\n", workload_.hosts.count);
    run_until_complete(loop_, start_fleet());
    run_until_complete(loop_, replay_workload());

    loop_.shut_down();
    sampler_.reset();
    fleet_.kill();
    fmt::print(stderr, "reading the stores and merging the logs\n");
    record_store_contents(fleet_.get_hosts(), recorder_);
    recorder_.flush();
    std::vector<EventLog> logs{{recorder_path_}};
    for (int index = 0; const FleetHost& host : fleet_.get_hosts()) {
      logs.push_back({host.process->get_log_path(), {{"host_index", index++}}});
    }
    merge_logs(logs, start_time_s_, options_.output_directory / "history.jsonl");
  }

 private:
  void check_free_disk() const {
    const double needed = estimate_disk_bytes(workload_, scale_);
    const auto available = static_cast<double>(std::filesystem::space(fleet_.get_directory()).available);
    if (needed > available) {
      throw Error(ErrorCode::disk_full,
                  fmt::format("the run needs up to {:.1f} GB but {} has {:.1f} GB free; see --work-dir", needed / 1e9,
                              options_.fleet.work_directory.string(), available / 1e9));
    }
  }

  /// Calls `work` for each film in parallel, and skips the remaining films once the loop has been stopped.
  void process_films(const std::function<void(std::size_t)>& work) {
    std::atomic<bool> is_interrupted = false;
    const auto process_all = [&] {
      run_in_parallel(workload_.films.size(), [&](std::size_t index) {
        if (!is_interrupted) {
          work(index);
        }
      });
    };
    try {
      run_until_complete(loop_, run_blocking(loop_, process_all));
    } catch (const Error&) {
      is_interrupted = true;
      loop_.shut_down();
      throw;
    }
  }

  void prepare_films() {
    std::vector<std::shared_ptr<const Torrent>> torrents(workload_.films.size());
    references_.resize(torrents.size());
    process_films([&](std::size_t index) {
      references_[index] = std::make_unique<ReferenceFilm>(workload_.films[index].content, scale_.byte_divisor);
      torrents[index] = make_film_torrent(workload_.films[index], references_[index]->get_source());
    });
    std::vector<FilmId> film_ids;
    for (std::size_t index = 0; index < torrents.size(); ++index) {
      const FilmSpec& spec = workload_.films[index];
      swarms_.add_swarm(torrents[index], spec.content.duration_s, spec.swarm, spec.content.seed ^ workload_.seed);
      film_ids.push_back(identify_torrent({.metainfo = Bytes(swarms_.make_metainfo(index))}).film);
      ViewedFilm& film = viewers_.films.emplace_back(film_ids.back(), references_[index]->get_source()->get_timeline());
      for (const PresavedRange& range : spec.presaved) {
        film.presaved[range.rendition].insert(
            {film.find_segment(range.from_s), film.find_segment(std::nextafter(range.to_s, 0.0)) + 1});
      }
    }
    recorder_.record_event("run", {{"workload", Json::parse(read_file(options_.workload_file))},
                                   {"scale", options_.scale},
                                   {"is_isolated", options_.fleet.is_isolated},
                                   {"settings", options_.fleet.settings},
                                   {"film_ids", film_ids}});
    process_films([&](std::size_t index) {
      presave_film(viewers_.films[index], *references_[index], fleet_.get_hosts(), options_.fleet.is_isolated,
                   recorder_);
    });
  }

  Task<> start_fleet() {
    co_await fleet_.start();
    for (const FleetHost& host : fleet_.get_hosts()) {
      viewers_.host_urls.push_back(host.url);
    }
    Semaphore indexing_limit(loop_, 2 * viewers_.host_urls.size());
    std::vector<Future<>> additions;
    for (std::size_t index = 0; index < workload_.films.size(); ++index) {
      additions.push_back(start_task(loop_, add_film(index, indexing_limit)));
    }
    for (const Future<>& addition : additions) {
      co_await addition.get();
    }
    for (const TimePoint deadline = loop_.now() + 1min; swarms_.get_total_counters().connection_count > 0;) {
      if (loop_.now() > deadline) {
        throw Error(ErrorCode::timeout, "the hosts kept swarm connections open for films without demand");
      }
      co_await loop_.sleep_for(100ms);
    }
  }

  Task<> add_film(std::size_t film_index, Semaphore& indexing_limit) {
    const Subscription permit = co_await indexing_limit.acquire();
    const std::vector<std::string>& urls = viewers_.host_urls;
    const std::vector targets = options_.fleet.is_isolated ? urls : std::vector{urls[film_index % urls.size()]};
    for (const std::string& url : targets) {
      const TimePoint start_time = loop_.now();
      Json film = co_await call_api({"POST",
                                     url + "/v1/films",
                                     {{"Content-Type", "application/x-bittorrent"}},
                                     swarms_.make_metainfo(film_index)});
      const auto id = film.at("film_id").get<FilmId>();
      while (film.value("state", "") != "ready") {
        if (film.value("state", "") == "failed" || loop_.now() > start_time + index_timeout) {
          throw Error(ErrorCode::internal, "a film was not indexed: " + dump_json(film));
        }
        co_await loop_.sleep_for(25ms);
        film = co_await call_api({.target = fmt::format("{}/v1/films/{}", url, id)});
      }
      recorder_.record_event("film_ready", {{"film", id}, {"index_s", loop_.now() - start_time}});
    }
  }

  Task<Json> call_api(HttpRequest request) {
    request.headers["Authorization"] = "Bearer " + admin_token_;
    for (const TimePoint deadline = loop_.now() + index_timeout;; co_await loop_.sleep_for(250ms)) {
      const HttpResponse response = co_await viewers_.http.send(request, index_timeout);
      Json body = Json::parse(response.body.view());
      if (response.status / 100 == 2) {
        co_return body;
      }
      if (!body.value("retryable", false) || loop_.now() > deadline) {
        throw Error::from_json(body);
      }
    }
  }

  std::function<Json()> observe_swarm(std::size_t film_index, SegmentIndex index) const {
    const ByteRange range = references_[film_index]->get_source()->get_segment_source(index).range;
    const double floor_s = std::min(swarms_.compute_download_floor_s(film_index, range), workload_.duration_s);
    return [this, film_index, floor_s, before = swarms_.get_counters(film_index)] {
      const SwarmCounters after = swarms_.get_counters(film_index);
      return Json{{"download_floor_s", floor_s},
                  {"swarm_sent", ByteRange{before.sent_bytes, after.sent_bytes}},
                  {"swarm_wasted", ByteRange{before.wasted_bytes, after.wasted_bytes}}};
    };
  }

  std::int64_t count_viewers(int host_index) const {
    return std::ranges::count(players_, host_index, &Player::get_host_index);
  }

  Task<> replay_workload() {
    sampler_.emplace(recorder_);
    for (int index = 0; const FleetHost& host : fleet_.get_hosts()) {
      sampler_->add_host_process(index++, *host.process->get_pid());
    }
    faults_.emplace(FaultInjector::Targets{loop_, recorder_, fleet_, *sampler_, swarms_,
                                           std::bind_front(&Benchmark::count_viewers, this)},
                    workload_);
    const SwarmCounters before = swarms_.get_total_counters();
    const TimePoint start_time = loop_.now();
    start_time_s_ = get_unix_time_s();
    std::vector<Future<>> tasks;
    for (const ViewerSpec& viewer : workload_.viewers) {
      tasks.push_back(
          start_task(loop_, players_.emplace_back(viewers_, viewer, workload_.seed).perform_actions(start_time)));
    }
    for (const Fault& fault : workload_.faults) {
      tasks.push_back(start_task(loop_, faults_->inject_fault(fault, start_time)));
    }
    for (const TimePoint end_time = start_time + from_seconds(workload_.duration_s); loop_.now() < end_time;) {
      fmt::print(stderr, "{}: {:.0f} of {:.0f} s\n", workload_.name, to_seconds(loop_.now() - start_time),
                 workload_.duration_s);
      co_await loop_.sleep_for(std::min(progress_interval, end_time - loop_.now()));
      fleet_.check_processes();
    }
    for (const Future<>& task : tasks) {
      if (task.is_ready()) {
        task.get_result();
      }
    }
    for (Player& player : players_) {
      player.stop(false);
    }
    const SwarmCounters after = swarms_.get_total_counters();
    recorder_.record_event("swarm_totals", {{"sent_bytes", after.sent_bytes - before.sent_bytes},
                                            {"wasted_bytes", after.wasted_bytes - before.wasted_bytes}});
    // The aborted requests record how long they were held.
    co_await loop_.sleep_for(100ms);
  }

  EventLoop& loop_;
  const BenchmarkOptions& options_;
  Scale scale_ = options_.scale.value_or(Scale());
  Workload workload_ = scale_.apply(load_workload(options_.workload_file));
  Fleet fleet_{loop_, make_fleet_options(options_, workload_)};
  std::string admin_token_ = fleet_.make_token("admin");
  std::filesystem::path recorder_path_ = options_.output_directory / "logs" / "simulator.log";
  Recorder recorder_{recorder_path_};
  std::vector<std::unique_ptr<ReferenceFilm>> references_;
  SwarmNetwork swarms_;
  ViewerContext viewers_{.loop = loop_,
                         .recorder = recorder_,
                         .viewer_token = fleet_.make_token("viewer"),
                         .observe_swarm = std::bind_front(&Benchmark::observe_swarm, this)};
  std::deque<Player> players_;
  std::optional<ProcessSampler> sampler_;
  std::optional<FaultInjector> faults_;
  double start_time_s_ = 0;
};

}  // namespace

void run_benchmark(EventLoop& loop, const BenchmarkOptions& options) { Benchmark(loop, options).run(); }

}  // namespace playhead::sim
