#include "edge/access/fleet_clock.hpp"

#include <ranges>

#include "edge/parallel_calls.hpp"

namespace playhead {
namespace {

/// The reply is the callee's Unix time minus the one in the request.
constexpr RpcMethod<double, double> get_clock_offset_method{"edge.get_clock_offset"};
constexpr std::size_t asked_host_count = 5;
constexpr Duration clock_reply_timeout = 300ms;
/// A smaller offset may be only the latency of the call.
constexpr double min_offset_s = 1;

}  // namespace

FleetClock::FleetClock(Rpc& rpc, Membership& membership) : rpc_(rpc), membership_(membership) {
  rpc.register_method(get_clock_offset_method,
                      [](double time_s, const RpcContext&) { return get_unix_time_s() - time_s; });
}

Task<double> FleetClock::fetch_time_s() {
  std::vector<HostId> hosts = membership_.rank_hosts(rpc_.get_local_host().value, asked_host_count);
  std::erase(hosts, rpc_.get_local_host());
  const ParallelCalls<double> calls(rpc_, membership_);
  calls.start_calls(hosts, get_clock_offset_method, get_unix_time_s());
  co_await calls.wait_for_hosts(hosts, clock_reply_timeout);
  std::vector<double> offsets_s{0};
  std::ranges::copy(std::views::values(calls.get_replies()), std::back_inserter(offsets_s));
  std::ranges::sort(offsets_s);
  const double offset_s = offsets_s[offsets_s.size() / 2];
  co_return get_unix_time_s() + (std::abs(offset_s) < min_offset_s ? 0 : offset_s);
}

}  // namespace playhead
