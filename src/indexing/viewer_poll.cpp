#include "indexing/viewer_poll.hpp"

#include "coordination/ownership.hpp"
#include "core/future.hpp"

namespace playhead {
namespace {

constexpr RpcMethod<FilmId, bool> has_viewers_method{"owner.has_viewers"};
constexpr Duration has_viewers_timeout = 2s;
/// How many hosts of each ranking are asked.
constexpr std::size_t candidate_count = 5;

std::set<HostId> list_possible_owners(const Membership& membership, const FilmSummary& film) {
  std::set<HostId> hosts;
  // The second ranking has the impaired hosts, and those that own the film while no host of its profile is reachable.
  for (const std::vector<HostId>& ranking :
       {rank_film_owners(membership, film.profile, film.id, candidate_count),
        membership.rank_hosts(membership.get_summary().get_owner_key(film.id), candidate_count)}) {
    hosts.insert(ranking.begin(), ranking.end());
  }
  hosts.erase(membership.get_local_host().id);
  return hosts;
}

}  // namespace

ViewerPoll::ViewerPoll(Rpc& rpc, Membership& membership, std::function<bool(const FilmId&)> has_viewers)
    : rpc_(rpc), membership_(membership), has_viewers_(std::move(has_viewers)) {
  rpc_.register_method(has_viewers_method,
                       [this](const FilmId& film, const RpcContext&) { return has_viewers_(film); });
}

Task<bool> ViewerPoll::may_have_viewers(std::shared_ptr<const FilmSummary> film) {
  if (has_viewers_(film->id) || membership_.get_minority_start_time()) {
    co_return true;
  }
  std::vector<Future<bool>> replies;
  for (const HostId& host : list_possible_owners(membership_, *film)) {
    replies.push_back(start_task(rpc_.get_loop(), poll_host(host, film->id)));
  }
  bool has_remote_viewers = false;
  for (const Future<bool>& reply : replies) {
    has_remote_viewers |= co_await reply.get();
  }
  co_return has_remote_viewers || has_viewers_(film->id);
}

Task<bool> ViewerPoll::poll_host(HostId host, FilmId film) {
  try {
    co_return co_await rpc_.call(host, has_viewers_method, film, {has_viewers_timeout});
  } catch (const Error& error) {
    membership_.report_call_error(host, error);
    // Release 0.4.0 lacks the method. Its hosts have another profile, so they are not next in the film's order.
    co_return error.get_code() != ErrorCode::protocol_mismatch;
  }
}

}  // namespace playhead
