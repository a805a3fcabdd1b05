#pragma once

#include "cluster/register.hpp"
#include "core/statement.hpp"

namespace playhead {

/// When a viewing's player was at the position of a statement. It travels with the statement, so that every host gives
/// that position one timestamp, however late it learns of it. See journal/event-timestamps.md.
struct PositionDate {
  /// 0 for an opening statement, which only repeats a stored position. A host of release 0.4.0 sends none.
  std::optional<Timestamp> timestamp;
  /// Whether this viewing, or one that it replaces, has played.
  bool has_played = false;

  /// Returns the date of `next`, which the player made at `stated_at`, if this is the date of `current`.
  PositionDate make_successor(const Statement& current, const Statement& next, Timestamp stated_at) const;
  /// Changes this date of `current` to that of the newer one of `current` and `other`. A statement that repeats a
  /// stopped position keeps the earliest date.
  void merge(const Statement& current, const Statement& other, const PositionDate& other_date);
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PositionDate, timestamp, has_played)

}  // namespace playhead
