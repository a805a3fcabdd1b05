#pragma once

#include "swarm/scheduling/request_planner.hpp"
#include "swarm/scheduling/supply_curve.hpp"

namespace playhead {

/// The unanswered requests of all peers, with their expected arrivals. It tells which bytes need no further request.
class PendingRequests {
 public:
  struct UrgentForecast {
    /// Holds the urgent bytes whose present requests are not worth duplicating, and all bytes that are not urgent.
    ByteSet requested;
    /// The earliest time at which all urgent bytes can have arrived.
    double finish_s = 0;
  };

  /// Adds the requests of `peer`, and returns its forecast.
  PeerForecast add_peer(const PeerState& peer, TimePoint now);

  /// `supply` is what the peers can deliver beyond their present requests.
  UrgentForecast find_requested_urgent_ranges(std::span<const FetchRange> fetches, const SupplyCurve& supply);
  ByteSet find_requested_background_ranges();

 private:
  struct Arrival {
    ByteRange range;
    double time_s = 0;
    double overdue_s = 0;
  };

  std::vector<Arrival> arrivals_;
};

/// Returns the requests for bytes outside `fetches` that would delay a wait and that their peers can still take back.
std::vector<PlannedRequest> list_stale_requests(std::span<const PeerState* const> peers,
                                                std::span<const FetchRange> fetches);

}  // namespace playhead
