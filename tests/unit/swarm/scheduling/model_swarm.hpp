#pragma once

#include "model_peer.hpp"
#include "swarm/scheduling/request_planner.hpp"

namespace playhead {

/// Runs the scheduler in virtual time against model peers.
class ModelSwarm : public DownloadProgress {
 public:
  static constexpr std::int64_t default_piece_size = 256 << 10;
  static constexpr double playback_bytes_per_second = 3e9 / 7200;

  explicit ModelSwarm(const std::vector<ModelPeerProfile>& profiles = {}, std::int64_t piece_size = default_piece_size,
                      unsigned seed = 1);

  TimePoint now() const { return clock_.now(); }
  ModelPeerProfile& get_profile(std::size_t index) { return peers_[index]->profile; }
  ByteSet& get_received() { return received_; }
  const std::vector<PlannedRequest>& get_requests() const { return requests_; }
  const std::vector<PeerState>& get_states() const { return states_; }
  /// Returns the fraction of the delivered bytes that had arrived before.
  double get_waste_ratio() const;
  std::int64_t get_useful_size() const { return useful_size_; }
  double estimate_capacity() const;

  /// Plans at least once.
  void run(const std::vector<ByteDemand>& demands, Duration duration);
  /// Waits for `range`, with the following bytes as playback, and returns the seconds until it can be verified.
  double seek(ByteRange range);

  std::vector<ByteRange> list_missing(ByteRange range, std::int64_t size_limit) const override;
  ByteRange align_to_verification_units(ByteRange range) const override;
  const PeerSet* find_allowed_peers(std::int64_t /*offset*/) const override { return allowed_peers; }

  const TorrentLayout layout;
  const PeerSet* allowed_peers = nullptr;
  bool is_watched = true;

 private:
  void record_progress(std::size_t index, ByteRange range, std::int64_t received_size);

  ModelClock clock_;
  std::vector<std::unique_ptr<ModelPeer>> peers_;
  std::vector<PeerState> states_;
  std::vector<PlannedRequest> requests_;
  ByteSet received_;
  std::int64_t delivered_size_ = 0;
  std::int64_t useful_size_ = 0;
};

}  // namespace playhead
