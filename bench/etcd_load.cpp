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
constexpr double start_duration_s = 10;
/// Each group has two issuers of tokens, as a fleet of this size would add.
constexpr std::size_t hosts_per_group = 2 * TokenExchange::hosts_per_issuer;

/// Connects the hosts of one event loop without sockets.
class GroupRpc : public RpcDispatcher {
 public:
  using Group = std::map<HostId, GroupRpc*>;

  GroupRpc(EventLoop& loop, const HostId& host, Group& group) : RpcDispatcher(loop, host), group_(group) {
    group[host] = this;
  }

  TimePoint get_last_receive_time(const HostId& host, TrafficClass /*traffic*/) const override {
    return get_last_reply_time(host);
  }

 protected:
  Task<RpcMessage> call_remote(HostId host, std::string method, RpcMessage request, RpcCallOptions options) override {
    return start_task(get_loop(), group_.at(host)->dispatch(std::move(method), std::move(request), {get_local_host()}))
        .get(get_loop().now() + options.timeout, options.stop);
  }

 private:
  Group& group_;
};

struct LoadOptions {
  EtcdOptions etcd{.key_prefix = "/playhead/load/"};
  std::size_t host_count = 3000;
  bool has_own_logins = false;
};

HostInfo make_host(const HostId& id) { return {.id = id, .fleet_version = current_fleet_version}; }

/// What each host asks of etcd itself. Only the relays ask more.
struct EtcdUser {
  EtcdUser(EventLoop& loop, const LoadOptions& options, const HostId& id, GroupRpc::Group& group)
      : rpc(loop, id, group),
        etcd(make_etcd_client(loop, options.etcd, 0)),
        hosts(loop, rpc, make_host(id)),
        addresses(loop, options.etcd),
        registration(loop, *etcd, hosts, lease_time_to_live, [this] { return write_roster_entry(); }) {
    hosts.set_assumed_fleet_size(options.host_count);
    if (!options.has_own_logins) {
      token_exchange.emplace(rpc, hosts, *etcd);
    }
  }

  Task<> write_roster_entry() const {
    const EtcdEntry entry = co_await etcd->read_key("roster/" + rpc.get_local_host().value);
    co_await etcd->write_key({.key = entry.key, .value = "member", .expected_revision = entry.revision});
  }

  Task<> start() {
    co_await rpc.get_loop().sleep_for(from_seconds(start_duration_s * rpc.get_loop().draw_uniform()));
    co_await registration.start();
    co_await addresses.follow_members(*etcd);
  }

  GroupRpc rpc;
  std::unique_ptr<Etcd> etcd;
  HostDirectory hosts;
  EtcdAddresses addresses;
  HostRegistration registration;
  std::optional<TokenExchange> token_exchange;
};

/// Runs the hosts of one event loop. Each knows only the group's issuers.
Task<> run_group(EventLoop& loop, LoadOptions options, std::size_t first_index,
                 std::atomic<std::int64_t>& connected_count) {
  std::vector<HostId> ids;
  for (std::size_t index = first_index; index < std::min(first_index + hosts_per_group, options.host_count); ++index) {
    ids.emplace_back(fmt::format("host-{}:8080", index));
  }
  std::vector<HostDirectory::Registration> issuers;
  for (const HostId& id : RendezvousHash(ids).rank_hosts(TokenExchange::issuer_key, 2)) {
    issuers.emplace_back(make_host(id));
  }
  GroupRpc::Group group;
  std::deque<EtcdUser> users;
  for (const HostId& id : ids) {
    users.emplace_back(loop, options, id, group).hosts.update_hosts(issuers, {});
    loop.spawn(users.back().start());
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
  LoadOptions options;
  CLI::App app;
  app.add_option("--endpoint", options.etcd.endpoints)->required();
  app.add_option("--user", options.etcd.user);
  app.add_option("--password-file", options.etcd.password_file);
  app.add_option("--host-count", options.host_count);
  app.add_flag("--own-logins", options.has_own_logins, "Every host logs in itself.");
  CLI11_PARSE(app, argument_count, arguments);

  set_log_level("off");
  raise_descriptor_limit();
  std::atomic<std::int64_t> connected_count = 0;
  std::vector<std::jthread> threads;
  for (std::size_t first_index = 0; first_index < options.host_count; first_index += hosts_per_group) {
    threads.emplace_back([&, first_index] {
      EventLoop loop(1);
      run_until_complete(loop, run_group(loop, options, first_index, connected_count));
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
