#pragma once

#include "cluster/etcd/change_relay.hpp"
#include "cluster/membership/relay_poller.hpp"

namespace playhead {

/// Returns the key of a host's registration. The relays are the hosts with the lowest keys.
std::string get_host_key(const HostId& host);

/// Returns the time between two batches of changes at one host, which grows with the fleet.
Duration get_batch_interval(const Membership& membership);

/// Delivers every change of one topic, in batches, by polling a relay.
class ChangeFollower {
 public:
  ChangeFollower(EventLoop& loop, Rpc& rpc, HostDirectory& hosts, Topic topic,
                 std::function<void(const ChangeBatch&)> on_batch);

  /// Starts after `cursor`, and returns once all changes have been delivered.
  Task<> start(ChangeCursor cursor);
  /// Delivers the whole topic again.
  void restart() { is_restart_due_ = true; }

 private:
  Task<> poll_relays();
  void deliver_batch(const ChangeBatch& batch);

  EventLoop& loop_;
  HostDirectory& hosts_;
  Topic topic_;
  RelayPoller poller_;
  std::function<void(const ChangeBatch&)> on_batch_;
  ChangeCursor cursor_;
  bool is_restart_due_ = false;
  Future<> started_;
};

}  // namespace playhead
