// Keeps the registrations of many hosts in a real etcd, with the product's client. bench/etcd_outage.py runs it.
// Each second it prints the number of hosts that are connected.

#include <atomic>
#include <deque>
#include <iostream>
#include <thread>

#include <CLI/CLI.hpp>

#include "cluster/etcd/etcd_addresses.hpp"
#include "cluster/membership/host_registration.hpp"
#include "cluster/membership/token_exchange.hpp"
#include "core/process_limits.hpp"
#include "net/rpc/rpc_dispatcher.hpp"

namespace playhead {
namespace {

constexpr Duration lease_time_to_live = 9s;

class UnconnectedRpc : public RpcDispatcher {
 public:
  using RpcDispatcher::RpcDispatcher;

 protected:
  Task<RpcMessage> call_remote(HostId /*host*/, std::string /*method*/, RpcMessage /*request*/,
                               RpcCallOptions /*options*/) override {
    throw std::logic_error("a host of this benchmark knows no other host");
  }
};

/// What each host asks of etcd itself. Only the relays ask more.
struct EtcdUser {
  EtcdUser(EventLoop& loop, const EtcdOptions& options, std::size_t index)
      : rpc(loop, HostId(fmt::format("host-{}:8080", index))),
        etcd(make_etcd_client(loop, options, index)),
        hosts(loop, rpc, {.id = rpc.get_local_host(), .fleet_version = current_fleet_version}),
        addresses(loop, options),
        registration(loop, *etcd, hosts, lease_time_to_live, [this] { return write_roster_entry(); }) {}

  Task<> write_roster_entry() const {
    const EtcdEntry entry = co_await etcd->read_key("roster/" + rpc.get_local_host().value);
    co_await etcd->write_key({.key = entry.key, .value = "member", .expected_revision = entry.revision});
  }

  Task<> start(Duration delay) {
    co_await rpc.get_loop().sleep_for(delay);
    co_await registration.start();
    co_await addresses.follow_members(*etcd);
  }

  UnconnectedRpc rpc;
  std::unique_ptr<Etcd> etcd;
  HostDirectory hosts;
  EtcdAddresses addresses;
  HostRegistration registration;
};

Task<std::string> fetch_token(Etcd& issuer, Etcd::TokenRequest request) {
  try {
    co_return co_await issuer.share_token(std::move(request));
  } catch (const Error&) {
    co_return "";
  }
}

/// Runs the hosts of one event loop. The first is the issuer of their tokens, which they call without a network.
Task<> run_group(EventLoop& loop, EtcdOptions options, std::size_t first_index, std::size_t host_count,
                 bool shares_tokens, Duration start_duration, std::atomic<std::int64_t>& connected_count) {
  std::deque<EtcdUser> users;
  for (std::size_t index = 0; index < host_count; ++index) {
    EtcdUser& user = users.emplace_back(loop, options, first_index + index);
    if (shares_tokens && index > 0) {
      user.etcd->set_token_fetcher(std::bind_front(fetch_token, std::ref(*users.front().etcd)));
    }
    loop.spawn(user.start(from_seconds(to_seconds(start_duration) * loop.draw_uniform())));
  }
  for (std::int64_t previous_count = 0;; co_await loop.sleep_for(100ms)) {
    const std::int64_t count =
        std::ranges::count_if(users, [](const EtcdUser& user) { return user.registration.is_connected(); });
    connected_count += count - std::exchange(previous_count, count);
  }
}

}  // namespace
}  // namespace playhead

int main(int argument_count, char** arguments) try {
  using namespace playhead;  // NOLINT(google-build-using-namespace)
  EtcdOptions options{.key_prefix = "/playhead/load/"};
  std::size_t host_count = 3000;
  bool has_own_logins = false;
  double start_duration_s = 10;
  CLI::App app;
  app.add_option("--endpoint", options.endpoints)->required();
  app.add_option("--user", options.user);
  app.add_option("--password-file", options.password_file);
  app.add_option("--host-count", host_count);
  app.add_option("--start-duration-s", start_duration_s);
  app.add_flag("--own-logins", has_own_logins, "Every host logs in itself.");
  CLI11_PARSE(app, argument_count, arguments);

  set_log_level("off");
  raise_descriptor_limit();
  std::atomic<std::int64_t> connected_count = 0;
  std::vector<std::jthread> threads;
  for (std::size_t first_index = 0; first_index < host_count; first_index += TokenExchange::hosts_per_issuer) {
    threads.emplace_back([&, first_index] {
      EventLoop loop(1);
      run_until_complete(loop, run_group(loop, options, first_index,
                                         std::min(TokenExchange::hosts_per_issuer, host_count - first_index),
                                         !has_own_logins, from_seconds(start_duration_s), connected_count));
    });
  }
  while (std::cout << connected_count << '\n' << std::flush) {
    std::this_thread::sleep_for(1s);
  }
  std::_Exit(EXIT_FAILURE);
} catch (const std::exception& exception) {
  std::cerr << exception.what() << '\n';
  return EXIT_FAILURE;
}
