#include "cluster/membership/change_follower.hpp"

#include "core/exponential_backoff.hpp"
#include "core/hash.hpp"
#include "core/log.hpp"

namespace playhead {
namespace {

constexpr Duration initial_watch_retry_delay = 100ms;
constexpr Duration maximum_watch_retry_delay = 1s;

}  // namespace

std::string get_host_key(const HostId& host) {
  return host_topic.get_key(fmt::format("{:016x}/{}", compute_checksum(host.value), host));
}

Duration get_batch_interval(const Membership& membership) { return std::ssize(membership.get_hosts()) * 200us; }

ChangeFollower::ChangeFollower(EventLoop& loop, Rpc& rpc, HostDirectory& hosts, Topic topic,
                               std::function<void(const ChangeBatch&)> on_batch)
    : loop_(loop),
      hosts_(hosts),
      topic_(topic),
      poller_(loop, rpc, hosts, topic),
      on_batch_(std::move(on_batch)),
      started_(loop) {}

Task<> ChangeFollower::start(ChangeCursor cursor) {
  // One revision back, so that a relay with no news answers at once.
  cursor_ = std::move(cursor);
  --cursor_.revision;
  loop_.supervise(fmt::format("cluster.follow_{}", topic_.name), [this] { return poll_relays(); });
  co_await started_.get();
}

Task<> ChangeFollower::poll_relays() {
  ExponentialBackoff backoff(initial_watch_retry_delay, maximum_watch_retry_delay);
  while (true) {
    if (std::exchange(is_restart_due_, false)) {
      cursor_ = {};
    }
    Duration delay{};
    try {
      const ChangeBatch batch = co_await poller_.poll_changes(cursor_);
      deliver_batch(batch);
      cursor_ = batch.cursor;
      backoff.reset();
      if (!batch.has_more) {
        started_.set_value();
        delay = batch.entries.empty() ? Duration() : get_batch_interval(hosts_);
      }
    } catch (const Error&) {
      delay = backoff.take_delay(loop_);
    }
    co_await loop_.sleep_for(delay);
  }
}

void ChangeFollower::deliver_batch(const ChangeBatch& batch) {
  try {
    on_batch_(batch);
  } catch (const Error& error) {
    log_debug("batch_refused", {{"topic", topic_.name}, {"reason", error.what()}});
    poller_.replace_relay();
    throw;
  }
}

}  // namespace playhead
