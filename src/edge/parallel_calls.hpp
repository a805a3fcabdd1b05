#pragma once

#include "cluster/call_group.hpp"
#include "cluster/membership.hpp"
#include "net/rpc/rpc.hpp"

namespace playhead {

/// A player moves to its next host after 1 s.
inline constexpr Duration parallel_call_timeout = 800ms;

/// Calls one method on several hosts at once. The calls complete even if this object is destroyed first.
template <typename Reply>
class ParallelCalls {
 public:
  ParallelCalls(Rpc& rpc, Membership& membership)
      : rpc_(rpc), membership_(membership), started_at_(rpc.get_loop().now()), calls_(rpc.get_loop()) {}

  template <typename Request>
  void start_calls(const std::vector<HostId>& hosts, RpcMethod<Request, Reply> method,
                   const std::type_identity_t<Request>& request) const {
    for (const HostId& host : hosts) {
      calls_.add_call(host, rpc_.call(host, method, request, {parallel_call_timeout}));
    }
  }

  /// Returns once `is_sufficient` holds, no further reply is expected, or `timeout` has passed since the construction.
  Task<> wait_until(std::function<bool()> is_sufficient, Duration timeout = parallel_call_timeout) const {
    const auto is_reachable = std::bind_front(&Membership::is_reachable, &membership_);
    const auto expects_reply = [&] { return std::ranges::any_of(calls_.get_pending_hosts(), is_reachable); };
    if (co_await calls_.wait_until([&] { return is_sufficient() || !expects_reply(); }, started_at_ + timeout)) {
      co_await calls_.wait_until(is_sufficient, started_at_ + std::min(timeout, suspected_host_timeout));
    }
  }

  Task<> wait_for_hosts(std::vector<HostId> hosts, Duration timeout = parallel_call_timeout) const {
    const auto is_pending = [this](const HostId& host) { return calls_.get_pending_hosts().contains(host); };
    co_await wait_until([&] { return std::ranges::none_of(hosts, is_pending); }, timeout);
  }

  const std::map<HostId, Reply>& get_replies() const { return calls_.get_replies(); }

  /// Returns why `host` has not replied.
  Error get_failure(const HostId& host) const {
    return calls_.get_failures().contains(host)
               ? calls_.get_failures().at(host)
               : Error(ErrorCode::timeout, fmt::format("host {} does not answer", host));
  }

 private:
  /// A host that appears unreachable may have only just joined or recovered.
  static constexpr Duration suspected_host_timeout = 100ms;

  Rpc& rpc_;
  Membership& membership_;
  TimePoint started_at_;
  CallGroup<Reply> calls_;
};

}  // namespace playhead
