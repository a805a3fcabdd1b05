#include "sim/fleet/fleet.hpp"

#include <csignal>
#include <random>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "core/hash.hpp"

namespace playhead::sim {
namespace {

constexpr Duration start_timeout = 2min;

/// Each address is a random one of 127.254.0.0/16, so no other socket takes its port while the process is down.
HostPort find_free_address() {
  const boost::asio::ip::address_v4 address(0x7ffe0000 | (std::random_device()() & 0xffff));
  boost::asio::io_context io_context;
  return {address.to_string(), boost::asio::ip::tcp::acceptor(io_context, {address, 0}).local_endpoint().port()};
}

/// A bundle has its own etcd beside the programs.
std::string find_etcd_program() {
  const std::filesystem::path bundled = get_executable_directory() / "etcd";
  return std::filesystem::exists(bundled) ? bundled.string() : "etcd";
}

/// Returns an empty list for each host if they must share the cores.
std::vector<std::vector<int>> assign_cpus(const FleetOptions& options) {
  int host_count = 0;
  for (int index = 0; index < options.hosts.count; ++index) {
    host_count += options.split.runs_host(index) ? 1 : 0;
  }
  const int core_count = host_count * options.hosts.cores;
  const std::vector<int> allowed = list_allowed_cpus();
  std::vector<std::vector<int>> assigned(host_count);
  if (std::ssize(allowed) < core_count) {
    fmt::print(stderr, "note: {} hosts need {} cores but only {} are available, so the hosts share them\n", host_count,
               core_count, allowed.size());
    return assigned;
  }
  for (int index = 0; index < core_count; ++index) {
    assigned[index / options.hosts.cores].push_back(allowed[index]);
  }
  return assigned;
}

}  // namespace

Fleet::Fleet(EventLoop& loop, FleetOptions options)
    : loop_(loop),
      options_(std::move(options)),

