#include "cluster/membership/failure_detector.hpp"

#include "core/error.hpp"
#include "core/log.hpp"
#include "core/metrics.hpp"

namespace playhead {
namespace {

/// The reply is null, or one of the two values below. A callee that is unregistered itself wraps it in an array.
constexpr RpcMethod<NoMessage, Json> ping_method{"cluster.ping_host"};
constexpr auto caller_unregistered = "unregistered";
constexpr auto caller_unreachable = "unreachable";
/// Exceeds the time in which a new registration reaches the other hosts.
constexpr Duration unregistration_delay = 2s;
/// A link works one way only if pings arrive for this long from a host that answers none. It exceeds
/// `recovery_timeout`, which a ping may take that was sent just before the end of a partition.
constexpr Duration one_way_timeout = 3s;
/// A longer gap between received pings restarts `one_way_timeout`, because the caller may have been paused. It is below
/// `recovery_timeout` minus a round trip, the shortest pause that leaves a ping of this host unanswered.
constexpr Duration max_ping_gap = 1500ms;
constexpr Duration ping_interval = 250ms;
constexpr Duration first_ping_timeout = 700ms;
/// The silence after which a host is suspected is this plus `tolerated_round_trip_count` mean round trips.
constexpr Duration min_silence = 1s;
constexpr Duration max_silence = 3s;
constexpr int tolerated_round_trip_count = 16;
/// Long enough for a new connection to a slow host.
constexpr Duration recovery_timeout = 2s;
constexpr Duration max_timer_delay = 100ms;

prometheus::Gauge& suspected_host_gauge =
    get_gauge("playhead_cluster_suspected_hosts", "Registered hosts that do not answer this host.");

}  // namespace

FailureDetector::FailureDetector(EventLoop& loop, Rpc& rpc, std::function<bool(const HostId&)> is_registered,
                                 std::function<bool()> has_seen_registrations,
                                 std::function<std::vector<HostId>()> list_witnesses, std::function<void()> on_change)
    : loop_(loop),
      rpc_(rpc),
      is_registered_(std::move(is_registered)),
      has_seen_registrations_(std::move(has_seen_registrations)),
      list_witnesses_(std::move(list_witnesses)),
      on_change_(std::move(on_change)) {
  rpc.register_method(ping_method, [this](NoMessage, const RpcContext& context) {
    const Json reply = answer_ping(context.caller);
    return is_local_host_unregistered_ ? Json::array({reply}) : reply;
  });
}

Json FailureDetector::answer_ping(const HostId& caller) {
  if (!is_registered_(caller)) {
    return has_seen_registrations_() ? Json(caller_unregistered) : Json();
  }
  if (!is_suspected(caller)) {
    return {};
  }
  std::ignore = monitor_host(caller);
  Probe& probe = *probes_.at(caller);
  const TimePoint previous_ping_time = std::exchange(probe.last_ping_received_at, loop_.now());
  if (previous_ping_time < loop_.now() - max_ping_gap) {
    probe.first_ping_received_at = loop_.now();
  }
  if (previous_ping_time < loop_.now() - one_way_timeout) {
    last_recovery_time_ = loop_.now();
    recovery_.notify_all();
  }
  // Two hosts would otherwise suspect each other for ever, each only because the other says so.
  return !probe.has_replied && probe.first_ping_received_at + one_way_timeout < loop_.now() ? Json(caller_unreachable)
                                                                                            : Json();
}

void FailureDetector::record_registration(const HostId& witness, bool is_listed) {
  if (is_listed && unlisted_since_.erase(witness) == 0 && !is_local_host_unregistered_) {
    return;
  }
  const bool is_new = !is_listed && unlisted_since_.emplace(witness, loop_.now()).second;
  int vote_margin = 0;
  for (const HostId& host : list_witnesses_()) {
    if (host == rpc_.get_local_host() || is_suspected(host)) {
      continue;
    }
    const auto since = unlisted_since_.find(host);
    vote_margin += since != unlisted_since_.end() && since->second + unregistration_delay <= loop_.now() ? 1 : -1;
    if (is_new) {
      std::ignore = monitor_host(host);
    }
  }
  if (const bool is_unregistered = vote_margin > 0;
      std::exchange(is_local_host_unregistered_, is_unregistered) != is_unregistered) {
    log_warning("registration_changed", {{"is_registered", !is_unregistered}});
    on_change_();
  }
}

bool FailureDetector::is_unregistered(const HostId& host) const {
  return host == rpc_.get_local_host() ? is_local_host_unregistered_ : unregistered_peers_.contains(host);
}

void FailureDetector::set_peer_unregistered(const HostId& host, bool is_unregistered) {
  if (is_unregistered ? unregistered_peers_.insert(host).second : unregistered_peers_.erase(host) > 0) {
    on_change_();
  }
}

Subscription FailureDetector::monitor_host(const HostId& host) {
  if (host == rpc_.get_local_host()) {
    return {};
  }
  auto& probe = probes_[host];
  if (!probe) {
    probe = std::make_shared<Probe>();
    loop_.supervise("cluster.probe_host", [this, host] { return probe_host(host); });
  }
  ++probe->monitor_count;
  probe->is_requested = true;
  return Subscription([probe] { --probe->monitor_count; });
}

Task<> FailureDetector::probe_host(HostId host) {
  Probe& probe = *probes_.at(host);
  probe.is_requested = true;
  while (std::exchange(probe.is_requested, false) || probe.monitor_count > 0 || is_suspected(host) ||
         ((unlisted_since_.contains(host) || is_unregistered(host)) && is_registered_(host))) {
    const TimePoint start_time = loop_.now();
    if (!is_registered_(host) ||
        (is_suspected(host) && co_await ping_host(host, recovery_timeout) == PingResult::answered)) {
      set_suspected(host, false);
    } else if (!is_suspected(host) && co_await detect_failure(host)) {
      set_suspected(host, true);
    }
    // All suspected hosts together get one ping per interval, however many have failed.
    const auto interval_count =
        !std::exchange(probe.is_one_way, false) && is_suspected(host) ? std::ssize(suspected_hosts_) : 1;
    co_await loop_.sleep_for(start_time + ping_interval - loop_.now());
    if (interval_count > 1 && last_recovery_time_ < start_time) {
      co_await recovery_.wait(start_time + ping_interval * interval_count);
    }
  }
  // Its vote ends. Otherwise the verdict would outlast the last probe that could reverse it.
  record_registration(host, true);
  unregistered_peers_.erase(host);
  probes_.erase(host);
}

Task<bool> FailureDetector::detect_failure(HostId host) {
  const TimePoint start_time = loop_.now();
  PingResult result = co_await ping_host(host, first_ping_timeout);
  for (bool is_first = true; result != PingResult::answered; is_first = false) {
    const TimePoint deadline = std::max(start_time, rpc_.get_last_reply_time(host)) +
                               std::min(min_silence + tolerated_round_trip_count * mean_round_trip_, max_silence);
    if (!is_first && (result != PingResult::timed_out || loop_.now() >= deadline)) {
      co_return result != PingResult::stalled;
    }
    result = co_await ping_host(host, std::max(deadline - loop_.now(), min_silence - first_ping_timeout));
  }
  mean_round_trip_ += (std::min(loop_.now() - start_time, min_silence) - mean_round_trip_) / 16;
  co_return false;
}

Task<FailureDetector::PingResult> FailureDetector::ping_host(HostId host, Duration timeout) {
  const TimePoint deadline = loop_.now() + timeout;
  try {
    const Json message = co_await rpc_.call(host, ping_method, {}, {timeout});
    const Json& reply = message.is_array() ? message.at(0) : message;
    set_peer_unregistered(host, message.is_array());
    record_registration(host, reply != caller_unregistered);
    probes_.at(host)->has_replied = true;
    probes_.at(host)->is_one_way = reply == caller_unreachable;
    co_return reply == caller_unreachable ? PingResult::refused : PingResult::answered;
  } catch (const Error& error) {
    probes_.at(host)->has_replied = false;
    if (loop_.now() > deadline + max_timer_delay) {
      co_return PingResult::stalled;
    }
    co_return error.get_code() == ErrorCode::timeout ? PingResult::timed_out : PingResult::refused;
  }
}

void FailureDetector::set_suspected(const HostId& host, bool is_suspected) {
  if (is_suspected ? suspected_hosts_.insert(host).second : suspected_hosts_.erase(host) > 0) {
    log_info("host_suspicion_changed", {{"host", host}, {"is_suspected", is_suspected}});
    suspected_host_gauge.Set(static_cast<double>(suspected_hosts_.size()));
    if (!is_suspected) {
      last_recovery_time_ = loop_.now();
      recovery_.notify_all();
    }
    check_witnesses(is_suspected);
    on_change_();
  }
}

void FailureDetector::check_witnesses(bool has_new_suspicion) {
  std::size_t suspected_count = 0;
  const std::vector<HostId> witnesses = list_witnesses_();
  for (const HostId& witness : witnesses) {
    if (is_suspected(witness)) {
      ++suspected_count;
    } else if (has_new_suspicion && suspected_hosts_.size() > 1) {
      std::ignore = monitor_host(witness);
    }
  }
  const bool is_in_minority = suspected_count > witnesses.size() / 2;
  if (is_in_minority != minority_start_time_.has_value()) {
    log_warning("minority_changed", {{"is_in_minority", is_in_minority}});
    minority_start_time_ = is_in_minority ? std::optional(loop_.now()) : std::nullopt;
  }
}

}  // namespace playhead
