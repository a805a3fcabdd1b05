#include "planner/run_plan.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "planner/playhead_table.hpp"

namespace playhead {
namespace {

const Timeline timeline{.frame_count = 120 * 48};
const RenditionId rendition("720p");

int draw_below(int limit) { return *rc::gen::resize(100, rc::gen::inRange(0, limit)); }

using Placement = std::map<RunId, SegmentRange>;

/// One rendition's plan after a random history of statements, closes and saved segments.
class RandomPlan {
 public:
  RandomPlan() {
    for (int count = draw_below(5); count > 0; --count) {
      const SegmentIndex first(draw_below(100));
      saved.insert({first, first + draw_below(20)});
    }
    for (int count = draw_below(30); count > 0; --count) {
      const ViewerKey viewer(std::to_string(draw_below(8)));
      if (draw_below(6) == 0) {
        table.erase_playhead(viewer);
      } else {
        apply_statement(viewer, draw_below(2400) / 10.0);
      }
      replan_runs();
      encode_segments();
    }
  }

  /// Draws the state and the rate.
  void apply_statement(const ViewerKey& viewer, double position_s) {
    now += 1ms * draw_below(5000);
    const Statement statement{
        Generation(1), ++sequence_, position_s, static_cast<PlaybackState>(draw_below(3)), 0.5 * (1 + draw_below(4)),
        rendition};
    table.apply_statement(viewer, {statement, now}, now);
  }

  void replan_runs() {
    runs = plan_runs(rendition, runs, table.list_demands(rendition, saved), saved, timeline.get_end(),
                     [this] { return RunId(std::to_string(++sequence_)); });
  }

  void encode_segments() {
    for (const Run& run : runs) {
      const SegmentIndex cursor = run.find_cursor(saved);
      saved.insert(run.range.intersect({cursor, cursor + draw_below(4)}));
    }
  }

  /// Leaves out the runs that have ended.
  Placement get_placement() const {
    Placement placement;
    for (const Run& run : runs) {
      if (!saved.contains(run.range)) {
        placement[run.id] = run.range;
      }
    }
    return placement;
  }

  TimePoint now;
  PlayheadTable table{timeline, 40s};
  SegmentSet saved;
  std::vector<Run> runs;

 private:
  std::int64_t sequence_ = 0;
};

RC_GTEST_PROP(RunPlanProperty, ProgressAloneChangesNoRun, ()) {
  RandomPlan plan;
  plan.encode_segments();
  const Placement placement = plan.get_placement();
  plan.replan_runs();
  RC_ASSERT(plan.get_placement() == placement);
}

RC_GTEST_PROP(RunPlanProperty, StateAndRateChangeNoRun, ()) {
  RandomPlan plan;
  const Placement placement = plan.get_placement();
  for (const auto& [viewer, playhead] : plan.table.list_playheads(8)) {
    plan.apply_statement(viewer, playhead.statement.position_s);
  }
  plan.replan_runs();
  RC_ASSERT(plan.get_placement() == placement);
}

RC_GTEST_PROP(RunPlanProperty, SeekCreatesAndCancelsAtMostOneRun, ()) {
  RandomPlan plan;
  const Placement before = plan.get_placement();
  plan.apply_statement(ViewerKey("0"), draw_below(240));
  plan.replan_runs();
  const Placement after = plan.get_placement();
  const auto kept_count = std::ranges::count_if(after, [&](const auto& entry) { return before.contains(entry.first); });
  RC_ASSERT(std::ssize(before) - kept_count <= 1);
  RC_ASSERT(std::ssize(after) - kept_count <= 1);
}

RC_GTEST_PROP(RunPlanProperty, CursorsAreExactlyTheFirstUnsavedSegmentsOfThePlayheads, ()) {
  const RandomPlan plan;
  std::set expected{timeline.get_end()};
  for (const auto& [viewer, playhead] : plan.table.list_playheads(8)) {
    expected.insert(plan.saved.find_first_missing(timeline.find_segment(playhead.statement.position_s)));
  }
  std::set cursors{timeline.get_end()};
  for (const auto& [id, range] : plan.get_placement()) {
    RC_ASSERT(cursors.insert(plan.saved.find_first_missing(range.begin)).second);
  }
  RC_ASSERT(cursors == expected);
}

RC_GTEST_PROP(RunPlanProperty, EveryNeededSegmentIsInOneRunWithItsHighestPriority, ()) {
  RandomPlan plan;
  plan.replan_runs();
  const std::vector<SegmentDemand> demands = plan.table.list_demands(rendition, plan.saved);
  const TimePoint horizon = plan.now + 1s * draw_below(300);
  for (SegmentIndex index; index < timeline.get_end(); ++index) {
    const std::optional<Priority> expected = find_priority(demands, index, horizon);
    if (!expected || plan.saved.contains(index)) {
      continue;
    }
    const auto contains_index = [index](const playhead::Run& run) { return run.range.contains(index); };
    RC_ASSERT(std::ranges::count_if(plan.runs, contains_index) == 1);
    RC_ASSERT(find_priority(std::ranges::find_if(plan.runs, contains_index)->demands, index, horizon) == expected);
  }
}

}  // namespace
}  // namespace playhead
