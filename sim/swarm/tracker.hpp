#pragma once

#include <map>

#include "net/http/http_server.hpp"
#include "sim/swarm/simulated_swarm.hpp"

namespace playhead::sim {

/// An HTTP tracker (BEP 3, BEP 23) that lists only simulated peers, never the clients that announce. It keeps the
/// number of listening peers within `max_listener_count`, as far as idle swarms allow.
class Tracker {
 public:
  /// A swarm keeps listening for at least this long after an announce, so that the client can connect.
  static constexpr Duration min_listening_time = 2s;

  Tracker(EventLoop& loop, const SwarmNetworkOptions& options, std::size_t max_listener_count);

  const std::string& get_url() const { return url_; }
  /// `swarm` must outlive the tracker. Throws ErrorCode::conflict if its torrent is already tracked.
  void add_swarm(SimulatedSwarm& swarm);
  /// Call it before EventLoop::shut_down().
  void stop() { server_.stop(); }

 private:
  Task<HttpResponse> handle_request(HttpRequest request);
  std::string answer_announce(ParsedTarget target, const std::string& client_address);
  void stop_idle_swarms();

  EventLoop& loop_;
  std::size_t max_listener_count_;
  HttpServer server_;
  std::string url_;
  std::map<std::string, SimulatedSwarm*> swarms_by_info_hash_;
  /// Sorted by the time of the last announce.
  std::list<SimulatedSwarm*> listening_swarms_;
};

}  // namespace playhead::sim
