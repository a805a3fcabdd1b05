#pragma once

#include <map>

#include "swarm/scheduling/request_planner.hpp"

namespace playhead {

struct ModelPeer {
  double bytes_per_second = 0;
  Duration latency = 50ms;
  /// If set, packets leave only at multiples of this interval.
  Duration burst_interval{};
  /// Holds only the pieces with an even index.
  bool is_partial = false;
  bool is_silent = false;
};

/// Runs the scheduler in virtual time against peers that are first-in, first-out links.
class ModelSwarm : public DownloadProgress {
 public:
  static inline const TorrentLayout layout{256 << 10, {0, 1L << 40}, 1L << 40};
  static constexpr double playback_bytes_per_second = 3e9 / 7200;

  explicit ModelSwarm(std::vector<ModelPeer> peers = {});

  TimePoint now() const { return now_; }
  ModelPeer& get_peer(std::size_t index) { return peers_[index]; }
  ByteSet& get_received() { return received_; }
  const std::vector<PlannedRequest>& get_requests() const { return requests_; }
  /// Returns the fraction of the delivered bytes that had arrived before.
  double get_waste_ratio() const;

  void run(const std::vector<ByteDemand>& demands, Duration duration);
  /// Waits for `range`, with the following bytes as playback, and returns the seconds until it can be verified.
  double seek(ByteRange range);

  std::vector<ByteRange> list_missing(ByteRange range, std::int64_t size_limit) const override;
  ByteRange align_to_verification_units(ByteRange range) const override;
  const PeerSet* find_allowed_peers(std::int64_t /*offset*/) const override { return allowed_peers; }

  const PeerSet* allowed_peers = nullptr;

 private:
  struct Packet {
    PlannedRequest request;
    std::int64_t received_size = 0;
  };

  void send_request(const PlannedRequest& request);
  void deliver_packet(TimePoint time, const Packet& packet);

  std::vector<ModelPeer> peers_;
  std::vector<Supplier> suppliers_;
  std::vector<TimePoint> idle_times_;
  std::multimap<TimePoint, Packet> packets_;
  std::vector<PlannedRequest> requests_;
  ByteSet received_;
  std::int64_t delivered_size_ = 0;
  std::int64_t useful_size_ = 0;
  TimePoint now_ = TimePoint() + 1h;
};

}  // namespace playhead
