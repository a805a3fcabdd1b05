#pragma once

#include "planner/admission.hpp"

namespace playhead {

/// Admits readers of a film's own file to its swarm. A reader counts from its admission on, and not only from its first
/// statement, so readers that ask at the same time see each other.
class ReaderAdmission {
 public:
  /// The reader's playhead reaches the owner within this time.
  static constexpr Duration reservation_lifetime = 1s;

  /// See can_swarm_admit(). If it returns true, `claimant` has a reservation.
  bool admit_reader(double throughput_ratio, std::vector<SwarmLoad> admitted, SwarmLoad claimant, TimePoint now) {
    reservations_.erase(reservations_.begin(), reservations_.upper_bound(now - reservation_lifetime));
    for (const auto& [admitted_at, load] : reservations_) {
      admitted.push_back(load);
    }
    if (!can_swarm_admit(throughput_ratio, std::move(admitted), claimant)) {
      return false;
    }
    claimant.run.is_established = true;
    reservations_.emplace(now, std::move(claimant));
    return true;
  }

 private:
  std::multimap<TimePoint, SwarmLoad> reservations_;
};

}  // namespace playhead
