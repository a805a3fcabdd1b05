#pragma once

#include <deque>
#include <list>

#include "sim/swarm/uplink.hpp"

namespace playhead::sim {

/// Behaves like libtorrent 2.0 with an upload limit; journal/simulated-swarm.md derives the model.
///
/// A connection with data to send asks a limiter to raise its quota to the size of its send buffer or to 1 s of its
/// recent rate, whichever is more. The limiter shares its credit equally every 0.5 s, and grants a request only once it
/// is complete, so the connection sends in bursts. A message can be cancelled until it enters the send buffer.
class BurstyUplink final : public Uplink {
 public:
  BurstyUplink(EventLoop& loop, SwarmState& swarm, const PeerProfile& profile);

  void push(PeerSocket& socket, std::string header, ByteRange content) override;
  void send_control_message(PeerSocket& socket, std::string message) override;
  std::vector<ByteRange> cancel(const PeerSocket& socket, std::optional<ByteRange> content) override;
  void remove_socket(const PeerSocket& socket) override;

 private:
  struct QuotaRequest {
    std::int64_t size = 0;
    std::int64_t assigned_size = 0;
    int tick_count = 0;
  };
  /// The bytes sent per second, sampled once a second.
  struct RateMeter {
    TimePoint second_start;
    std::int64_t current_size = 0;
    std::int64_t previous_size = 0;
    std::int64_t moving_average = 0;

    void advance_to(TimePoint now);
  };
  struct Connection {
    /// Null for a leecher, which always has requests queued.
    const PeerSocket* socket = nullptr;
    RateMeter meter;
    TimePoint request_time;
    std::deque<Upload> queued_uploads;
    std::deque<Upload> send_buffer;
    std::int64_t buffered_size = 0;
    std::int64_t quota = 0;
    std::optional<QuotaRequest> quota_request;
  };

  Connection& get_connection(const PeerSocket& socket);
  Connection& add_connection(const PeerSocket* socket);
  void update_leechers();
  /// Sends as much as the connection's quota allows, and asks for more.
  void flush_connection(Connection& connection);
  static void fill_send_buffer(Connection& connection);
  void request_quota(Connection& connection);
  void schedule_tick();
  void distribute_credit();

  /// The limiter's ticks are at whole intervals from this time.
  TimePoint tick_origin_;
  /// It grows only in ticks with a waiting request.
  double credit_ = 0;
  std::list<Connection> connections_;
  std::optional<Subscription> tick_timer_;
};

}  // namespace playhead::sim
