#include "cluster/membership/change_follower.hpp"

#include <ranges>

#include "core/exponential_backoff.hpp"
#include "core/hash.hpp"
#include "core/log.hpp"

namespace playhead {
namespace {

constexpr Duration poll_timeout_margin = 3s;
constexpr Duration initial_retry_delay = 100ms;
constexpr Duration maximum_retry_delay = 1s;

}  // namespace

std::string get_host_key(const HostId& host) {
  return host_topic.get_key(fmt::format("{:016x}/{}", compute_checksum(host.value), host));
}

Duration get_batch_interval(const Membership& membership) { return std::ssize(membership.get_hosts()) * 200us; }

ChangeFollower::ChangeFollower(EventLoop& loop, Rpc& rpc, HostDirectory& hosts, Topic topic,
                               std::function<void(const ChangeBatch&)> on_batch)
    : loop_(loop), rpc_(rpc), hosts_(hosts), topic_(topic), on_batch_(std::move(on_batch)), started_(loop) {}

Task<> ChangeFollower::start(ChangeCursor cursor) {
  // One revision back, so that a relay with no news answers at once.
  cursor_ = std::move(cursor);
  --cursor_.revision;
  loop_.supervise(fmt::format("cluster.follow_{}", topic_.name), [this] { return poll_relays(); });
  co_await started_.get();
}

Task<> ChangeFollower::poll_relays() {
  ExponentialBackoff backoff(initial_retry_delay, maximum_retry_delay);
  HostId relay;
  for (std::pair<std::int64_t, std::int64_t> selected_for;;) {
    if (const std::pair inputs(hosts_.get_version(), failure_count_); std::exchange(selected_for, inputs) != inputs) {
      relay = select_relay();
    }
    if (std::exchange(is_restart_due_, false)) {
      cursor_ = {};
    }
    Duration delay{};
    try {
      const ChangeBatch batch = co_await poll_relay(relay);
      on_batch_(batch);
      cursor_ = batch.cursor;
      backoff.reset();
      if (!batch.has_more) {
        started_.set_value();
        delay = get_batch_interval(hosts_);
      }
    } catch (const Error& error) {
      log_debug("relay_failed", {{"topic", topic_.name}, {"host", relay}, {"reason", error.what()}});
      ++failure_count_;
      if (error.get_code() != ErrorCode::catalogue_unavailable) {
        hosts_.report_failure(relay);
      }
      delay = backoff.take_delay(loop_);
    }
    co_await loop_.sleep_for(delay);
  }
}

Task<ChangeBatch> ChangeFollower::poll_relay(HostId relay) {
  const std::stop_source stop;
  const Subscription on_suspicion = hosts_.stop_when_unreachable(relay, stop);
  const TimePoint sent_at = loop_.now();
  ChangeBatch batch = decode_change_batch(
      co_await rpc_.call(relay, topic_.poll_method, cursor_,
                         {topic_.poll_duration + poll_timeout_margin, stop.get_token(), TrafficClass::bulk}));
  // The reply may have waited through a pause of either host, so the time counts from the request.
  if (batch.confirmation_offset_s) {
    batch.confirmed_at = sent_at + from_seconds(*batch.confirmation_offset_s);
  }
  co_return batch;
}

HostId ChangeFollower::select_relay() const {
  const HostId& local_host = rpc_.get_local_host();
  if (hosts_.get_hosts().size() <= relay_count) {
    return local_host;
  }
  // Further hosts become relays only when a whole group is suspected, so an overload sends few of them to etcd. The
  // loop ends at the latest with the group of this host.
  std::vector<HostId> relays;
  for (std::size_t candidate_count = 0; const HostInfo* host : hosts_.get_hosts_by_checksum()) {
    // The previous release lacks some topics, so upgraded hosts have relays of their own.
    if (host->fleet_version < hosts_.get_local_host().fleet_version) {
      continue;
    }
    if (!hosts_.is_suspected(host->id)) {
      relays.push_back(host->id);
    }
    if (++candidate_count % relay_count == 0 && !relays.empty()) {
      break;
    }
  }
  return RendezvousHash(relays).rank_hosts(fmt::format("{}/{}", local_host, failure_count_), 1).front();
}

}  // namespace playhead
