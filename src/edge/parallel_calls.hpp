#pragma once

#include <set>

#include "cluster/membership.hpp"
#include "core/future.hpp"
#include "net/rpc/rpc.hpp"

namespace playhead {

/// A player moves to its next host after 1 s.
inline constexpr Duration parallel_call_timeout = 800ms;

/// Calls one method on several hosts at once. The calls complete even if this object is destroyed first.
template <typename Reply>
class ParallelCalls {
 public:
  ParallelCalls(Rpc& rpc, Membership& membership)
      : rpc_(rpc),
        membership_(membership),
        started_at_(rpc.get_loop().now()),
        state_(std::make_shared<State>(Condition(rpc.get_loop()))) {}

  template <typename Request>
  void start_calls(const std::vector<HostId>& hosts, RpcMethod<Request, Reply> method,
                   const std::type_identity_t<Request>& request) const {
    for (const HostId& host : hosts) {
      if (state_->pending.insert(host).second) {
        rpc_.get_loop().spawn(record_result(state_, host, rpc_.call(host, method, request, {parallel_call_timeout})));
      }
    }
  }

  /// Returns once `is_sufficient` holds, no further reply is expected, or `timeout` has passed since the construction.
  Task<> wait_until(std::function<bool()> is_sufficient, Duration timeout = parallel_call_timeout) const {
    const auto is_reachable = std::bind_front(&Membership::is_reachable, &membership_);
    while (!state_->pending.empty() && !is_sufficient()) {
      const bool expects_reply = std::ranges::any_of(state_->pending, is_reachable);
      const TimePoint deadline = started_at_ + (expects_reply ? timeout : std::min(timeout, suspected_host_timeout));
      if (!co_await state_->changed.wait(deadline)) {
        break;
      }
    }
  }

  Task<> wait_for_hosts(std::vector<HostId> hosts, Duration timeout = parallel_call_timeout) const {
    const auto is_pending = [this](const HostId& host) { return state_->pending.contains(host); };
    co_await wait_until([&] { return std::ranges::none_of(hosts, is_pending); }, timeout);
  }

  const std::map<HostId, Reply>& get_replies() const { return state_->replies; }

  /// Returns why `host` has not replied.
  Error get_failure(const HostId& host) const {
    return state_->failures.contains(host) ? state_->failures.at(host)
                                           : Error(ErrorCode::timeout, fmt::format("host {} does not answer", host));
  }

 private:
  /// A host that appears unreachable may have only just joined or recovered.
  static constexpr Duration suspected_host_timeout = 100ms;

  struct State {
    Condition changed;
    std::set<HostId> pending;
    std::map<HostId, Reply> replies;
    std::map<HostId, Error> failures;
  };

  static Task<> record_result(std::shared_ptr<State> state, HostId host, Task<Reply> call) {
    try {
      Reply reply = co_await std::move(call);
      state->replies.emplace(host, std::move(reply));
    } catch (const Error& error) {
      state->failures.emplace(host, error);
    }
    state->pending.erase(host);
    state->changed.notify_all();
  }

  Rpc& rpc_;
  Membership& membership_;
  TimePoint started_at_;
  std::shared_ptr<State> state_;
};

}  // namespace playhead
