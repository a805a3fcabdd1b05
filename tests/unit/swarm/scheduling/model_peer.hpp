#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <random>

#include "swarm/scheduling/request_shape.hpp"

namespace playhead {

/// Runs callbacks in virtual time.
class ModelClock {
 public:
  TimePoint now() const { return now_; }
  void schedule(Duration delay, std::function<void()> callback) { events_.emplace(now_ + delay, std::move(callback)); }
  void advance(Duration duration);

 private:
  TimePoint now_ = TimePoint() + 1h;
  std::multimap<TimePoint, std::function<void()>> events_;
};

/// How a peer limits its upload. docs/scheduler.md describes the real clients.
enum class ModelClient { paced, libtorrent, transmission, aria2 };

struct ModelPeerProfile {
  double bytes_per_second = 0;
  Duration latency = 50ms;
  ModelClient client = ModelClient::paced;
  /// The rate is that of the link, and the client has no limit. A paced peer is always so.
  bool is_link_limited = false;
  /// The rate of a link wanders by this fraction.
  double rate_variation = 0;
  /// Other downloaders that share the limit of a libtorrent peer.
  int competitor_count = 0;
  bool ignores_cancel = false;
  RequestShape request_shape = RequestShape::any_range;
  /// Holds only the pieces with an even index.
  bool is_partial = false;
  bool is_silent = false;
};

/// One peer in virtual time: its request queue, its rate limiter, TCP with slow start and Nagle's algorithm, and a
/// link.
class ModelPeer {
 public:
  /// Receives a request's range and how many of its bytes have arrived.
  using ProgressHandler = std::function<void(ByteRange, std::int64_t)>;

  static std::unique_ptr<ModelPeer> create(const ModelPeerProfile& profile, ModelClock& clock, unsigned seed,
                                           ProgressHandler on_progress);
  ModelPeer(const ModelPeerProfile& profile, ModelClock& clock, unsigned seed, ProgressHandler on_progress);
  virtual ~ModelPeer() = default;

  void send_request(ByteRange range);
  void send_cancel(ByteRange range);

  ModelPeerProfile profile;

 protected:
  virtual void on_request() = 0;

  /// Moves the oldest request to the send buffer, where it can no longer be cancelled, and returns its size.
  std::int64_t buffer_request();
  /// Writes up to `size_limit` buffered bytes to the socket, and returns their count.
  std::int64_t write_buffer(double size_limit);
  void repeat(Duration period, const std::function<void()>& callback);
  Duration get_link_backlog() const { return link_idle_time_ - clock_.now(); }

  ModelClock& clock_;
  std::mt19937 generator_;
  std::deque<ByteRange> requests_;
  std::int64_t buffered_size_ = 0;

 private:
  void transmit_packets();
  void receive_packet(std::int64_t size);

  ProgressHandler on_progress_;
  /// The answers that have left `requests_` and have not fully arrived.
  std::deque<ByteRange> answers_;
  std::int64_t received_size_ = 0;
  std::int64_t unsent_size_ = 0;
  std::int64_t packets_in_flight_ = 0;
  std::int64_t congestion_window_ = 10;
  bool has_short_packet_in_flight_ = false;
  TimePoint link_idle_time_;
  double rate_factor_ = 1;
};

}  // namespace playhead
