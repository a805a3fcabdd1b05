#include "cli/host.hpp"

#include <condition_variable>
#include <csignal>
#include <ranges>
#include <thread>

#include <boost/algorithm/string/split.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <fcntl.h>
#include <sys/file.h>

#include "cli/free_memory.hpp"
#include "cli/replace_process.hpp"
#include "cli/roles/coordination.hpp"
#include "cli/roles/production.hpp"
#include "cli/secret_file.hpp"
#include "cluster/membership/slow_host_detector.hpp"
#include "core/future.hpp"
#include "core/log.hpp"
#include "core/process_limits.hpp"
#include "edge/viewing/load_shedder.hpp"
#include "encoder_host/host_health.hpp"
#include "film_owner/idle_preparer.hpp"
#include "indexing/film_scanner.hpp"
#include "library/handover.hpp"
#include "members/member_store.hpp"
#include "migration/data_directory.hpp"
#include "migration/legacy_catalogue.hpp"
#include "net/rpc/socket_rpc.hpp"
#include "replication/spare_space.hpp"
#include "source/fleet_source_manager.hpp"
#include "store/segment_store.hpp"
#include "swarm/bittorrent_swarm.hpp"
#include "swarm/transport/address_filter.hpp"

namespace playhead {
namespace {

/// Leaves threads for checksums and parsing while every user of the disk waits for it.
constexpr std::size_t blocking_thread_count = 48;
/// How long a request waits for the host to start. With the edge's own hold, it stays within the 15 s of P7.
constexpr Duration start_hold_timeout = 2s;
constexpr Duration final_response_timeout = 2s;
constexpr Duration shutdown_timeout = 15s;

/// Retries for a moment, because a host that has just been killed holds the lock until it has exited.
FileDescriptor lock_data_directory(const std::filesystem::path& directory) {
  FileDescriptor lock = open_file(directory, O_RDONLY | O_DIRECTORY);
  for (int attempt = 0; ::flock(lock.get(), LOCK_EX | LOCK_NB) != 0; ++attempt) {
    if (attempt == 100) {
      throw Error(ErrorCode::conflict, fmt::format("another host is using the data directory {}", directory.string()));
    }
    std::this_thread::sleep_for(20ms);
  }
  return lock;
}

std::vector<std::string> list_interface_addresses(const HostPort& bound_address) {
  std::vector<std::string> addresses;
  if (bound_address.host == "0.0.0.0" || bound_address.host == "::") {
    for (const IpNetwork& network : list_interface_networks()) {
      // At another host, a loopback address would name that host's machine.
      if (const IpAddress& address = network.get_address();
          !address.is_loopback() &&
          (address.is_v4() || (bound_address.host == "::" && !address.to_v6().is_link_local()))) {
        addresses.push_back(HostPort{address.to_string(), bound_address.port}.to_string());
      }
    }
  }
  return addresses;
}

bool is_loopback_url(const std::string& url) {
  try {
    return is_loopback_host(parse_authority(url).host);
  } catch (const Error&) {
    return false;
  }
}

HostInfo describe_local_host(const Config& config, const HostPort& bound_address) {
  const HostPort address = config.advertise.empty() ? bound_address : parse_host_port(config.advertise);
  config.check_reachability();
  std::string public_url = config.public_url.empty() ? "http://" + address.to_string() : config.public_url;
  public_url.erase(public_url.find_last_not_of('/') + 1);
  return {.id = HostId(address.to_string()),
          .public_url = public_url,
          .profile = query_encoder_profile(config.encoder),
          .fleet_version = torrent_owner_fleet_version,
          .interface_addresses = list_interface_addresses(bound_address),
          .site = config.cluster.site,
          .rack = config.cluster.rack,
          .quota_bytes = config.store.quota_bytes,
          .has_replica_sets = true};
}

ClusterOptions make_cluster_options(const Config& config) {
  ClusterOptions options = config.cluster;
  options.trash_retention = config.store.trash_retention;
  return options;
}

/// Ends the process unless `stop` is requested within `shutdown_timeout`. A thread in a hung write cannot be joined.
void exit_after_shutdown_timeout(const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  if (!std::condition_variable_any().wait_for(lock, stop, shutdown_timeout, [&] { return stop.stop_requested(); })) {
    log_error("shutdown_timed_out");
    std::_Exit(EXIT_FAILURE);
  }
}

/// The composition root. Each member may refer to those before it.
class Host {
 public:
  explicit Host(const Config& config) : config_(config) {}

