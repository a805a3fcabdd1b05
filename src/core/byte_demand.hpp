#pragma once

#include "core/interval_set.hpp"
#include "core/time.hpp"

namespace playhead {

/// In order of precedence.
enum class Urgency {
  /// A viewer waits for these bytes now.
  waiting,
  /// A playhead reaches these bytes at a known time.
  playback,
  /// No playhead needs these bytes; they may use only spare capacity.
  speculative,
};

/// A range of a film's source file, and when an encoder needs it.
struct ByteDemand {
  ByteRange range;
  Urgency urgency = Urgency::playback;
  /// For `waiting`, when the wait began. For `speculative`, only an order.
  TimePoint deadline;

  bool operator==(const ByteDemand&) const = default;
};

}  // namespace playhead
