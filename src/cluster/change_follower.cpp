#include "cluster/change_follower.hpp"

#include "core/log.hpp"

namespace playhead {
namespace {

constexpr Duration poll_timeout = ChangeRelay::poll_duration + 3s;
constexpr Duration start_timeout = 10s;
constexpr Duration etcd_retry_delay = 1s;
constexpr Duration relay_retry_delay = 100ms;

}  // namespace

Duration get_batch_interval(const Membership& membership) { return std::ssize(membership.get_hosts()) * 200us; }

ChangeFollower::ChangeFollower(EventLoop& loop, Rpc& rpc, HostDirectory& hosts, Topic topic,
                               std::function<void(const ChangeBatch&)> on_batch)
    : loop_(loop), rpc_(rpc), hosts_(hosts), topic_(topic), on_batch_(std::move(on_batch)), started_(loop) {}

Task<> ChangeFollower::start(ChangeCursor cursor) {
  // One revision back, so that a relay with no news answers at once.
  --cursor.revision;
  loop_.spawn(poll_relays(std::move(cursor)));
  const Subscription timer = loop_.schedule(loop_.now() + start_timeout, [this] { started_.set_value(); });
  co_await started_.get();
}

Task<> ChangeFollower::poll_relays(ChangeCursor cursor) {
  while (true) {
    const HostId relay = select_relay();
    Duration delay{};
    try {
      const ChangeBatch batch = co_await poll_relay(relay, cursor);
      on_batch_(batch);
      cursor = batch.cursor;
      if (!batch.has_more) {
        started_.set_value();
        delay = get_batch_interval(hosts_);
      }
    } catch (const std::exception& exception) {
      log_debug("relay_failed", {{"topic", topic_.name}, {"host", relay}, {"reason", exception.what()}});
      ++failure_count_;
      if (Error::from_exception(exception).get_code() == ErrorCode::catalogue_unavailable) {
        started_.set_value();
        delay = etcd_retry_delay;
      } else {
        hosts_.report_failure(relay);
        delay = relay_retry_delay;
      }
    }
    co_await loop_.sleep_for(delay);
  }
}

Task<ChangeBatch> ChangeFollower::poll_relay(HostId relay, ChangeCursor cursor) {
  const std::stop_source stop;
  const Subscription monitoring = started_.is_ready() ? Subscription() : hosts_.monitor_host(relay);
  const Subscription on_suspicion = hosts_.stop_when_unreachable(relay, stop);
  const RpcMessage reply =
      co_await rpc_.call(relay, topic_.get_method(), {cursor}, {poll_timeout, stop.get_token(), true});
  co_return reply.body.get<ChangeBatch>();
}

HostId ChangeFollower::select_relay() const {
  const HostId& local_host = rpc_.get_local_host();
  if (hosts_.get_hosts().size() <= relay_count) {
    return local_host;
  }
  const RendezvousHash relays(hosts_.rank_hosts("relay", relay_count));
  return relays.rank_hosts(fmt::format("{}/{}", local_host, failure_count_), 1).front();
}

}  // namespace playhead
