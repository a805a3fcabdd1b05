#include "sim/check/run_tracker.hpp"

namespace playhead::sim {

std::optional<SegmentSet> find_stripes(const Event& change) {
  if (!change.fields.contains("stripes")) {
    return std::nullopt;
  }
  SegmentSet segments;
  for (const Json& stripe : change.fields.at("stripes")) {
    segments.insert({stripe.at(0).get<SegmentIndex>(), stripe.at(1).get<SegmentIndex>()});
  }
  return segments;
}

void RunTracker::record_change(const Event& change) {
  Run& run = runs_[change.get("run_id")];
  const std::string action = change.get("action");
  const SegmentRange range{change.get<SegmentIndex>("first_index"), change.get<SegmentIndex>("end_index")};
  run.track = change.get_track();
  if (const std::optional<SegmentSet> stripes = find_stripes(change)) {
    run.stripes = stripes;
    run.creation_time = change.time;
    runs_[change.get("part_of")].parts.push_back(change.get("run_id"));
  }
  run.was_moved = run.was_moved || action == "moved";
  if (action == "moved") {
    run.move = {change.fields.value("late_index", run.host ? run.last_index + 1 : range.begin), change.time};
    if (run.host) {
      run.move->last_indexes[*run.host] = run.last_index;
    }
  }
  if (!run.ranges.empty()) {
    run.was_resized = run.was_resized || range.begin < run.ranges.back().first.begin;
    run.ranges.back().second = change.time;
  }
  run.ranges.emplace_back(action == "cancelled" ? SegmentRange() : range, infinite_time);
}

void RunTracker::record_begin(const Event& begin) {
  const SegmentKey key = begin.get_segment();
  Run& run = runs_[begin.get("run_id")];
  if (run.move && key.index > run.move->index && begin.time > run.move->time + assignment_delay_s) {
    run.move.reset();
  } else if (run.move && key.index >= run.move->index) {
    run.move->last_indexes[begin.get_host()] = key.index;
  }
  run.was_moved = run.was_moved && run.host == begin.get_host();
  run.was_resized = run.was_resized && key.index > run.last_index;
  if (run.host != begin.get_host()) {
    run.idle_dispatch_time.reset();
  }
  run.host = begin.get_host();
  run.last_index = key.index;
  run.last_begin_time = begin.time;
  started_segments_.insert(key);
  repeatable_segments_.erase(key);
}

void RunTracker::record_throttling(const Event& throttling) {
  Run& run = runs_[throttling.get("run_id")];
  if (throttling.time - run.last_begin_time >= idle_run_s) {
    run.dispatch_deadline = infinite_time;
  } else {
    record_throttling_end(throttling);
  }
}

void RunTracker::record_throttling_end(const Event& event) {
  Run& run = runs_[event.get("run_id")];
  run.dispatch_deadline = std::min(run.dispatch_deadline, event.time + throttling_report_delay_s);
}

void RunTracker::record_dispatch(const Event& dispatch) {
  Run& run = runs_[dispatch.get("run_id")];
  if (dispatch.time <= std::exchange(run.dispatch_deadline, -infinite_time)) {
    run.idle_dispatch_time = dispatch.time;
  }
}

std::string_view RunTracker::judge_begin(const Event& begin) const {
  const SegmentKey key = begin.get_segment();
  const auto found = runs_.find(begin.get("run_id"));
  static const Run unknown_run;
  const Run& run = found == runs_.end() ? unknown_run : found->second;
  // The encoder host may be acting on any of the run's recent ranges.
  std::optional<SegmentIndex> latest_begin;
  for (const auto& [range, replaced_time] : run.ranges) {
    if (range.contains(key.index) && begin.time <= replaced_time + assignment_delay_s) {
      latest_begin = std::max(range.begin, latest_begin.value_or(range.begin));
    }
  }
  if (run.track != key.track || !latest_begin || !is_assigned(run, key.index, begin.time, true)) {
    return "an encoder began a segment outside every logged run";
  }
  const bool has_failed = failure_times_.contains(key) && begin.time <= failure_times_.at(key) + assignment_delay_s;
  const bool is_moving = run.move && (run.move->permits(begin) || has_failed);
  const bool was_dispatched =
      run.idle_dispatch_time && run.last_begin_time < *run.idle_dispatch_time + assignment_delay_s;
  if (run.host && run.host != begin.get_host() && !run.was_moved && !was_dispatched && !is_moving) {
    return "a run moved to another host without a cause";
  }
  if (run.host && key.index <= run.last_index && !run.was_resized && !repeatable_segments_.contains(key) &&
      !was_returned(run, key.index) && !is_moving) {
    return "a run went back without a cause";
  }
  static const SegmentSet no_segments;
  const auto started = started_segments_.tracks.find(key.track);
  for (const SegmentRange gap : (started == started_segments_.tracks.end() ? no_segments : started->second)
                                    .find_gaps({*latest_begin, key.index})) {
    for (SegmentIndex index = gap.begin; index < gap.end; ++index) {
      if (is_assigned(run, index, begin.time, false)) {
        return "a run skipped an unsaved segment";
      }
    }
  }
  return "";
}

bool RunTracker::is_assigned(const Run& run, SegmentIndex index, double time, bool is_optional) const {
  if (run.stripes) {
    return run.stripes->contains(index);
  }
  return std::ranges::none_of(run.parts, [&](const std::string& id) {
    const Run& part = runs_.at(id);
    const double end_time = part.ranges.back().first.empty() ? part.ranges.rbegin()[1].second : infinite_time;
    const double begin_time = part.creation_time + (is_optional ? assignment_delay_s : 0);
    return part.stripes->contains(index) && begin_time <= time &&
           time < end_time + (is_optional ? 0 : assignment_delay_s);
  });
}

bool RunTracker::Move::permits(const Event& begin) const {
  const auto last_index = last_indexes.find(begin.get_host());
  return last_index == last_indexes.end() ? last_indexes.size() < 2 && begin.get_segment().index >= index
                                          : begin.get_segment().index > last_index->second;
}

bool RunTracker::was_returned(const Run& run, SegmentIndex index) const {
  return std::ranges::any_of(run.parts, [&](const std::string& id) {
    return runs_.at(id).ranges.back().first.empty() && runs_.at(id).stripes->contains(index);
  });
}

bool RunTracker::is_pending(const std::string& run_id, const SegmentKey& key) const {
  const auto found = runs_.find(run_id);
  return found != runs_.end() && !found->second.ranges.empty() &&
         found->second.ranges.back().first.contains(key.index) && !started_segments_.contains(key) &&
         is_assigned(found->second, key.index, found->second.last_begin_time, false);
}

bool RunTracker::is_started(const TrackKey& track, SegmentRange range) const {
  const auto found = started_segments_.tracks.find(track);
  return range.empty() || (found != started_segments_.tracks.end() && found->second.contains(range));
}

}  // namespace playhead::sim
