#pragma once

#include <span>

#include "core/time.hpp"

namespace playhead {

/// A peer that is interested in our pieces.
struct UnchokeCandidate {
  /// The bytes received from the peer, halved at each rotation.
  std::int64_t credit = 0;
  bool has_slot = false;
  TimePoint last_slot_time;
};

/// Gives upload slots to the peers that recently sent the most, and one more to each other peer in turn. Between
/// rotations, peers keep their slots and only free ones are filled.
class UnchokePolicy {
 public:
  void assign_slots(std::span<UnchokeCandidate*> candidates, TimePoint now);

 private:
  TimePoint rotation_time_;
};

}  // namespace playhead
