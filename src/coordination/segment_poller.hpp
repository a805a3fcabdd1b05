#pragma once

#include "coordination/playhead_forwarder.hpp"

namespace playhead {

/// Asks films' owners when segments are saved, with one poll per segment in flight however many requests wait for it.
/// It does the same for other edges, as their relay.
class SegmentPoller {
 public:
  SegmentPoller(EventLoop& loop, Rpc& rpc, OwnerRouter& router, PlayheadForwarder& forwarder);

  /// Returns the hosts that have `key` besides its replica hosts. Throws as OwnerClient::wait_for_segment() does.
  Task<std::vector<HostId>> wait_until_saved(SegmentKey key, TimePoint deadline, std::stop_token stop) {
    return join_poll({std::move(key), true}, deadline, std::move(stop));
  }

 private:
  struct PollKey {
    SegmentKey segment;
    /// A relay polls the owner directly, so that polls cannot form a cycle.
    bool may_use_relay = false;

    auto operator<=>(const PollKey&) const = default;
  };
  struct Poll {
    Future<std::vector<HostId>> hosts;
    std::int64_t waiter_count = 0;
  };

  Task<std::vector<HostId>> join_poll(PollKey key, TimePoint deadline, std::stop_token stop);
  /// Ends when the poll is answered or has no waiter.
  Task<> poll_segment(PollKey key);
  Task<PollReply> send_poll(const PollKey& key);

  EventLoop& loop_;
  OwnerRouter& router_;
  PlayheadForwarder& forwarder_;
  std::map<PollKey, std::shared_ptr<Poll>> polls_;
};

}  // namespace playhead
