#pragma once

#include <list>

#include "sim/swarm/uplink.hpp"

namespace playhead::sim {

/// Sends the messages of all connections first in, first out, one packet at a time.
///
/// A packet leaves only once its last byte would have been transmitted, and idle time earns no credit. The schedule
/// does not depend on when timers fire, so a late timer delays packets without lowering the rate. A message can be
/// cancelled until its transmission begins.
class PacedUplink final : public Uplink {
 public:
  using Uplink::Uplink;

  void push(PeerSocket& socket, std::string header, ByteRange content) override;
  void send_control_message(PeerSocket& socket, std::string message) override { socket.send_message(message); }
  std::vector<ByteRange> cancel(const PeerSocket& socket, std::optional<ByteRange> content) override;
  void remove_socket(const PeerSocket& socket) override;
  void on_rate_changed() override { restart_packet(); }

 private:
  void restart_packet() { schedule_packet(get_loop().now()); }
  void schedule_packet(TimePoint earliest_start);

  std::list<Upload> uploads_;
  Subscription packet_timer_;
};

}  // namespace playhead::sim
