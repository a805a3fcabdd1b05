#include "cluster/membership/former_host_poller.hpp"

namespace playhead {
namespace {

constexpr Duration poll_interval = 1s;
/// Every host of the fleet polls a former one.
constexpr Duration poll_interval_per_host = 2ms;

}  // namespace

FormerHostPoller::FormerHostPoller(Rpc& rpc, const HostDirectory& hosts, EtcdMembership& membership)
    : rpc_(rpc), hosts_(hosts), membership_(membership) {
  rpc_.get_loop().supervise("cluster.poll_former_hosts", [this] { return poll_periodically(); });
}

Task<> FormerHostPoller::poll_periodically() {
  EventLoop& loop = rpc_.get_loop();
  while (true) {
    co_await loop.sleep_for(poll_interval + poll_interval_per_host * std::ssize(hosts_.get_hosts()));
    if (membership_.get_registration().is_connected()) {
      continue;
    }
    for (const HostId& host : std::vector(membership_.get_former_hosts())) {
      loop.spawn(poll_host(host));
    }
  }
}

Task<> FormerHostPoller::poll_host(HostId host) {
  std::optional<HostInfo> info;
  try {
    info = co_await rpc_.call(host, get_host_info_method, {}, {poll_interval});
  } catch (const Error& error) {
    log_debug("former_host_unavailable", {{"host", host}, {"reason", error.what()}});
  }
  if (info && info->id == host && !info->is_draining && !hosts_.get_hosts().contains(host)) {
    membership_.add_unregistered_host({*std::move(info), --last_incarnation_});
  }
}

}  // namespace playhead
