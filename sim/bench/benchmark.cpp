#include "sim/bench/benchmark.hpp"

#include "core/semaphore.hpp"
#include "encoder/cost_model.hpp"
#include "sim/bench/bare_transfer.hpp"
#include "sim/bench/fault_injector.hpp"
#include "sim/bench/part_barrier.hpp"
#include "sim/fleet/procfs.hpp"
#include "sim/history/descriptions.hpp"
#include "sim/threads/parallel.hpp"
#include "sim/viewer/viewer_thread.hpp"
#include "sim/workload/reachable_ranges.hpp"
#include "store/source_chunks.hpp"

namespace playhead::sim {
namespace {

constexpr std::size_t viewers_per_thread = 50;
constexpr std::size_t max_concurrent_index_count = 32;
/// Hosts outlive the workload by this much, so that no viewer of another part sees them end.
constexpr Duration shutdown_delay = 500ms;
constexpr Duration progress_interval = 20s;

FleetOptions make_fleet_options(const BenchmarkOptions& options, const Workload& workload) {
  FleetOptions fleet = options.fleet;
  fleet.hosts = workload.hosts;
  if (fleet.split.has_real_network) {
    fleet.hosts.site_rtt_ms = 0;
    fleet.hosts.link_mbit_s = 0;
  }
  fleet.log_directory = options.output_directory / "logs";
  fleet.faults = workload.faults;
  fleet.seed = workload.seed;
  fleet.settings.insert(fleet.settings.begin(), {"log_level=debug", "encoder.backend=simulated"});
  // No host may stay in the swarm of a film without viewers, or fetch from it. A scan would read a kept film's zeros.
  fleet.optional_settings = {"source.fetch_without_viewers=false", "encoder.scan_delay_s=31536000"};
  if (!std::ranges::all_of(workload.films, &FilmSpec::is_kept)) {
    fleet.optional_settings.emplace_back("swarm.linger_s=0");
  }
  if (options.scale) {
    fleet.settings.insert(fleet.settings.begin(),
                          {"encoder.simulated_cost=sleep", "encoder.prestart_workers=false", "http.thread_count=0",
                           fmt::format("encoder.simulated_byte_divisor={}", options.scale->byte_divisor)});
    // Like every other setting, these are the proxy's defaults, in the run's scale.
    fleet.optional_settings.insert(
        fleet.optional_settings.end(),
        {fmt::format("cluster.repair_bytes_per_second={}",
                     std::max(20'000'000 / options.scale->byte_divisor, 100'000L)),
         fmt::format("source.scrub_bytes_per_second={}", std::max(2'000'000 / options.scale->byte_divisor, 10'000L)),
         fmt::format("cluster.repair_min_segment_bytes={}", 524'288 / options.scale->byte_divisor),
         fmt::format("encoder.max_film_send_mbit_s={}",
                     std::max(200 / static_cast<double>(options.scale->byte_divisor), 0.001))});
  }
  return fleet;
}

/// Returns an empty path if the fleet runs this build.
std::filesystem::path find_reference_binary(const FleetOptions& options) {
  return options.playhead_binary == FleetOptions().playhead_binary ? ""
                                                                   : std::filesystem::absolute(options.playhead_binary);
}

double get_output_rate(const RenditionId& rendition, const Scale& scale) {
  return static_cast<double>(get_rendition_cost(rendition).output_bits_per_second) / 8 /
         static_cast<double>(scale.byte_divisor);
}

double get_byte_rate(const FilmSpec& film, const RenditionId& rendition, const Scale& scale) {
  return rendition.value == source_rendition_name
             ? static_cast<double>(film.content.size_bytes) / film.content.duration_s
             : get_output_rate(rendition, scale);
}

/// Counts the presaved segments and source, what the swarms can send (as pieces and as the library's copies) and what
/// the encoders can make during the run.
double estimate_disk_bytes(const Workload& workload, const Scale& scale) {
  double size = 2 * workload.hosts.count * workload.hosts.cores * workload.duration_s *
                get_output_rate(RenditionId("1080p"), scale);
  for (const FilmSpec& film : workload.films) {
    const double source_rate = static_cast<double>(film.content.size_bytes) / film.content.duration_s;
    for (const PresavedRange& range : film.presaved) {
      const double rate = get_byte_rate(film, range.rendition, scale);
      size += (range.to_s - range.from_s) * (rate + (workload.has_presaved_source ? source_rate : 0));
    }
    const double fetched_fraction = film.swarm.throughput_ratio * workload.duration_s / film.content.duration_s;
    const double fetched_bytes = std::min(1.0, fetched_fraction) * static_cast<double>(film.content.size_bytes);
    const auto copy_count = static_cast<double>(1 + get_copy_count(workload.hosts.count));
    size += film.presaved.empty() && !film.is_kept ? fetched_bytes * copy_count : 0;
  }
  std::map<std::size_t, IntervalSet<std::int64_t>> kept_ranges_s;
  for (const ViewerSpec& viewer : workload.viewers) {
    for (const Interval<double> range_s : list_reachable_ranges(viewer, workload.duration_s)) {
      kept_ranges_s[viewer.film_index].insert({std::llround(range_s.begin), std::llround(range_s.end)});
    }
  }
  for (const auto& [film_index, ranges_s] : kept_ranges_s) {
    const FilmSpec& film = workload.films[film_index];
    for (const Interval<std::int64_t> range_s : ranges_s) {
      size += film.is_kept ? static_cast<double>(range_s.size()) * get_byte_rate(film, source_rendition, scale) : 0;
    }
  }
  return size;
}

class Benchmark {
 public:
  Benchmark(EventLoop& loop, const BenchmarkOptions& options) : loop_(loop), options_(options) {}
  ~Benchmark() { loop_.shut_down(); }

  void run() {
    check_free_disk();
    record_run();
    fmt::print(stderr, "preparing {} films\n", workload_.films.size());
    process_films([this](std::size_t index) { films_.add_swarm(index); });
    run_until_complete(loop_, exchange_film_ids());
    process_films([this](std::size_t index) { films_.prepare_film(index, presaver_); });
    run_until_complete(loop_, start_fleet());
    run_until_complete(loop_, add_films());
    run_until_complete(loop_, replay_workload());
    loop_.shut_down();
    viewer_threads_.clear();
    fleet_.kill();
    write_history();
  }

 private:
  void check_free_disk() const {
    const double local_share = static_cast<double>(local_hosts_.size()) / workload_.hosts.count;
    // A presaved segment is stored here unless both of its replicas are elsewhere.
    const double needed = estimate_disk_bytes(workload_, scale_) * local_share * (2 - local_share);
    const auto available = static_cast<double>(std::filesystem::space(fleet_.get_directory()).available);
    if (needed > available) {
      throw Error(ErrorCode::disk_full,
                  fmt::format("the run needs up to {:.1f} GB but {} has {:.1f} GB free; see --work-dir", needed / 1e9,
                              options_.fleet.work_directory.string(), available / 1e9));
    }
  }

  void record_run() {
    recorder_.record_event("run", RunDescription{.name = workload_.name,
                                                 .seed = workload_.seed,
                                                 .duration_s = workload_.duration_s,
                                                 .warmup_s = workload_.warmup_s,
                                                 .host_count = workload_.hosts.count,
                                                 .site_count = workload_.hosts.site_count,
                                                 .encoder_budget = workload_.hosts.encoder_budget,
                                                 .has_store_quota = workload_.hosts.store_quota_bytes.has_value(),
                                                 .is_isolated = options_.fleet.is_isolated,
                                                 .scale = options_.scale,
                                                 .settings = options_.fleet.settings,
                                                 .part_count = split_.get_part_count(),
                                                 .reference_binary = reference_binary_});
    for (const FleetHost* host : local_hosts_) {
      recorder_.record_event("host", {{"host_index", host->index}, {"host", host->id}});
    }
  }

  /// Skips the remaining films once the loop has been stopped.
  void process_films(const std::function<void(std::size_t)>& process_film) {
    std::atomic<bool> is_interrupted = false;
    const auto work = [&](std::size_t index) {
      if (!is_interrupted) {
        process_film(index);
      }
    };
    try {
      run_until_complete(loop_, run_blocking(loop_, [&] { run_in_parallel(workload_.films.size(), work); }));
    } catch (const Error&) {
      is_interrupted = true;
      loop_.shut_down();
      throw;
    }
  }

  bool has_barrier() const { return split_.is_enabled() && !fleet_.get_etcd_url().empty(); }

  Task<> exchange_film_ids() {
    if (has_barrier()) {
      for (const Json& ids : co_await PartBarrier(loop_, split_).exchange_values("hashed", films_.list_film_ids())) {
        films_.set_film_ids(ids.get<FilmLibrary::FilmIds>());
      }
    }
  }

  /// Returns the Unix time at which all parts continue.
  Task<double> wait_for_parts(std::string step) {
    if (!has_barrier()) {
      co_return get_unix_time_s();
    }
    co_return co_await PartBarrier(loop_, split_).wait_for_parts(std::move(step));
  }

  Task<> start_fleet() {
    const double common_start_s = co_await wait_for_parts("prepared");
    co_await loop_.sleep_for(from_seconds(common_start_s - get_unix_time_s()));
    fmt::print(stderr, "starting {} of {} hosts\n", local_hosts_.size(), workload_.hosts.count);
    const double start_time_s = get_unix_time_s();
    co_await fleet_.start();
    if (!local_hosts_.empty()) {
      recorder_.record_event("hosts_converged", {{"start_time", start_time_s}});
    }
    for (const FleetHost& host : fleet_.get_hosts()) {
      viewers_.host_urls.push_back(host.url);
    }
  }

  Task<> add_films() {
    fmt::print(stderr, "adding the films\n");
    std::vector<Future<>> additions;
    for (std::size_t index = 0; index < workload_.films.size(); ++index) {
      if (const auto swarm = films_.find_swarm(index)) {
        additions.push_back(start_task(loop_, add_film(index, *swarm)));
      }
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

  Task<> add_film(std::size_t film_index, SwarmIndex swarm) {
    const Subscription permit = co_await indexing_limit_.acquire();
    const std::vector<const FleetHost*> hosts = fleet_.list_initial_hosts();
    for (const FleetHost* host : options_.fleet.is_isolated ? hosts : std::vector{hosts[film_index % hosts.size()]}) {
      const TimePoint start_time = loop_.now();
      const FilmId id = co_await fleet_.get_admin_client().add_film(host->url, swarms_.make_metainfo(swarm));
      recorder_.record_event("film_ready", {{"film", id}, {"index_s", loop_.now() - start_time}});
      if (workload_.films[film_index].is_kept) {
        co_await fleet_.get_admin_client().wait_until_kept(host->url, id);
      }
    }
    swarms_.set_online(swarm, !workload_.films[film_index].is_kept);
  }

  Task<TimePoint> wait_for_start() {
    start_time_s_ = split_.start_time_s ? *split_.start_time_s : co_await wait_for_parts("indexed");
    const double ready_time_s = split_.is_enabled() ? get_unix_time_s() : start_time_s_;
    if (ready_time_s > start_time_s_) {
      throw Error(ErrorCode::timeout,
                  fmt::format("this part was ready {:.0f} s after the start time", ready_time_s - start_time_s_));
    }
    const TimePoint start_time = loop_.now() + from_seconds(start_time_s_ - ready_time_s);
    fmt::print(stderr, "the workload starts in {:.0f} s\n", start_time_s_ - ready_time_s);
    co_await loop_.sleep_for(start_time - loop_.now());
    co_return start_time;
  }

  Task<> replay_workload() {
    sampler_.emplace(recorder_);
    faults_.emplace(
        FaultInjector::Targets{loop_, recorder_, fleet_, *sampler_, films_, [this] { return find_busiest_host(); }},
        workload_);
    if (split_.is_enabled()) {
      bare_transfers_.emplace(loop_, split_);
    }
    const TimePoint start_time = co_await wait_for_start();
    const TimePoint end_time = start_time + from_seconds(workload_.duration_s);
    const SwarmCounters before = swarms_.get_total_counters();
    start_viewers(start_time);
    const std::vector<Future<>> tasks = start_tasks(start_time, end_time);
    while (loop_.now() < end_time) {
      fmt::print(stderr, "{}: {:.0f} of {:.0f} s\n", workload_.name, to_seconds(loop_.now() - start_time),
                 workload_.duration_s);
      co_await loop_.sleep_for(std::min(progress_interval, end_time - loop_.now()));
      fleet_.check_processes();
    }
    std::ranges::for_each(viewer_threads_, &ViewerThread::stop_viewers);
    const SwarmCounters after = swarms_.get_total_counters();
    recorder_.record_event("swarm_totals", {{"sent_bytes", after.sent_bytes - before.sent_bytes},
                                            {"wasted_bytes", after.wasted_bytes - before.wasted_bytes}});
    co_await loop_.sleep_for(shutdown_delay);
    for (const Future<>& task : tasks) {
      if (task.is_ready()) {
        task.get_result();
      }
    }
  }

  std::vector<Future<>> start_tasks(TimePoint start_time, TimePoint end_time) {
    std::vector<Future<>> tasks;
    for (const FleetHost* host : local_hosts_) {
      if (!host->is_initially_absent) {
        sampler_->add_host_process(host->index, *host->process->get_pid());
        tasks.push_back(start_task(loop_, count_messages(*host, end_time)));
      }
    }
    for (int index = 0; fleet_.find_etcd_member(index) != nullptr; ++index) {
      tasks.push_back(start_task(loop_, measure_etcd_member(*fleet_.find_etcd_member(index), end_time)));
    }
    for (std::size_t index = 0; index < workload_.faults.size(); ++index) {
      tasks.push_back(start_task(loop_, faults_->inject_fault(index, start_time)));
    }
    if (bare_transfers_) {
      tasks.push_back(start_task(loop_, bare_transfers_->measure_transfers(recorder_, list_segment_sizes(), end_time)));
    }
    if (split_.excuses_outages && !local_hosts_.empty()) {
      std::vector<int> indexes(local_hosts_.size());
      std::ranges::transform(local_hosts_, indexes.begin(), &FleetHost::index);
      tasks.push_back(start_task(loop_, bare_transfers_->detect_outages(recorder_, std::move(indexes), end_time)));
    }
    return tasks;
  }

  /// Returns, for each local viewer, the mean size of a segment of the rendition that it opens.
  std::vector<std::int64_t> list_segment_sizes() const {
    std::vector<std::int64_t> sizes;
    for (const ViewerSpec* viewer : films_.get_local_viewers()) {
      const FilmSpec& film = workload_.films[viewer->film_index];
      const auto segment_count = static_cast<double>(viewers_.films[viewer->film_index].timeline.get_segment_count());
      sizes.push_back(std::llround(get_byte_rate(film, viewer->actions.front().rendition, scale_) *
                                   film.content.duration_s / segment_count));
    }
    return sizes;
  }

  void start_viewers(TimePoint start_time) {
    const std::vector<const ViewerSpec*>& viewers = films_.get_local_viewers();
    const std::size_t thread_count =
        std::min(list_allowed_cpus().size(), (viewers.size() + viewers_per_thread - 1) / viewers_per_thread);
    std::vector<std::vector<const ViewerSpec*>> shares(thread_count);
    for (std::size_t index = 0; index < viewers.size(); ++index) {
      shares[index % thread_count].push_back(viewers[index]);
    }
    for (const auto& share : shares) {
      viewer_threads_.emplace_back(viewers_).start_viewers(share, workload_.seed, start_time);
    }
  }

  /// Leaves out a host that has been restarted or does not answer.
  Task<> count_messages(const FleetHost& host, TimePoint end_time) {
    const auto read_count = [&] {
      return fleet_.get_admin_client().read_metric(host.url, "playhead_rpc_messages_total");
    };
    const std::optional<pid_t> pid = host.process->get_pid();
    const std::optional<double> before = co_await read_count();
    co_await loop_.sleep_for(end_time - loop_.now());
    const std::optional<double> after = co_await read_count();
    if (before && after && host.process->get_pid() == pid) {
      recorder_.record_event("host_messages", {{"host_index", host.index}, {"count", *after - *before}});
    }
  }

  /// Leaves out a member that has been restarted.
  Task<> measure_etcd_member(const LoggedProcess& member, TimePoint end_time) {
    const pid_t pid = *member.get_pid();
    const std::optional<ProcessStatus> before = read_process_status(pid);
    co_await loop_.sleep_for(end_time - loop_.now());
    if (const auto after = read_process_status(pid); before && after && member.get_pid() == pid) {
      recorder_.record_event("etcd_usage", {{"cpu_s", after->cpu_s - before->cpu_s}});
    }
  }

  /// The parts of a split run cannot compare their hosts, so they agree on the owner of the busiest film.
  int find_busiest_host() {
    if (split_.is_enabled()) {
      return presaver_.find_owner(films_.get_busiest_film()).index;
    }
    const auto get_load = [this](const FleetHost* host) {
      std::int64_t viewer_count = 0;
      for (ViewerThread& thread : viewer_threads_) {
        viewer_count += thread.count_viewers(host->index);
      }
      return std::pair(sampler_->list_active_encoders(host->index, 2s).size(), viewer_count);
    };
    return std::ranges::max(local_hosts_, {}, get_load)->index;
  }

  void write_history() {
    fmt::print(stderr, "reading the stores and merging the logs\n");
    sampler_.reset();
    record_store_contents(local_hosts_, recorder_);
    recorder_.record_event("run_ended", {{"part_index", split_.part_index}});
    recorder_.flush();
    std::vector<EventLog> logs{{recorder_path_}};
    for (const FleetHost* host : local_hosts_) {
      logs.push_back({host->process->get_log_path(), {{"host_index", host->index}}});
    }
    merge_logs(logs, start_time_s_, options_.output_directory / history_file_name);
  }

  EventLoop& loop_;
  const BenchmarkOptions& options_;
  const Split& split_ = options_.fleet.split;
  Scale scale_ = options_.scale.value_or(Scale());
  std::filesystem::path reference_binary_ = find_reference_binary(options_.fleet);
  Workload workload_ = scale_.apply(load_workload(options_.workload_file));
  Fleet fleet_{loop_, make_fleet_options(options_, workload_)};
  std::vector<const FleetHost*> local_hosts_ = fleet_.list_local_hosts();
  std::filesystem::path recorder_path_ = options_.output_directory / "logs" / "simulator.log";
  Recorder recorder_{recorder_path_};
  Presaver presaver_{fleet_, options_.fleet.is_isolated, recorder_};
  FilmLibrary films_{workload_, split_, {scale_.byte_divisor, reference_binary_}, recorder_};
  SwarmNetwork& swarms_ = films_.get_swarms();
  Semaphore indexing_limit_{loop_, std::min(max_concurrent_index_count, 2 * fleet_.get_hosts().size())};
  ViewerEnvironment viewers_{
      .recorder = recorder_,
      .films = films_.get_viewed_films(),
      .list_deployed_hosts = [this] { return workload_.list_deployed_hosts(get_unix_time_s() - start_time_s_); },
      .viewer_token = fleet_.make_token("viewer"),
      .find_best_floor_s = std::bind_front(&FilmLibrary::find_best_floor_s, &films_),
      .observe_swarm = std::bind_front(&FilmLibrary::observe_swarm, &films_),
      .make_download_probe = std::bind_front(&FilmLibrary::make_download_probe, &films_),
      .byte_divisor = scale_.byte_divisor};
  std::deque<ViewerThread> viewer_threads_;
  std::optional<ProcessSampler> sampler_;
  std::optional<FaultInjector> faults_;
  std::optional<BareTransfers> bare_transfers_;
  double start_time_s_ = 0;
};

}  // namespace

void run_benchmark(EventLoop& loop, const BenchmarkOptions& options) { Benchmark(loop, options).run(); }

}  // namespace playhead::sim
