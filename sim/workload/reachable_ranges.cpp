#include "sim/workload/reachable_ranges.hpp"

namespace playhead::sim {
namespace {

/// An owner plans encoders and downloads for at most this much playback time ahead of a playhead.
constexpr double planning_horizon_s = 120;
/// Playback resumes at the start of the target's segment, which is shorter than this.
constexpr double max_segment_duration_s = 4;

}  // namespace

std::vector<ReachableRange> list_reachable_ranges(const ViewerSpec& viewer, double duration_s) {
  using enum ActionType;
  std::vector<ReachableRange> ranges;
  RenditionId rendition;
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
    rendition = action->type == open || action->type == switch_rendition ? action->rendition : rendition;
    speed = action->type == rate ? action->rate : speed;
    const double end_s = action + 1 == viewer.actions.end() ? duration_s : action[1].at_s;
    positions_s.end += std::max(0.0, end_s - action->at_s) * speed;
    if (!rendition.value.empty()) {
      const Interval<double> range_s{positions_s.begin,
                                     positions_s.end + std::max(viewer.buffer_s, planning_horizon_s * speed)};
      for (const std::string_view name : rendition_names) {
        if (viewer.is_stock || name == rendition.value) {
          ranges.push_back({RenditionId(std::string(name)), range_s});
        }
      }
    }
  }
  return ranges;
}

}  // namespace playhead::sim