  ~Host() {
    shutdown_watchdog_ = std::jthread(exit_after_shutdown_timeout);
    server_.stop();
    loop_.shut_down();
  }

  /// Returns whether the host has stopped in order to restart.
  bool run() {
    protect_etcd_addresses();
    swarm_->set_fleet_addresses({server_.get_address().to_string()});
    const auto hosts = std::views::keys(membership_.get_hosts());
    protect_host_addresses({hosts.begin(), hosts.end()});
    rpc_.allow_plaintext([this](const HostId& id) {
      const auto host = membership_.get_hosts().find(id);
      return host != membership_.get_hosts().end() && host->second.fleet_version == 0;
    });
    rpc_.limit_background_rate(std::bind_front(&Edge::get_background_rate, &edge_));
    server_.start({.handle_request =
                       [this](HttpRequest request, std::stop_token disconnected) {
                         return handle_request(std::move(request), std::move(disconnected), loop_.now());
                       },
                   .allows_upload = std::bind_front(&Edge::allows_upload, &edge_),
                   .accept_upgrade = std::bind_front(&SocketRpc::accept_upgrade, &rpc_),
                   .resume_response = std::bind_front(&Host::resume_response, this),
                   .low_priority = {&is_open_of_new_viewer, std::bind_front(&Host::handle_request, this),
                                    max_open_hold_time, &shed_queued_open}});
    log_info("listening", {{"address", server_.get_address().to_string()}, {"profile", info_.profile}});
    wait_for_signal();
    run_until_complete(loop_, serve_and_drain());
    return is_restarting_;
  }

 private:
  std::string find_remote_site(const HostId& id) const {
    const auto host = membership_.get_hosts().find(id);
    return host == membership_.get_hosts().end() || host->second.site == info_.site ? "" : host->second.site;
  }

  Task<> serve_and_drain() {
    co_await cluster_.start();
    started_.set_value();
    source_manager_.start();
    coordination_.start_idle_preparation({std::bind_front(&Library::list_whole_films, &library_),
                                          std::bind_front(&SpareSpace::can_store, &spare_space_),
                                          config_.encoder.backend.name != "simulated"});
    cluster_.start_scrub(config_.source.check_interval / 2);
    loop_.supervise("store.probe_disk", [this] {
      return storage_.probe_periodically(std::clamp<Duration>(config_.source.check_interval / 4, 5s, 30s),
                                         [this] { health_.report_failure(); });
    });
    slow_host_detector_.start();
    loop_.supervise("host.return_free_memory", [this] { return return_free_memory(loop_); });
    co_await termination_requested_.get();
    log_info("drain_begun");
    co_await edge_.finish_streams();
    co_await cluster_.begin_drain();
    const auto viewers_moved = start_task(loop_, edge_.drain());
    co_await coordination_.drain();
    co_await viewers_moved.get();
    co_await edge_.hand_over_member_state();
    co_await edge_.finish_plain_responses(config_.edge.drain_timeout);
    server_.store_unresumable_responses();
    co_await edge_.finish_plain_responses(config_.edge.hold_timeout);
    co_await cluster_.leave();
    server_.stop_accepting();
    co_await server_.wait_for_responses(final_response_timeout);
    log_info("drain_finished");
  }

  Task<HttpResponse> handle_request(HttpRequest request, std::stop_token disconnected, TimePoint received_at) {
    if (request.target == rpc_path) {
      co_return rpc_.refuse_plain_request(request);
    }
    try {
      co_await started_.get(loop_.now() + start_hold_timeout, disconnected);
    } catch (const Error&) {
      co_return refuse_while_starting(request);
    }
    co_return co_await edge_.handle_request(std::move(request), std::move(disconnected), received_at);
  }

  Task<HttpResponse> resume_response(HttpRequest request, HttpResponse rest, std::stop_token disconnected) {
    co_await started_.get(no_deadline, disconnected);
    co_return co_await edge_.resume_response(std::move(request), std::move(rest), std::move(disconnected));
  }

