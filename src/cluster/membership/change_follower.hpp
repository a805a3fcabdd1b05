#pragma once

#include "cluster/etcd/change_relay.hpp"
#include "cluster/membership/host_directory.hpp"

namespace playhead {

/// The number of hosts that watch etcd for the others. In a fleet up to this size, each host is its own relay.
inline constexpr std::size_t relay_count = 16;

/// Returns the key of a host's registration. The relays are the hosts with the lowest keys.
std::string get_host_key(const HostId& host);

/// Returns the time between two batches of changes at one host, which grows with the fleet.
Duration get_batch_interval(const Membership& membership);

/// Delivers every change of one topic, in batches, by polling a relay. It moves to another relay after a failure.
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
  Task<ChangeBatch> poll_relay(HostId relay);
  HostId select_relay() const;

  EventLoop& loop_;
  Rpc& rpc_;
  HostDirectory& hosts_;
  Topic topic_;
  std::function<void(const ChangeBatch&)> on_batch_;
  ChangeCursor cursor_;
  bool is_restart_due_ = false;
  std::int64_t failure_count_ = 0;
  Future<> started_;
};

}  // namespace playhead
