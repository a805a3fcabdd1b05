#pragma once

#include <list>

#include "sim/swarm/peer_profile.hpp"
#include "sim/swarm/peer_socket.hpp"
#include "sim/swarm/swarm_state.hpp"

namespace playhead::sim {

/// The uplink of one peer: sends the messages of all its connections first in, first out, at the peer's rate.
///
/// A packet leaves only once its last byte would have been transmitted, and idle time earns no credit. The schedule
/// does not depend on when timers fire, so a late timer delays packets without lowering the rate.
class UploadQueue {
 public:
  UploadQueue(EventLoop& loop, SwarmState& swarm, const PeerProfile& profile)
      : loop_(loop), swarm_(swarm), profile_(profile) {}

  /// Queues a message that consists of `header` and the torrent's bytes in `content`.
  void push(PeerSocket& socket, std::string header, ByteRange content = {});
  /// Removes the message with `content`. Returns false if there is none or its transmission has begun.
  bool cancel(const PeerSocket& socket, ByteRange content);
  /// Must be called before `socket` is destroyed.
  void remove_socket(const PeerSocket& socket);
  /// Transmits the current packet from its beginning, at the swarm's current rate.
  void restart_packet();

 private:
  struct Upload {
    PeerSocket* socket = nullptr;
    std::string header;
    ByteRange content;
    TimePoint arrival_time;
    std::int64_t sent_size = 0;

    std::int64_t get_unsent_size() const { return std::ssize(header) + content.size() - sent_size; }
  };

  void schedule_packet(TimePoint earliest_start);
  void send_packet(std::int64_t size);

  EventLoop& loop_;
  SwarmState& swarm_;
  const PeerProfile& profile_;
  std::list<Upload> uploads_;
  Subscription packet_timer_;
};

}  // namespace playhead::sim
