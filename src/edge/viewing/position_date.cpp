#include "edge/viewing/position_date.hpp"

#include "planner/playhead.hpp"

namespace playhead {
namespace {

/// More than ProgressRecorder adds to a statement's timestamp while it clocks the position.
constexpr Timestamp min_statement_distance = 5;

bool is_same_stop(const Statement& first, const Statement& second) {
  return first.state != PlaybackState::playing && second.state != PlaybackState::playing &&
         first.generation == second.generation &&
         std::abs(first.position_s - second.position_s) <= heartbeat_tolerance_s;
}

}  // namespace

PositionDate PositionDate::make_successor(const Statement& current, const Statement& next, Timestamp stated_at) const {
  if (timestamp && is_same_stop(current, next)) {
    return *this;
  }
  return {std::max(stated_at, timestamp.value_or(0) + min_statement_distance), has_played};
}

void PositionDate::merge(const Statement& current, const Statement& other, const PositionDate& other_date) {
  has_played = has_played || other_date.has_played || other.state == PlaybackState::playing;
  if (other == current || is_same_stop(current, other)) {
    if (timestamp && other_date.timestamp) {
      timestamp = std::min(timestamp, other_date.timestamp);
    }
  } else if (other.is_newer_than(current)) {
    timestamp = other_date.timestamp;
  }
}

}  // namespace playhead
