#include "edge/viewing/link_homes.hpp"

#include "core/linked_stop_source.hpp"

namespace playhead {
namespace {

/// After so many homes have failed one call, the caller runs it itself.
constexpr std::size_t max_successor_count = 3;
/// How long after a call's deadline its reply may arrive.
constexpr Duration reply_timeout = 1s;

/// A host of release 0.3.0 answers ErrorCode::protocol_mismatch, because it has no such method.
bool is_host_failure(const Error& error) {
  return error.get_code() == ErrorCode::host_unreachable || error.get_code() == ErrorCode::timeout ||
         error.get_code() == ErrorCode::cancelled || error.get_code() == ErrorCode::protocol_mismatch;
}

}  // namespace

HostId LinkHomes::find_home(const ViewingId& id, const std::set<HostId>& excluded) const {
  const HostId& first = id.claims.hosts.front();
  if (is_serving_viewers(membership_, first) && !excluded.contains(first)) {
    return first;
  }
  for (const HostId& host : list_successors(id)) {
    if (!excluded.contains(host)) {
      return host;
    }
  }
  return rpc_.get_local_host();
}

std::vector<HostId> LinkHomes::list_successors(const ViewingId& id) const {
  return membership_.rank_eligible_hosts(id.key.value, max_successor_count, &can_serve_viewers);
}

Task<std::optional<RpcMessage>> LinkHomes::call_remote_home(const ViewingId& id, const char* method, Json request,
                                                            TimePoint deadline, std::stop_token stop) const {
  std::set<HostId> failed_hosts;
  for (HostId home = find_home(id); home != rpc_.get_local_host(); home = find_home(id, failed_hosts)) {
    const std::stop_source unreachable;
    const Subscription monitor = membership_.monitor_host(home);
    const Subscription on_failure = membership_.stop_when_unreachable(home, unreachable);
    const LinkedStopSource call_stop(stop, unreachable.get_token());
    const Duration timeout = std::max(deadline - rpc_.get_loop().now(), Duration());
    try {
      co_return co_await rpc_.call_untyped(home, method, {Json::array({id.text, timeout, request})},
                                           {timeout + reply_timeout, call_stop.get_token()});
    } catch (const Error& error) {
      if (stop.stop_requested() || !is_host_failure(error)) {
        throw;
      }
    }
    failed_hosts.insert(home);
  }
  co_return std::nullopt;
}

ViewingId LinkHomes::decode_id(const std::string& text) const {
  const ViewingId* known = viewings_.find_id(text);
  return known != nullptr ? *known : decode_viewing_id(text);
}

}  // namespace playhead
