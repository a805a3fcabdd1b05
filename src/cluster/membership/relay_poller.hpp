#pragma once

#include <list>

#include "cluster/etcd/topic.hpp"
#include "cluster/membership/host_directory.hpp"

namespace playhead {

/// The number of hosts that watch etcd for the others. In a fleet up to this size, each host is its own relay.
inline constexpr std::size_t relay_count = 16;

/// Polls a relay of one topic, and moves to another after a failure.
///
/// In a large fleet the poll goes through a group relay in the host's own site. That keeps no entries: the hosts of a
/// group get the same batches and so have equal cursors, and it sends one poll for all equal ones.
class RelayPoller {
 public:
  RelayPoller(EventLoop& loop, Rpc& rpc, HostDirectory& hosts, Topic topic);

  /// Returns the changes after `cursor`. Throws the Error of the call.
  Task<ChangeBatch> poll_changes(ChangeCursor cursor);
  /// Makes the next poll use another relay.
  void replace_relay() { ++failure_count_; }

 private:
  using PollMethod = RpcMethod<ChangeCursor, EncodedChangeBatch>;
  struct SharedPoll {
    ChangeCursor cursor;
    Future<EncodedChangeBatch> batch;
    Subscription expiry_timer;
  };

  Task<EncodedChangeBatch> poll_group_relay(HostId relay, ChangeCursor cursor);
  Task<EncodedChangeBatch> poll_relay(ChangeCursor cursor);
  /// Sets ChangeBatch::confirmed_at.
  Task<EncodedChangeBatch> send_poll(HostId host, PollMethod method, ChangeCursor cursor);
  Task<EncodedChangeBatch> answer_group_poll(ChangeCursor cursor, std::stop_token stop);
  Task<EncodedChangeBatch> run_shared_poll(ChangeCursor cursor);
  HostId select_relay() const;
  bool is_group_relay(const HostInfo& host) const;
  std::optional<HostId> select_group_relay() const;

  EventLoop& loop_;
  Rpc& rpc_;
  HostDirectory& hosts_;
  Topic topic_;
  std::string group_method_name_;
  std::int64_t failure_count_ = 0;
  /// The directory's version and `failure_count_` for which `relay_` has been selected.
  std::pair<std::int64_t, std::int64_t> relay_inputs_;
  HostId relay_;
  TimePoint next_selection_time_;
  std::optional<HostId> group_relay_;
  /// After a group relay has failed, polls go directly to a relay until this time.
  TimePoint bypass_end_time_ = TimePoint::min();
  std::list<SharedPoll> shared_polls_;
};

}  // namespace playhead
