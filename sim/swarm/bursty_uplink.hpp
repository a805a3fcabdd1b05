#pragma once

#include <deque>
#include <map>

#include "sim/swarm/libtorrent_limiter.hpp"
#include "sim/swarm/uplink.hpp"

namespace playhead::sim {

/// Behaves like libtorrent 2.0 with an upload limit.
class BurstyUplink final : public Uplink {
 public:
  BurstyUplink(EventLoop& loop, SwarmState& swarm, const PeerProfile& profile);

  void push(PeerSocket& socket, std::string header, ByteRange content) override;
  void send_control_message(PeerSocket& socket, std::string message) override;
  std::vector<ByteRange> cancel(const PeerSocket& socket, std::optional<ByteRange> content) override;
  void remove_socket(const PeerSocket& socket) override;

 private:
  struct Connection final : LibtorrentLimiter::Client {
    explicit Connection(BurstyUplink& owner) : uplink(owner) {}

    std::int64_t buffer_message() override;
    void write_bytes(std::int64_t size) override;

    BurstyUplink& uplink;
    std::deque<Upload> queued_uploads;
    std::deque<Upload> send_buffer;
  };

  Connection& get_connection(const PeerSocket& socket) {
    return connections_.try_emplace(&socket, *this).first->second;
  }

  std::map<const PeerSocket*, Connection> connections_;
  LibtorrentLimiter limiter_;
  Subscription tick_timer_;
};

}  // namespace playhead::sim
