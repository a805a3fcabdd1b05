#include "sim/workload/reachable_ranges.hpp"

namespace playhead::sim {
namespace {

/// Playback resumes at the start of the target's segment, which is shorter than this.
constexpr double max_segment_duration_s = 4;

}  // namespace

std::vector<Interval<double>> list_reachable_ranges(const ViewerSpec& viewer, double duration_s) {
  using enum ActionType;
  std::vector<Interval<double>> ranges;
  Interval<double> positions_s;
  double speed = 1;
  for (auto action = viewer.actions.begin(); action != viewer.actions.end(); ++action) {
    if (action->type == open || action->type == seek) {
      positions_s = {action->position_s, action->position_s};
    }
    if (action->type == open || action->type == seek || action->type == skip) {
      positions_s = {positions_s.begin + action->offset_s - action->tolerance_s - max_segment_duration_s,
                     std::max(0.0, positions_s.end + action->offset_s) + action->tolerance_s};
    }
    speed = action->type == rate ? action->rate : speed;
    const double end_s = action + 1 == viewer.actions.end() ? duration_s : action[1].at_s;
    positions_s.end += std::max(0.0, end_s - action->at_s) * speed;
    ranges.push_back({positions_s.begin, positions_s.end + viewer.buffer_s + max_segment_duration_s});
    if (action->type == stray_request) {
      ranges.push_back({action->position_s, action->position_s});
    }
  }
  return ranges;
}

}  // namespace playhead::sim
