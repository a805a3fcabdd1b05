#include "coordination/segment_poller.hpp"

#include "core/scope_exit.hpp"

namespace playhead {
namespace {

constexpr Duration poll_timeout = poll_duration + 1s;

/// Returns whether `code` is an owner's answer, as opposed to a failure to get one.
bool is_refusal(ErrorCode code) {
  return code == ErrorCode::over_capacity || code == ErrorCode::swarm_unavailable || code == ErrorCode::disk_full ||
         code == ErrorCode::encoder_failed || code == ErrorCode::profile_mismatch || code == ErrorCode::source_damaged;
}

}  // namespace

SegmentPoller::SegmentPoller(EventLoop& loop, Rpc& rpc, OwnerRouter& router, PlayheadForwarder& forwarder)
    : loop_(loop), router_(router), forwarder_(forwarder) {
  rpc.register_method(relay_poll_method, [this](const OwnerRequest<SegmentKey>& request, const RpcContext& context) {
    return make_poll_reply(join_poll({request.body, false}, loop_.now() + poll_duration, context.stop));
  });
}

Task<std::vector<HostId>> SegmentPoller::join_poll(PollKey key, TimePoint deadline, std::stop_token stop) {
  if (!polls_.contains(key)) {
    polls_[key] = std::make_shared<Poll>(Future<std::vector<HostId>>(loop_));
    loop_.supervise("edge.poll_segment", [this, key] { return poll_segment(key); });
  }
  const std::shared_ptr<Poll> poll = polls_.at(key);
  ++poll->waiter_count;
  const ScopeExit on_exit([&poll] { --poll->waiter_count; });
  co_return co_await poll->hosts.get(deadline, std::move(stop));
}

Task<> SegmentPoller::poll_segment(PollKey key) {
  const Poll& poll = *polls_.at(key);
  ExponentialBackoff backoff = make_coordination_backoff();
  while (poll.waiter_count > 0 && !poll.hosts.is_ready()) {
    try {
      if (PollReply hosts = co_await send_poll(key)) {
        poll.hosts.set_value(*std::move(hosts));
      }
      continue;
    } catch (const Error& error) {
      const bool is_removed = error.get_code() == ErrorCode::not_found && !router_.find_owner(key.segment.track.film);
      if (is_removed || is_refusal(error.get_code())) {
        poll.hosts.set_error(error);
        break;
      }
    }
    // The owner may have restarted without the playheads that this segment is for.
    forwarder_.resend_playheads(key.segment.track.film);
    co_await backoff.wait(loop_);
  }
  polls_.erase(key);
}

Task<PollReply> SegmentPoller::send_poll(const PollKey& key) {
  const FilmId& film = key.segment.track.film;
  return key.may_use_relay ? router_.call_relay_or_owner(film, relay_poll_method, wait_for_segment_method, key.segment,
                                                         {poll_timeout})
                           : router_.call_owner(film, wait_for_segment_method, key.segment, {poll_timeout});
}

}  // namespace playhead
