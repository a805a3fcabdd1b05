#pragma once

#include <optional>

#include "core/ids.hpp"
#include "core/json.hpp"
#include "core/time.hpp"

namespace playhead {

enum class PlaybackState { waiting, playing, paused };
// NOLINTNEXTLINE(modernize-avoid-c-arrays,modernize-type-traits,modernize-use-ranges)
NLOHMANN_JSON_SERIALIZE_ENUM(PlaybackState, {{PlaybackState::waiting, "waiting"},
                                             {PlaybackState::playing, "playing"},
                                             {PlaybackState::paused, "paused"}})

/// What a viewer says about its playhead. It is the only input that steers encoders and the swarm.
struct Statement {
  Generation generation;
  std::int64_t sequence = 0;
  double position_s = 0;
  PlaybackState state = PlaybackState::waiting;
  double rate = 1;
  RenditionId rendition;
  /// After a switch: the position at which `rendition` takes over.
  std::optional<double> needed_from_s;

  bool is_newer_than(const Statement& other) const {
    return std::tie(generation, sequence) > std::tie(other.generation, other.sequence);
  }

  /// Returns the clocked position, `elapsed` after the statement was made.
  double get_position_after(Duration elapsed) const {
    return state == PlaybackState::playing ? position_s + rate * to_seconds(elapsed) : position_s;
  }

  bool operator==(const Statement&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Statement, generation, sequence, position_s, state, rate, rendition, needed_from_s)

}  // namespace playhead
