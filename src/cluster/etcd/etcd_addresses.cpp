#include "cluster/etcd/etcd_addresses.hpp"

#include "core/exponential_backoff.hpp"

namespace playhead {
namespace {

constexpr Duration initial_lookup_retry_delay = 1s;
constexpr Duration read_interval = 1min;

}  // namespace

Task<> EtcdAddresses::read_members(Etcd& etcd) {
  try {
    const std::vector<std::string> urls = co_await etcd.list_member_urls();
    is_current_ = true;
    const std::size_t previous_count = urls_.size();
    urls_.insert(urls.begin(), urls.end());
    if (urls_.size() > previous_count) {
      callbacks_.notify();
    }
  } catch (const Error& error) {
    is_current_ = false;
    log_debug("etcd_members_unknown", {{"reason", error.what()}});
  }
}

Task<> EtcdAddresses::follow_members(Etcd& etcd) {
  for (ExponentialBackoff backoff(initial_lookup_retry_delay, read_interval);; co_await read_members(etcd)) {
    co_await loop_.sleep_for(is_current_ ? read_interval : backoff.take_delay(loop_));
  }
}

}  // namespace playhead
