#pragma once

#include "core/statement.hpp"
#include "planner/account_id.hpp"

namespace playhead {

inline constexpr Generation first_generation{1};
/// A heartbeat that is this close to the clocked position is no change.
inline constexpr double heartbeat_tolerance_s = 1;

/// A viewer's last changed statement, which fixes its position at every later time.
struct Playhead {
  Statement statement;
  TimePoint stated_at;
  AccountId member;
  /// Whether an earlier statement had a state other than `waiting`. The edges know that across a change of owner.
  bool was_established = false;
  /// By how much heartbeats have raised the sequence number of `statement`.
  std::int64_t sequence_increase = 0;

  std::int64_t get_original_sequence() const { return statement.sequence - sequence_increase; }
  bool is_established() const {
    return was_established || (statement.state != PlaybackState::waiting && !is_unused_link());
  }
  /// Only a link has `paused` as its opening statement, which holds until a player uses the link.
  bool is_unused_link() const {
    return statement.state == PlaybackState::paused && statement.generation == first_generation &&
           statement.sequence == 0;
  }
  double get_position_s(TimePoint time) const { return statement.get_position_after(time - stated_at); }
  /// Returns the position whose segment the viewer lacks if it is waiting at `time`.
  double get_awaited_position_s(TimePoint time) const;

  /// Applies `next` and returns whether the playhead has changed. An older statement or a duplicate has no effect, and
  /// a heartbeat only raises the sequence number.
  bool apply_statement(Playhead next);
};

}  // namespace playhead