  void wait_for_signal() {
    signals_.async_wait([this](const boost::system::error_code& error, int signal) {
      if (!error) {
        handle_signal(signal);
        wait_for_signal();
      }
    });
  }

  void handle_signal(int signal) {
    if (signal == SIGHUP) {
      reload_secrets();
    } else if (termination_requested_.is_ready() && !std::exchange(is_restarting_, false)) {
      loop_.stop();
    } else {
      termination_requested_.set_value();
    }
  }

  void reload_secrets() {
    try {
      secrets_ = read_secret_file(config_.get_secret_path());
      rpc_.on_secrets_changed();
      log_info("secrets_reloaded", {{"count", secrets_.values.size()}});
    } catch (const std::exception& exception) {
      log_error("secrets_not_reloaded", {{"reason", exception.what()}});
    }
  }

  void handle_health_change() {
    const std::optional<Error>& failure = health_.get_failure();
    cluster_.set_unhealthy(failure.has_value());
    if (failure && failure->get_code() == ErrorCode::profile_mismatch && !termination_requested_.is_ready()) {
      log_warning("restarting_after_upgrade");
      is_restarting_ = true;
      termination_requested_.set_value();
    }
  }

  Json describe_host() const {
    Json description = cluster_.describe_host();
    description.update(coordination_.describe_host());
    description["sickness"] = health_.get_failure() ? Json(health_.get_failure()->what()) : Json();
    description["slowness"] = slow_host_detector_.describe_slowness();
    return description;
  }

  void protect_etcd_addresses() {
    const std::set<std::string>& urls = cluster_.get_etcd_addresses().get_urls();
    swarm_->set_fleet_addresses({urls.begin(), urls.end()});
  }

  void protect_host_addresses(const std::set<HostId>& hosts) {
    std::vector<std::string> addresses;
    for (const HostId& id : hosts) {
      addresses.push_back(id.value);
      if (!membership_.get_hosts().contains(id)) {
        continue;
      }
      const HostInfo& host = membership_.get_hosts().at(id);
      // With `loopback_only`, no name but localhost may be looked up.
      if (!host.public_url.ends_with("//" + id.value) &&
          (!config_.swarm.loopback_only || is_loopback_url(host.public_url))) {
        addresses.push_back(host.public_url);
      }
      std::ranges::copy(host.interface_addresses, std::back_inserter(addresses));
    }
    swarm_->set_fleet_addresses(std::move(addresses));
  }

  Task<std::shared_ptr<const MediaIndex>> load_media_index(FilmId film, ProfileId profile) {
    return indexes_.load_media_index(std::move(film), std::move(profile), {});
  }

  std::jthread shutdown_watchdog_;
  const Config& config_;
  const std::filesystem::path& directory_ = config_.data_directory;
  Secrets secrets_ = read_secret_file(config_.get_secret_path());
  EventLoop loop_{blocking_thread_count};
  boost::asio::signal_set signals_{loop_.get_io_context(), SIGTERM, SIGINT, SIGHUP};
  Future<> started_{loop_};
  Future<> termination_requested_{loop_};
  bool is_restarting_ = false;

