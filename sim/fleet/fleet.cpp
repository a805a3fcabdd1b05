#include "sim/fleet/fleet.hpp"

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

/// Returns an empty list for each host if they must share the cores.
std::vector<std::vector<int>> assign_cpus(const HostsSpec& hosts) {
  const std::vector<int> allowed = list_allowed_cpus();
  std::vector<std::vector<int>> assigned(hosts.count);
  if (std::ssize(allowed) < hosts.count * hosts.cores) {
    fmt::print(stderr, "note: {} hosts need {} cores but only {} are available, so the hosts share them\n", hosts.count,
               hosts.count * hosts.cores, allowed.size());
    return assigned;
  }
  for (int index = 0; index < hosts.count * hosts.cores; ++index) {
    assigned[index / hosts.cores].push_back(allowed[index]);
  }
  return assigned;
}

}  // namespace

Fleet::Fleet(EventLoop& loop, FleetOptions options)
    : loop_(loop),
      options_(std::move(options)),
      http_(loop),
      directory_(options_.work_directory / ("playhead-sim-" + encode_hex(generate_random_bytes(6)))),
      directory_removal_([directory = directory_] { std::filesystem::remove_all(directory); }) {
  if (options_.log_directory.empty()) {
    options_.log_directory = directory_;
  }
  std::filesystem::create_directories(directory_);
  std::filesystem::permissions(directory_, std::filesystem::perms::owner_all);
  std::filesystem::create_directories(options_.log_directory);
  write_file(get_secret_path(), encode_hex(generate_random_bytes(32)));
  if (options_.allows_partitions) {
    relay_.emplace();
  }
  const std::string etcd_url = options_.hosts.count > 1 && !options_.is_isolated ? configure_etcd() : "";
  for (int index = 0; std::vector<int>& cpus : assign_cpus(options_.hosts)) {
    configure_host(index++, etcd_url, std::move(cpus));
  }
}

std::string Fleet::configure_etcd() {
  std::string url = "http://" + find_free_address().to_string();
  const std::string peer_url = "http://" + find_free_address().to_string();
  etcd_.emplace(ChildOptions{{"etcd", "--data-dir", directory_ / "etcd", "--listen-client-urls", url,
                              "--advertise-client-urls", url, "--listen-peer-urls", peer_url,
                              "--initial-advertise-peer-urls", peer_url, "--initial-cluster", "default=" + peer_url}},
                options_.log_directory / "etcd.log");
  return url;
}

void Fleet::configure_host(int index, const std::string& etcd_url, std::vector<int> cpus) {
  const HostPort address = find_free_address();
  FleetHost& host = hosts_.emplace_back("http://" + address.to_string(),
                                        HostId((relay_ ? relay_->add_host(address) : address).to_string()),
                                        directory_ / fmt::format("host-{}", index));
  std::vector<std::string> settings{
      "listen=" + address.to_string(),
      "advertise=" + host.id.value,
      "public_url=" + host.url,
      "data_dir=" + host.data_directory.string(),
      "secret_file=" + get_secret_path().string(),
      "cluster.etcd=" + etcd_url,
      fmt::format("encoder.budget={}", options_.hosts.encoder_budget),
      fmt::format("encoder.cores={}", options_.hosts.cores),
      fmt::format("store.quota_bytes={}", options_.hosts.store_quota_bytes.value_or(0)),
  };
  settings.insert(settings.end(), options_.settings.begin(), options_.settings.end());
  ChildOptions child{.arguments = {options_.playhead_binary, "serve", "--loopback-only"}, .cpus = std::move(cpus)};
  for (const std::string& setting : settings) {
    child.arguments.insert(child.arguments.end(), {"--set", setting});
  }
  host.process = std::make_unique<LoggedProcess>(child, options_.log_directory / fmt::format("host-{}.log", index));
}

Task<> Fleet::start() {
  if (etcd_) {
    etcd_->start();
  }
  for (const FleetHost& host : hosts_) {
    host.process->start();
  }
  const HttpHeaders headers{{"Authorization", "Bearer " + make_token("admin")}};
  const std::string converged = fmt::format("\nplayhead_cluster_hosts {}\n", etcd_ ? hosts_.size() : 1);
  for (const FleetHost& host : hosts_) {
    co_await wait_for_reply({.target = host.url + "/metrics", .headers = headers}, converged);
  }
}

Task<> Fleet::wait_for_reply(HttpRequest request, std::string expected_text) {
  std::string last_outcome;
  for (const TimePoint deadline = loop_.now() + start_timeout; loop_.now() < deadline; co_await loop_.sleep_for(50ms)) {
    try {
      const HttpResponse response = co_await http_.send(request, 5s);
      if (response.body.view().find(expected_text) != std::string_view::npos) {
        co_return;
      }
      last_outcome = fmt::format("status {}", response.status);
    } catch (const Error& error) {
      last_outcome = error.what();
    }
    check_processes();
  }
  throw Error(ErrorCode::timeout,
              fmt::format("{} never showed {}: {}", request.target, dump_json(expected_text), last_outcome));
}

void Fleet::check_processes() {
  if (etcd_) {
    etcd_->check_not_exited();
  }
  for (const FleetHost& host : hosts_) {
    host.process->check_not_exited();
  }
}

void Fleet::kill() {
  for (const FleetHost& host : hosts_) {
    host.process->kill();
  }
  etcd_.reset();
}

std::string Fleet::make_token(const std::string& role) const {
  const std::string line =
      capture_output({{options_.playhead_binary, "token", "--role", role, "--secret-file", get_secret_path()}});
  return line.substr(0, line.find('\n'));
}

void Fleet::set_partition(const std::vector<int>& host_indexes) {
  std::set<std::string> addresses;
  for (const int index : host_indexes) {
    addresses.insert(hosts_.at(index).id.value);
  }
  relay_->set_partition(std::move(addresses));
}

}  // namespace playhead::sim