      directory_(options_.work_directory / ("playhead-sim-" + encode_hex(generate_random_bytes(6)))),
      directory_removal_([directory = directory_] { std::filesystem::remove_all(directory); }) {
  if (options_.log_directory.empty()) {
    options_.log_directory = directory_;
  }
  std::filesystem::create_directories(directory_);
  std::filesystem::permissions(directory_, std::filesystem::perms::owner_all);
  std::filesystem::create_directories(options_.log_directory);
  if (options_.secret_file.empty()) {
    options_.secret_file = directory_ / "secret";
    write_file(options_.secret_file, encode_hex(generate_random_bytes(32)));
  }
  if (options_.split.is_enabled() &&
      !boost::asio::ip::make_address(options_.split.resolve_bind_address()).is_loopback()) {
    options_.optional_settings.emplace_back("swarm.allowed_networks=0.0.0.0/0");
  }
  std::erase_if(options_.optional_settings, [this](const std::string& setting) { return !accepts_setting(setting); });
  admin_.emplace(loop, make_token("admin"));
  has_site_labels_ = options_.hosts.site_count > 1 && accepts_setting("cluster.site=site-0");
  configure_relay();
  options_.split.validate(options_.hosts.count);
  etcd_url_ = options_.hosts.count > 1 && !options_.is_isolated ? configure_etcd() : "";
  if (options_.split.is_enabled() && etcd_url_.empty() && !options_.split.start_time_s) {
    throw Error(ErrorCode::bad_request, "a split run of one host or of isolated hosts needs --start-time");
  }
  std::vector<std::vector<int>> cpu_sets = assign_cpus(options_);
  for (int index = 0; index < options_.hosts.count; ++index) {
    add_host(index, cpu_sets);
  }
  if (relay_) {
    relay_->start();
  }
}

bool Fleet::may_become_slow(int host_index, SlowCause cause) const {
  return std::ranges::any_of(options_.faults, [&](const Fault& fault) {
    return fault.type == FaultType::slow_host && fault.cause == cause && fault.host.value_or(host_index) == host_index;
  });
}

std::filesystem::path Fleet::get_sync_delay_path(int host_index) const {
  return directory_ / fmt::format("host-{}-sync-delay", host_index);
}

void Fleet::configure_relay() {
  const HostsSpec& hosts = options_.hosts;
  const auto needs_relay = [](const Fault& fault) {
    return fault.type == FaultType::partition || (fault.type == FaultType::slow_host && fault.cause == SlowCause::loss);
  };
  if (hosts.site_rtt_ms > 0 || hosts.link_mbit_s > 0 || std::ranges::any_of(options_.faults, needs_relay)) {
    relay_.emplace(
        NetworkRelay::Options{from_seconds(hosts.site_rtt_ms / 1000), hosts.link_mbit_s * 1e6 / 8, options_.seed});
  }
}

bool Fleet::accepts_setting(const std::string& setting) const {
  return ChildProcess({.arguments = {options_.playhead_binary, "config", "--set", setting}, .descriptors = {}})
      .wait_for_exit()
      .is_success();
}

HostPort Fleet::get_bind_address(const HostPort& address) const {
  return {options_.split.is_enabled() ? options_.split.resolve_bind_address() : address.host, address.port};
}

/// Member i is in site i. With an even number of sites, one more member is outside of them.
std::string Fleet::configure_etcd() {
  const Split& split = options_.split;
  const int member_count = std::min(options_.hosts.site_count / 2 * 2 + 1, max_etcd_member_count);
  std::vector<std::string> peer_urls;
  std::vector<std::string> members;
  members.reserve(member_count);
  for (int index = 0; index < member_count; ++index) {
    members.push_back(
        fmt::format("member-{}={}", index, peer_urls.emplace_back("http://" + find_free_address().to_string())));
  }
  std::vector<std::string> urls;
  for (int index = 0; index < member_count; ++index) {
    const HostPort address = split.is_enabled() ? split.get_etcd_address(index) : find_free_address();
    const std::string& url = urls.emplace_back("http://" + address.to_string());
    const std::string name = index == 0 ? "etcd" : fmt::format("etcd-{}", index);
    if (split.runs_etcd()) {
      etcd_members_
          .emplace_back(
              ChildOptions{{find_etcd_program(), "--name", fmt::format("member-{}", index), "--data-dir",
                            directory_ / name, "--listen-client-urls",
                            "http://" + get_bind_address(address).to_string(), "--advertise-client-urls", url,
                            "--listen-peer-urls", peer_urls[index], "--initial-advertise-peer-urls", peer_urls[index],
                            "--initial-cluster", fmt::format("{}", fmt::join(members, ","))}},
              options_.log_directory / (name + ".log"))
          .start();
    }
  }
  return fmt::format("{}", fmt::join(urls, ","));
}

void Fleet::add_host(int index, std::vector<std::vector<int>>& free_cpu_sets) {
  const Split& split = options_.split;
  const auto choose_address = [&](int port_offset) {
    return split.is_enabled() ? split.get_host_address(index, port_offset) : find_free_address();
  };
  const HostPort address = choose_address(0);
  const HostPort advertised = relay_ ? choose_address(1) : address;
  const bool relays_viewers = options_.hosts.link_mbit_s > 0 || may_become_slow(index, SlowCause::loss);
  const int site_index = options_.hosts.get_site_index(index);
  FleetHost& host = hosts_.emplace_back(index, "http://" + (relays_viewers ? advertised : address).to_string(),
                                        HostId(advertised.to_string()), directory_ / fmt::format("host-{}", index),
                                        has_site_labels_ ? fmt::format("site-{}", site_index) : "");
  host.is_initially_absent = std::ranges::any_of(options_.faults, [index](const Fault& fault) {
    return fault.type == FaultType::start_hosts && fault.host == index;
  });
  if (relay_) {
    relay_->add_host(host.id, site_index);
  }
  if (!split.runs_host(index)) {
    return;
  }
  if (relay_) {
    relay_->add_listener(host.id, get_bind_address(advertised), address);
  }
  configure_process(host, get_bind_address(address), std::move(free_cpu_sets.back()));
  free_cpu_sets.pop_back();
}

void Fleet::configure_process(FleetHost& host, const HostPort& bind_address, std::vector<int> cpus) {
  std::vector<std::string> settings{
      "listen=" + bind_address.to_string(),
      "advertise=" + host.id.value,
      "public_url=" + host.url,
      "data_dir=" + host.data_directory.string(),
      "secret_file=" + get_secret_path().string(),
      "cluster.etcd=" + etcd_url_,
      fmt::format("encoder.budget={}", options_.hosts.encoder_budget),
      fmt::format("encoder.cores={}", options_.hosts.cores),
      fmt::format("store.quota_bytes={}", options_.hosts.store_quota_bytes.value_or(0)),
  };
  if (boost::asio::ip::make_address(bind_address.host).is_loopback()) {
    settings.emplace_back("swarm.loopback_only=true");
  } else {
    settings.insert(settings.end(),
                    {"swarm.dht_bootstrap_nodes=", "swarm.local_discovery=false", "swarm.port_mapping=false"});
  }
  if (!host.site.empty()) {
    settings.push_back("cluster.site=" + host.site);
  }
  settings.insert(settings.end(), options_.optional_settings.begin(), options_.optional_settings.end());
  settings.insert(settings.end(), options_.settings.begin(), options_.settings.end());
  ChildOptions child{.arguments = {options_.playhead_binary, "serve"}, .cpus = std::move(cpus)};
  if (may_become_slow(host.index, SlowCause::disk)) {
    const std::filesystem::path library =
        std::filesystem::canonical(get_executable_directory() / "../lib/playhead/playhead-sim-slow-disk.so");
    child.arguments.insert(child.arguments.begin(),
                           {"env", "LD_PRELOAD=" + library.string(),
                            "PLAYHEAD_SIM_SYNC_DELAY_FILE=" + get_sync_delay_path(host.index).string()});
  }
  for (const std::string& setting : settings) {
    child.arguments.insert(child.arguments.end(), {"--set", setting});
  }
  host.process =
      std::make_unique<LoggedProcess>(child, options_.log_directory / fmt::format("host-{}.log", host.index));
}

std::vector<const FleetHost*> Fleet::list_local_hosts() const {
  std::vector<const FleetHost*> local_hosts;
  for (const FleetHost& host : hosts_) {
    if (host.process) {
      local_hosts.push_back(&host);
    }
  }
  return local_hosts;
}

std::vector<const FleetHost*> Fleet::list_initial_hosts() const {
  std::vector<const FleetHost*> initial_hosts;
  for (const FleetHost& host : hosts_) {
    if (!host.is_initially_absent) {
      initial_hosts.push_back(&host);
    }
  }
  if (initial_hosts.empty()) {
    throw Error(ErrorCode::bad_request, "$.faults: start_hosts must leave at least one host to run from the start");
  }
  return initial_hosts;
}

LoggedProcess* Fleet::find_etcd_member(int site_index) {
  return site_index < std::ssize(etcd_members_) ? &etcd_members_[site_index] : nullptr;
}

Task<> Fleet::start() {
  std::vector<const FleetHost*> local_hosts = list_local_hosts();
  std::erase_if(local_hosts, [](const FleetHost* host) { return host->is_initially_absent; });
  for (const FleetHost* host : local_hosts) {
    host->process->start();
  }
  const Split& split = options_.split;
  const TimePoint deadline =
      loop_.now() + (split.start_time_s ? from_seconds(*split.start_time_s - get_unix_time_s()) : start_timeout);
  for (const FleetHost* host : local_hosts) {
    co_await wait_for_convergence(*host, deadline);
  }
  const std::vector<const FleetHost*> initial_hosts = list_initial_hosts();
  co_await wait_for_convergence(*initial_hosts.at(split.part_index % initial_hosts.size()), deadline);
}

Task<> Fleet::wait_for_convergence(const FleetHost& host, TimePoint deadline) {
  const double expected_count = options_.is_isolated ? 1 : static_cast<double>(list_initial_hosts().size());
  for (;; co_await loop_.sleep_for(100ms)) {
    const std::optional<double> host_count = co_await admin_->read_metric(host.url, "playhead_cluster_hosts");
    if (host_count == expected_count) {
      co_return;
    }
    check_processes();
    if (loop_.now() > deadline) {
      throw Error(ErrorCode::timeout, fmt::format("the fleet did not start in time: {} reports {} of {} hosts",
                                                  host.url, host_count.value_or(0), expected_count));
    }
  }
}

void Fleet::check_processes() {
  std::ranges::for_each(etcd_members_, &LoggedProcess::check_not_exited);
  for (const FleetHost* host : list_local_hosts()) {
    host->process->check_not_exited();
  }
}

void Fleet::kill() {
  // Reaping takes time, in which the remaining hosts would take over the work of those already killed.
  for (const FleetHost* host : list_local_hosts()) {
    host->process->send_signal(SIGKILL);
  }
  for (const FleetHost* host : list_local_hosts()) {
    host->process->kill();
  }
  etcd_members_.clear();
}

std::string Fleet::make_token(const std::string& role) const {
  const std::string line =
      capture_output({{options_.playhead_binary, "token", "--role", role, "--secret-file", get_secret_path()}});
  return line.substr(0, line.find('\n'));
}

Subscription Fleet::add_partition(const std::vector<int>& host_indexes) {
  std::set<HostId> ids;
  for (const int index : host_indexes) {
    ids.insert(hosts_.at(index).id);
  }
  return relay_->add_partition(std::move(ids));
}

void Fleet::set_loss_probability(int host_index, double probability) {
  relay_->set_loss_probability(hosts_.at(host_index).id, probability);
}

void Fleet::set_sync_delay(int host_index, Duration delay) const {
  write_file(get_sync_delay_path(host_index), std::string(delay / 1ms, ' '));
}

}  // namespace playhead::sim
