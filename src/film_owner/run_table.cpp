#include "film_owner/run_table.hpp"

#include "core/failure_policy.hpp"

namespace playhead {
namespace {

/// An encoder may have begun this many segments from its run's cursor, which are not saved before they are verified.
constexpr std::int64_t unsaved_segment_limit = 5;
/// A run whose next segment is due this soon has priority at its encoder and in the swarm.
constexpr Duration imminent_deadline_distance = 10s;
constexpr std::int64_t imminent_segment_count = 3;

double find_highest_rate(const Run& run) {
  return run.demands.empty() ? 0 : std::ranges::max(run.demands, {}, &SegmentDemand::rate).rate;
}

std::int64_t count_waits(const Run& run, SegmentIndex index) {
  return std::ranges::count_if(run.demands, [&](const SegmentDemand& demand) {
    return demand.urgency == Urgency::waiting && demand.range.contains(index);
  });
}

auto* find_containing_run(auto& runs, const RenditionId& rendition, SegmentIndex index) {
  const auto found = std::ranges::partition_point(runs, [&](const PlacedRun& placed) {
    return std::tie(placed.run.rendition, placed.run.range.end) <= std::tie(rendition, index);
  });
  return found != runs.end() && found->run.rendition == rendition && found->run.range.contains(index) ? &*found
                                                                                                      : nullptr;
}

}  // namespace

bool is_within_reach(SegmentIndex cursor, SegmentIndex index) {
  return SegmentRange{cursor, cursor + unsaved_segment_limit}.contains(index);
}

void RunTable::replan_rendition(const RenditionId& rendition, std::span<const SegmentDemand> demands,
                                const PlacementCause& cause) {
  const auto replaced =
      std::ranges::equal_range(runs_, rendition, {}, [](const PlacedRun& placed) { return placed.run.rendition; });
  std::vector<Run> previous_runs;
  std::map<RunId, PlacedRun> previous;
  for (PlacedRun& placed : replaced) {
    previous_runs.push_back({placed.run.id, rendition, placed.run.range});
    previous.emplace(previous_runs.back().id, std::move(placed));
  }

  std::vector<PlacedRun> planned;
  for (Run& run : plan_runs(rendition, previous_runs, demands, saved_.get_finished(rendition), film_.timeline.get_end(),
                            [this] { return make_run_id(); })) {
    if (auto kept = previous.extract(run.id); kept.empty()) {
      log_placement_change(film_, "created", planned.emplace_back(std::move(run), cause), cause);
    } else if (runs_with_losses_.contains(run.id)) {
      log_placement_change(film_, "cancelled", kept.mapped(), cause);
      run.id = make_run_id();
      const std::optional<HostId> host = kept.mapped().status.find_host();
      const RunStatus status = host ? admit_run({}, HostChoice{*host}) : RunStatus();
      log_placement_change(film_, "created", planned.emplace_back(std::move(run), cause, status), cause);
      planned.back().split_cause = {cause, film_.loop.now()};
    } else {
      update_run(planned.emplace_back(std::move(kept.mapped())), run, cause);
    }
  }
  runs_.insert(runs_.erase(replaced.begin(), replaced.end()), std::move_iterator(planned.begin()),
               std::move_iterator(planned.end()));
  for (const auto& [id, placed] : previous) {
    if (placed.run.range.contains(find_cursor(placed))) {
      log_placement_change(film_, "cancelled", placed, cause);
    }
  }
  for (const Run& run : previous_runs) {
    runs_with_losses_.erase(run.id);
  }
}

void RunTable::update_run(PlacedRun& placed, const Run& run, const PlacementCause& cause) const {
  const SegmentIndex cursor = find_cursor(placed);
  const auto is_due = [&](const Run& version) {
    const std::optional<Priority> priority = find_priority(version.demands, cursor, film_.get_encoding_horizon());
    return priority && priority->urgency != Urgency::speculative;
  };
  if (find_highest_rate(run) > find_highest_rate(placed.run) || (is_due(run) && !is_due(placed.run))) {
    placed.rate_cause = {cause, film_.loop.now()};
  }
  if (count_waits(run, cursor) > count_waits(placed.run, cursor)) {
    placed.wait_cause = {cause, film_.loop.now()};
    placed.status = reconsider_run(std::move(placed.status));
  }
  if (cause.viewer) {
    placed.split_cause = {cause, film_.loop.now()};
    placed.hosts_without_parts.clear();
  }
  if (std::exchange(placed.run, run).range != run.range) {
    log_placement_change(film_, "resized", placed, cause);
  }
}

void RunTable::record_loss(const RenditionId& rendition, const std::vector<SegmentIndex>& indexes) {
  for (const SegmentIndex index : indexes) {
    if (const PlacedRun* placed = find_run(rendition, index)) {
      runs_with_losses_.insert(placed->run.id);
    }
  }
}

void RunTable::replace_run(PlacedRun& placed, const PlacementCause& cause) {
  log_placement_change(film_, "cancelled", placed, cause);
  placed = {std::move(placed.run), cause, {.has_interrupted_playback = placed.status.has_interrupted_playback}};
  placed.run.id = make_run_id();
  log_placement_change(film_, "created", placed, placed.cause);
}

void RunTable::check_invariants() const {
  const Run* previous = nullptr;
  for (const PlacedRun& placed : runs_) {
    if (const auto violation = find_run_violation(placed.run, placed.status, std::exchange(previous, &placed.run))) {
      report_defect(*violation, describe_run(film_.record->id, placed.run));
    }
  }
}

PlacedRun* RunTable::find_run(const RenditionId& rendition, SegmentIndex index) {
  return find_containing_run(runs_, rendition, index);
}

const PlacedRun* RunTable::find_run(const RenditionId& rendition, SegmentIndex index) const {
  return find_containing_run(runs_, rendition, index);
}

const PlacedRun* RunTable::find_approaching_run(const RenditionId& rendition, SegmentIndex index) const {
  const PlacedRun* placed = find_containing_run(runs_, rendition, index);
  return placed != nullptr && is_within_reach(find_cursor(*placed), index) ? placed : nullptr;
}

std::optional<Priority> RunTable::find_cursor_priority(const PlacedRun& placed, TimePoint horizon) const {
  const SegmentIndex cursor = find_cursor(placed);
  const bool is_missing =
      placed.run.range.contains(cursor) && saved_.find_first_unknown(placed.run.rendition, cursor) > cursor;
  return is_missing ? find_priority(placed.run.demands, cursor, horizon) : std::nullopt;
}

SegmentSet RunTable::list_imminent_segments(const RenditionId& rendition) const {
  SegmentSet segments;
  for (const PlacedRun& placed : runs_) {
    if (placed.run.rendition == rendition && !placed.status.find_refusal()) {
      const auto priority = find_cursor_priority(placed, film_.loop.now() + imminent_deadline_distance);
      if (priority && priority->urgency != Urgency::speculative) {
        segments.insert({find_cursor(placed), find_cursor(placed) + imminent_segment_count});
      }
    }
  }
  return segments;
}

std::optional<Error> RunTable::find_refusal(const SegmentKey& key) const {
  std::optional<Error> refusal;
  for (const RenditionId& rendition : saved_.list_producing_renditions(key.track.rendition)) {
    if (const PlacedRun* placed = find_approaching_run(rendition, key.index)) {
      refusal = placed->status.find_refusal();
      if (!refusal) {
        break;
      }
    }
  }
  return refusal;
}

std::vector<RunLocation> RunTable::list_locations() const {
  std::vector<RunLocation> locations;
  for (const PlacedRun& placed : runs_) {
    const std::optional<HostId> host = placed.status.find_host();
    if (const SegmentIndex cursor = find_cursor(placed); host && placed.run.range.contains(cursor)) {
      locations.push_back({*host, placed.run.rendition, cursor});
    }
  }
  return locations;
}

RunId RunTable::make_run_id() { return RunId(fmt::format("{}-{}", film_.session, ++created_run_count_)); }

}  // namespace playhead
