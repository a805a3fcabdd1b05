#include "planner/run_plan.hpp"

#include <map>

namespace playhead {

std::vector<Run> plan_runs(const RenditionId& rendition, std::span<const Run> previous,
                           std::span<const SegmentDemand> demands, const SegmentSet& saved, SegmentIndex film_end,
                           const std::function<RunId()>& make_run_id) {
  std::map<SegmentIndex, const Run*> previous_by_cursor;
  for (const Run& run : previous) {
    if (const SegmentIndex cursor = run.find_cursor(saved); run.range.contains(cursor)) {
      previous_by_cursor.emplace(cursor, &run);
    }
  }
  std::map<SegmentIndex, std::vector<SegmentDemand>> demands_by_cursor;
  for (const SegmentDemand& demand : demands) {
    if (const SegmentIndex cursor = saved.find_first_missing(demand.range.begin); cursor < film_end) {
      demands_by_cursor[cursor].push_back(demand);
    }
  }

  std::vector<Run> runs;
  std::vector<SegmentDemand> carried_demands;
  for (const auto& [cursor, own_demands] : demands_by_cursor) {
    carried_demands.insert(carried_demands.end(), own_demands.begin(), own_demands.end());
    carried_demands = reduce_demands(carried_demands, {cursor, film_end});
    const auto kept = previous_by_cursor.find(cursor);
    runs.push_back(kept == previous_by_cursor.end() ? Run{make_run_id(), rendition, {cursor, film_end}}
                                                    : *kept->second);
    runs.back().demands = carried_demands;
  }
  for (std::size_t index = 0; index < runs.size(); ++index) {
    Run& run = runs[index];
    const SegmentIndex limit = index + 1 < runs.size() ? runs[index + 1].range.begin : film_end;
    if (run.range.end > limit || !saved.contains({run.range.end, limit})) {
      run.range.end = limit;
    }
  }
  return runs;
}

}  // namespace playhead
