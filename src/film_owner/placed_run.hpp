#pragma once

#include "film_owner/film_context.hpp"
#include "planner/run_state.hpp"

namespace playhead {

/// Why the placement changes.
struct PlacementCause {
  /// "open", "statement", "close", "expiry", "fault" or "operator".
  std::string name;
  std::optional<ViewerKey> viewer;
  std::string detail;
  /// For the loss of saved segments, the first of them.
  std::optional<SegmentIndex> lost_index;
};

struct PlacedRun {
  Run run;
  /// The cause of the run's creation, or of the loss of its last host.
  PlacementCause cause;
  RunStatus status;
  /// The last change of the run's demands, for as long as it can be the cause of a replacement.
  std::optional<std::pair<PlacementCause, TimePoint>> demand_change;
};

/// Logs and counts a change of `placed`. `action` is "created", "resized", "moved" or "cancelled".
void log_placement_change(const FilmContext& film, const std::string& action, const PlacedRun& placed,
                          const PlacementCause& cause);

}  // namespace playhead
