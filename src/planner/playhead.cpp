#include "planner/playhead.hpp"

#include <cmath>

namespace playhead {

bool Playhead::apply_statement(Playhead next) {
  if (!next.statement.is_newer_than(statement)) {
    return false;
  }
  const bool is_continuous =
      next.statement.generation == statement.generation && next.statement.rendition == statement.rendition &&
      std::abs(next.statement.position_s - get_position_s(next.stated_at)) <= heartbeat_tolerance_s;
  if (is_continuous && !next.statement.needed_from_s && next.statement.state != PlaybackState::waiting) {
    next.statement.needed_from_s = statement.needed_from_s;
  }
  if (is_continuous && next.statement.state == statement.state && next.statement.rate == statement.rate &&
      next.statement.needed_from_s == statement.needed_from_s) {
    statement.sequence = next.statement.sequence;
    return false;
  }
  *this = std::move(next);
  return true;
}

}  // namespace playhead
