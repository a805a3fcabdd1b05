#pragma once

#include <set>

#include "core/future.hpp"
#include "edge/edge_context.hpp"

namespace playhead {

/// Sends one request to several hosts at once. The calls complete even if this object is destroyed first.
class ParallelCalls {
 public:
  /// A player moves to its next host after 1 s.
  static constexpr Duration timeout = 800ms;

  ParallelCalls(EdgeContext& context, const std::vector<HostId>& hosts, const std::string& method, const Json& request);

  void start_call(const HostId& host, const std::string& method, const Json& request) const;

  /// Returns once `is_sufficient` holds, no further reply is expected, or `limit` has passed since the calls began.
  Task<> wait_until(std::function<bool()> is_sufficient, Duration limit = timeout) const;
  Task<> wait_for_hosts(std::vector<HostId> hosts, Duration limit = timeout) const;

  const std::map<HostId, Json>& get_replies() const { return state_->replies; }
  /// Returns why `host` has not replied.
  Error get_failure(const HostId& host) const;

 private:
  struct State {
    Condition changed;
    std::set<HostId> pending;
    std::map<HostId, Json> replies;
    std::map<HostId, Error> failures;
  };

  static Task<> call_host(EdgeContext& context, std::shared_ptr<State> state, HostId host, std::string method,
                          Json request);

  EdgeContext& context_;
  TimePoint started_at_;
  std::shared_ptr<State> state_;
};

}  // namespace playhead
