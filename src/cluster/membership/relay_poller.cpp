#include "cluster/membership/relay_poller.hpp"

#include "core/hash.hpp"
#include "core/scope_exit.hpp"

namespace playhead {
namespace {

constexpr Duration poll_timeout_margin = 3s;
constexpr std::size_t max_ungrouped_host_count = 4 * relay_count;
/// About the square root of the hosts per relay in a fleet of 3,000, so both levels have the same load there.
constexpr std::uint64_t hosts_per_group = 12;
/// A poll that arrives this much later than an equal one still gets its answer.
constexpr Duration shared_answer_lifetime = 250ms;
constexpr Duration bypass_duration = 20s;
/// A selection ranks all hosts, so a host keeps a usable group relay for this long.
constexpr Duration selection_interval = 20s;

}  // namespace

RelayPoller::RelayPoller(EventLoop& loop, Rpc& rpc, HostDirectory& hosts, Topic topic)
    : loop_(loop),
      rpc_(rpc),
      hosts_(hosts),
      topic_(topic),
      group_method_name_(fmt::format("{}_for_group", topic.poll_method.name)) {
  rpc.register_method(PollMethod{group_method_name_.c_str()}, [this](ChangeCursor cursor, const RpcContext& call) {
    return answer_group_poll(std::move(cursor), call.stop);
  });
}

Task<ChangeBatch> RelayPoller::poll_changes(ChangeCursor cursor) {
  if (loop_.now() < bypass_end_time_) {
    co_return decode_change_batch(co_await poll_relay(std::move(cursor)));
  }
  const auto& hosts = hosts_.get_hosts();
  if (!group_relay_ || !hosts.contains(*group_relay_) || !is_group_relay(hosts.at(*group_relay_)) ||
      loop_.now() >= next_selection_time_) {
    group_relay_ = select_group_relay();
    next_selection_time_ = loop_.now() + selection_interval;
  }
  co_return decode_change_batch(co_await (group_relay_ ? poll_group_relay(*group_relay_, cursor) : poll_relay(cursor)));
}

Task<EncodedChangeBatch> RelayPoller::poll_group_relay(HostId relay, ChangeCursor cursor) {
  try {
    co_return co_await send_poll(std::move(relay), PollMethod{group_method_name_.c_str()}, std::move(cursor));
  } catch (const Error& error) {
    // That code comes from a relay without etcd, which the group relay replaces.
    if (error.get_code() != ErrorCode::catalogue_unavailable) {
      bypass_end_time_ = loop_.now() + bypass_duration;
      group_relay_.reset();
    }
    throw;
  }
}

Task<EncodedChangeBatch> RelayPoller::poll_relay(ChangeCursor cursor) {
  if (const std::pair inputs(hosts_.get_version(), failure_count_); std::exchange(relay_inputs_, inputs) != inputs) {
    relay_ = select_relay();
  }
  try {
    co_return co_await send_poll(relay_, topic_.poll_method, std::move(cursor));
  } catch (const Error&) {
    replace_relay();
    throw;
  }
}

Task<EncodedChangeBatch> RelayPoller::send_poll(HostId host, PollMethod method, ChangeCursor cursor) {
  const std::stop_source stop;
  const Subscription on_suspicion = hosts_.stop_when_unreachable(host, stop);
  const TimePoint sent_at = loop_.now();
  try {
    EncodedChangeBatch batch = co_await rpc_.call(
        host, method, cursor, {topic_.poll_duration + poll_timeout_margin, stop.get_token(), TrafficClass::bulk});
    // The reply may have waited through a pause of either host, so the time counts from the request.
    if (batch.body.confirmation_offset_s) {
      batch.body.confirmed_at = sent_at + from_seconds(*batch.body.confirmation_offset_s);
    }
    co_return batch;
  } catch (const Error& error) {
    log_debug("relay_failed", {{"topic", topic_.name}, {"host", host}, {"reason", error.what()}});
    if (error.get_code() != ErrorCode::catalogue_unavailable) {
      hosts_.report_failure(host);
    }
    throw;
  }
}

Task<EncodedChangeBatch> RelayPoller::answer_group_poll(ChangeCursor cursor, std::stop_token stop) {
  const TimePoint received_at = loop_.now();
  auto poll = std::ranges::find(shared_polls_, cursor, &SharedPoll::cursor);
  if (poll == shared_polls_.end()) {
    poll = shared_polls_.insert(poll, {cursor, start_task(loop_, run_shared_poll(cursor))});
  }
  EncodedChangeBatch batch = co_await poll->batch.get(no_deadline, std::move(stop));
  if (batch.body.confirmation_offset_s) {
    batch.body.confirmation_offset_s = to_seconds(batch.body.confirmed_at - received_at);
  }
  co_return batch;
}

Task<EncodedChangeBatch> RelayPoller::run_shared_poll(ChangeCursor cursor) {
  Duration lifetime = shared_answer_lifetime;
  const ScopeExit on_exit([&] {
    const auto poll = std::ranges::find(shared_polls_, cursor, &SharedPoll::cursor);
    poll->expiry_timer = loop_.schedule(loop_.now() + lifetime, [this, poll] { shared_polls_.erase(poll); });
  });
  const EncodedChangeBatch batch = co_await poll_relay(cursor);
  // The next polls have the same cursor, and must wait for news.
  if (batch.body.cursor == cursor) {
    lifetime = {};
  }
  co_return batch;
}

HostId RelayPoller::select_relay() const {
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

bool RelayPoller::is_group_relay(const HostInfo& host) const {
  const HostInfo& local = hosts_.get_local_host();
  return compute_checksum(host.id.value) % hosts_per_group == 0 && host.site == local.site &&
         host.fleet_version >= local.fleet_version && !host.is_impaired() && !host.is_draining;
}

std::optional<HostId> RelayPoller::select_group_relay() const {
  if (hosts_.get_hosts().size() <= max_ungrouped_host_count) {
    return std::nullopt;
  }
  const HostInfo& local = hosts_.get_local_host();
  const std::vector<HostId> relays =
      is_group_relay(local)
          ? std::vector{local.id}
          : hosts_.rank_eligible_hosts(local.id.value, 1, std::bind_front(&RelayPoller::is_group_relay, this));
  return relays.empty() ? std::nullopt : std::optional(relays.front());
}

}  // namespace playhead
