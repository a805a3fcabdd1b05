#pragma once

#include <map>
#include <set>

#include "core/future.hpp"
#include "core/ids.hpp"

namespace playhead {

/// Collects the results of concurrent calls to several hosts. The calls complete even if this object is destroyed
/// first.
template <typename Reply>
class CallGroup {
 public:
  explicit CallGroup(EventLoop& loop) : loop_(loop), state_(std::make_shared<State>(Condition(loop))) {}

  /// Drops `call` if one to `host` is in progress.
  void add_call(const HostId& host, Task<Reply> call) const {
    if (state_->pending_hosts.insert(host).second) {
      loop_.spawn(record_result(state_, host, std::move(call)));
    }
  }

  /// Returns true once `is_sufficient` holds or every call has ended, and false at `deadline`.
  Task<bool> wait_until(std::function<bool()> is_sufficient, TimePoint deadline = no_deadline) const {
    while (!state_->pending_hosts.empty() && !is_sufficient()) {
      if (!co_await state_->changed.wait(deadline)) {
        co_return false;
      }
    }
    co_return true;
  }

  const std::set<HostId>& get_pending_hosts() const { return state_->pending_hosts; }
  const std::map<HostId, Reply>& get_replies() const { return state_->replies; }
  const std::map<HostId, Error>& get_failures() const { return state_->failures; }

 private:
  struct State {
    Condition changed;
    std::set<HostId> pending_hosts;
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
    state->pending_hosts.erase(host);
    state->changed.notify_all();
  }

  EventLoop& loop_;
  std::shared_ptr<State> state_;
};

}  // namespace playhead
