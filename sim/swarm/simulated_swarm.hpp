#pragma once

#include <map>

#include "sim/swarm/peer.hpp"

namespace playhead::sim {

struct Announce {
  std::string info_hash;
  std::string peer_id;
  /// Where the client listens.
  Tcp::endpoint endpoint;
  std::size_t max_peer_count = 50;
  bool is_stopped = false;
};

/// The peers of one torrent, under churn that keeps their count and their summed rate constant. While it is not
/// listening it holds no descriptor and no timer.
class SimulatedSwarm {
 public:
  SimulatedSwarm(EventLoop& loop, const SwarmNetworkOptions& options, std::shared_ptr<const Torrent> torrent,
                 double duration_s, const SwarmSpec& spec, std::uint64_t seed);
  SimulatedSwarm(const SimulatedSwarm&) = delete;
  SimulatedSwarm& operator=(const SimulatedSwarm&) = delete;

  /// Starts listening if necessary, and returns up to `max_peer_count` random peers: none if the client has announced
  /// within `tracker_min_interval_s` and has not stopped since.
  std::vector<Tcp::endpoint> handle_announce(const Announce& announce);
  /// Closes every connection and listener, until the next announce.
  void stop_listening();

  void mark_delivered(ByteRange range);
  void set_throughput_ratio(double throughput_ratio);
  void replace_fastest_peers(double fraction);
  void set_online(bool is_online);

  const SwarmSpec& get_spec() const { return spec_; }
  const SwarmState& get_state() const { return state_; }
  std::size_t get_listener_count() const { return peers_.size(); }
  TimePoint get_last_announce_time() const { return last_announce_time_; }

  // Any thread may call these two.
  SwarmCounters get_counters() const;
  double compute_download_floor_s(ByteRange range) const;

 private:
  struct ListeningPeer {
    std::unique_ptr<Peer> peer;
    Subscription departure_timer;
  };

  struct Client {
    Tcp::endpoint endpoint;
    TimePoint announce_time;
  };

  ListeningPeer start_peer(std::size_t index);
  void replace_peer(std::size_t index);

  EventLoop& loop_;
  const SwarmNetworkOptions& options_;
  SwarmSpec spec_;
  double duration_s_;
  std::mt19937_64 generator_;
  /// Separate from `generator_`, so that churn does not depend on how often clients announce.
  std::minstd_rand announce_generator_;
  SwarmState state_;
  /// Sorted from the fastest to the slowest.
  std::vector<PeerProfile> profiles_;
  /// Parallel to `profiles_` while listening, otherwise empty.
  std::vector<ListeningPeer> peers_;
  /// By info hash and peer id.
  std::map<std::pair<std::string, std::string>, Client> clients_;
  bool is_online_ = true;
  TimePoint last_announce_time_;
};

}  // namespace playhead::sim