  HttpServer server_{loop_, parse_host_port(config_.listen), config_.http};
  HostInfo info_ = describe_local_host(config_, server_.get_address());
  SocketRpc rpc_{loop_, info_.id, secrets_, std::bind_front(&Host::find_remote_site, this)};
  Storage storage_{loop_, convert_data_directory(get_system_disk(), directory_), config_.store};
  Cluster cluster_{loop_, rpc_, storage_, info_, directory_, make_cluster_options(config_)};
  LegacyCatalogue legacy_catalogue_{cluster_.get_film_catalogue()};
  Rpc& film_rpc_ = cluster_.get_film_rpc();
  Membership& membership_ = cluster_.get_membership();
  Catalogue& catalogue_ = cluster_.get_catalogue();
  SegmentService& segments_ = cluster_.get_segments();
  std::unique_ptr<Swarm> swarm_ = make_swarm(loop_, storage_.get_quota(), directory_, config_.swarm);
  FleetSourceManager source_manager_{{{loop_, film_rpc_, cluster_.get_host_directory(), catalogue_, config_.source,
                                       std::bind_front(&Cluster::find_fleet_id, &cluster_)},
                                      *swarm_,
                                      storage_.get_segment_store(),
                                      storage_.get_source_store(),
                                      storage_.get_quota(),
                                      storage_.get_library_space(),
                                      std::bind_front(&Host::load_media_index, this),
                                      config_.cluster.repair_bytes_per_second,
                                      StateFiles(storage_.get_disk(), directory_),
                                      config_.store.trash_retention}};
  Library& library_ = source_manager_.get_library();
  Subscription fleet_changes_ =
      cluster_.get_host_directory().subscribe_hosts(std::bind_front(&Host::protect_host_addresses, this));
  Subscription etcd_changes_ = cluster_.get_etcd_addresses().subscribe([this] { protect_etcd_addresses(); });
  Production production_{loop_,     film_rpc_,       membership_, catalogue_,
                         segments_, source_manager_, directory_,  config_.encoder};
  HostHealth health_{loop_,
                     {std::bind_front(&WorkerLauncher::check_workers, &production_.get_launcher()),
                      std::bind_front(&Storage::check_disk, &storage_)},
                     [this] { handle_health_change(); }};
  SlowHostDetector slow_host_detector_{loop_,
                                       rpc_,
                                       cluster_.get_host_directory(),
                                       make_disk_probe(loop_, storage_.get_disk(), directory_),
                                       make_cpu_probe(loop_),
                                       std::bind_front(&Cluster::set_slow_resource, &cluster_)};
  Subscription worker_failures_ = production_.get_launcher().subscribe([this] { health_.report_failure(); });
  Subscription disk_failures_ =
      storage_.get_segment_store().get_disk_monitor().subscribe_failures([this] { health_.report_failure(); });
  FilmIndexes& indexes_ = production_.get_indexes();
  Coordination coordination_ = Coordination(loop_, film_rpc_, membership_, catalogue_, segments_, source_manager_,
                                            indexes_, production_.get_jobs(), config_.coordination);
  SpareSpace spare_space_{loop_, rpc_, cluster_.get_host_directory(), storage_};
  FilmScanner scanner_{
      {rpc_, membership_, catalogue_, segments_, library_, std::bind_front(&Coordination::has_viewers, &coordination_)},
      config_.encoder.scan_delay};
  MemberStore members_{rpc_, cluster_, StateFiles(storage_.get_disk(), directory_)};
  Handover handover_{rpc_,
                     cluster_,
                     source_manager_.get_copy_handover(),
                     source_manager_.get_posters(),
                     std::bind_front(&MemberStore::count_shards_awaiting_copies, &members_),
                     directory_};
  Edge edge_{{loop_, rpc_, membership_, catalogue_, cluster_.get_revocations(), members_,
              production_.get_servable_segments(), library_, indexes_, coordination_.get_owner_client(), secrets_,
              config_.edge, [this] { return coordination_.describe_placement(); }, [this] { return describe_host(); },
              std::bind_front(&FilmSourceManager::read_stored, &source_manager_),
              StateFiles(storage_.get_disk(), config_.data_directory), &handover_, &source_manager_.get_transfer(),
              &source_manager_.get_posters()}};
};

[[noreturn]] void restart_program(const Config& config) {
  std::vector<std::string> arguments;
  boost::split(arguments, read_file("/proc/self/cmdline"), [](char character) { return character == '\0'; });
  arguments.pop_back();
  arguments.front() = config.encoder.worker_program.parent_path() / "playhead";
  replace_process(std::move(arguments));
}

}  // namespace

void run_host(const Config& config) {
  set_log_level(config.log_level);
  raise_descriptor_limit();
  // The host outlives the reader of its log.
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  get_system_disk().create_directories(config.data_directory);
  get_system_disk().sync(config.data_directory / "..");
  const FileDescriptor lock = lock_data_directory(config.data_directory);
  create_secret_file(config.get_secret_path());
  if (Host(config).run()) {
    restart_program(config);
  }
}

}  // namespace playhead
