#include "film_owner/run_placement.hpp"

#include <ranges>

#include "core/log.hpp"
#include "core/metrics.hpp"
#include "core/scope_exit.hpp"

namespace playhead {
namespace {

/// An encoder may have begun this many segments from its run's cursor, which are not saved before they are verified.
constexpr std::int64_t unsaved_segment_limit = 5;
/// A run whose next segment is due this soon has precedence at its encoder and in the swarm.
constexpr Duration imminent_deadline_distance = 10s;
constexpr std::int64_t imminent_segment_count = 3;
constexpr Duration location_lifetime = 6s;
/// Viewers are held for this long while a film moves to another profile, and then offered the saved renditions.
constexpr Duration move_hold_time = 5s;
constexpr Duration readmission_interval = 400ms;

bool is_within_reach(SegmentIndex cursor, SegmentIndex index) {
  return SegmentRange{cursor, cursor + unsaved_segment_limit}.contains(index);
}

/// Returns the run whose range contains `index`, or null.
auto* find_run(auto& runs, const RenditionId& rendition, SegmentIndex index) {
  const auto found = std::ranges::partition_point(runs, [&](const PlacedRun& placed) {
    return std::tie(placed.run.rendition, placed.run.range.end) <= std::tie(rendition, index);
  });
  return found != runs.end() && found->run.rendition == rendition && found->run.range.contains(index) ? &*found
                                                                                                      : nullptr;
}

}  // namespace

RunPlacement::RunPlacement(FilmContext& film, const SavedSegments& saved, SourceQuery lacks_source)
    : film_(film),
      saved_(saved),
      lacks_source_(std::move(lacks_source)),
      links_(film, std::bind_front(&RunPlacement::handle_decline, this)) {}

void RunPlacement::replan_rendition(const RenditionId& rendition, std::span<const SegmentDemand> demands,
                                    const PlacementCause& cause) {
  record_locations(make_handover().locations);
  const auto replaced =
      std::ranges::equal_range(runs_, rendition, {}, [](const PlacedRun& placed) { return placed.run.rendition; });
  std::vector<Run> previous_runs;
  std::map<RunId, PlacedRun> previous;
  for (PlacedRun& placed : replaced) {
    previous_runs.push_back({placed.run.id, rendition, placed.run.range});
    previous.emplace(previous_runs.back().id, std::move(placed));
  }

  std::vector<PlacedRun> planned;
  const auto make_run_id = [this] { return RunId(fmt::format("{}-{}", film_.session, ++created_run_count_)); };
  for (Run& run : plan_runs(rendition, previous_runs, demands, saved_.get_finished(rendition), film_.timeline.get_end(),
                            make_run_id)) {
    if (auto kept = previous.extract(run.id); kept.empty()) {
      log_change("created", planned.emplace_back(std::move(run), cause), cause);
    } else if (kept.mapped().has_lost_segments) {
      log_change("cancelled", kept.mapped(), cause);
      run.id = make_run_id();
      log_change("created", planned.emplace_back(std::move(run), cause, kept.mapped().host), cause);
    } else if (PlacedRun& placed = planned.emplace_back(std::move(kept.mapped()));
               std::exchange(placed.run, run).range != run.range) {
      log_change("resized", placed, cause);
    }
  }
  runs_.insert(runs_.erase(replaced.begin(), replaced.end()), std::move_iterator(planned.begin()),
               std::move_iterator(planned.end()));
  for (const auto& [id, placed] : previous) {
    if (placed.run.range.contains(find_cursor(placed))) {
      log_change("cancelled", placed, cause);
    }
  }
}

void RunPlacement::record_loss(const RenditionId& rendition, const std::vector<SegmentIndex>& indexes) {
  for (const SegmentIndex index : indexes) {
    if (PlacedRun* placed = find_run(runs_, rendition, index)) {
      placed->has_lost_segments = true;
    }
  }
}

void RunPlacement::dispatch_runs() {
  release_lost_hosts();
  send_assignments();
  if (std::vector<SegmentKey> cursors = list_unplaced_cursors();
      !cursors.empty() && !std::exchange(is_placing_, true)) {
    film_.spawn_task(place_runs(std::move(cursors)));
  }
}

void RunPlacement::adopt_runs(const RunHandover& handover) {
  links_.supersede_owner(handover);
  record_locations(handover.locations);
}

RunHandover RunPlacement::make_handover() const {
  RunHandover handover{get_version().epoch};
  for (const PlacedRun& placed : runs_) {
    if (const SegmentIndex cursor = find_cursor(placed); placed.host && placed.run.range.contains(cursor)) {
      handover.locations.push_back({*placed.host, placed.run.rendition, cursor});
    }
  }
  return handover;
}

void RunPlacement::set_failure(const SegmentKey& key, const HostId& host, const std::optional<Error>& failure) {
  PlacedRun* placed = find_run(runs_, key.track.rendition, key.index);
  if (placed == nullptr || placed->host != host) {
    return;
  }
  const bool is_repeated = std::exchange(placed->failure, failure).has_value();
  if (!failure) {
    placed->refusal.reset();
    placed->failure_backoff.reset();
    return;
  }
  const std::vector<HostId> candidates = rank_profile_hosts(film_.membership, film_.record->profile, host.value, 2);
  const bool can_move = film_.options.pool_encoders && std::ssize(candidates) > std::ranges::count(candidates, host);
  if (is_repeated || (!can_move && failure->get_code() == ErrorCode::disk_full)) {
    placed->refusal = failure;
  }
  if (can_move) {
    placed->cause = {.name = "fault", .detail = fmt::format("a job failed on host {}: {}", host, failure->what())};
    placed->host.reset();
    placed->has_lost_host = true;
    placed->declining_hosts.insert(host);
    placed->retry_at = film_.loop.now() + (is_repeated ? placed->failure_backoff.take_delay(film_.loop) : Duration());
  }
}

std::optional<Error> RunPlacement::find_refusal(const SegmentKey& key) const {
  std::optional<Error> refusal;
  for (const RenditionId& rendition : saved_.list_producing_renditions(key.track.rendition)) {
    if (const PlacedRun* placed = find_approaching_run(rendition, key.index)) {
      refusal = placed->refusal;
      if (!refusal) {
        break;
      }
    }
  }
  return refusal;
}

std::optional<Priority> RunPlacement::find_cursor_priority(const PlacedRun& placed, TimePoint horizon) const {
  const SegmentIndex cursor = find_cursor(placed);
  const bool is_missing =
      placed.run.range.contains(cursor) && saved_.find_first_unknown(placed.run.rendition, cursor) > cursor;
  return is_missing ? find_priority(placed.run.demands, cursor, horizon) : std::nullopt;
}

/// Returns the cursors of the runs that are due and have no host, the most urgent first. Capacity that a viewer's seek
/// has freed goes back to that viewer, so the runs that have been refused come last.
std::vector<SegmentKey> RunPlacement::list_unplaced_cursors() const {
  std::multimap<std::pair<bool, Priority>, SegmentKey> candidates;
  for (const PlacedRun& placed : runs_) {
    if (placed.host || placed.run.rendition == source_rendition || placed.retry_at > film_.loop.now()) {
      continue;
    }
    if (const auto priority = find_cursor_priority(placed, film_.get_encoding_horizon())) {
      candidates.insert(
          {{placed.refusal.has_value(), *priority}, {film_.make_track(placed.run.rendition), find_cursor(placed)}});
    }
  }
  const auto cursors = std::views::values(candidates);
  return {cursors.begin(), cursors.end()};
}

const PlacedRun* RunPlacement::find_approaching_run(const RenditionId& rendition, SegmentIndex index) const {
  const PlacedRun* placed = find_run(runs_, rendition, index);
  return placed != nullptr && is_within_reach(find_cursor(*placed), index) ? placed : nullptr;
}

SegmentSet RunPlacement::list_imminent_segments(const RenditionId& rendition) const {
  SegmentSet segments;
  for (const PlacedRun& placed : runs_) {
    if (placed.run.rendition == rendition && !placed.refusal) {
      const auto priority = find_cursor_priority(placed, film_.loop.now() + imminent_deadline_distance);
      if (priority && priority->urgency != Urgency::speculative) {
        segments.insert({find_cursor(placed), find_cursor(placed) + imminent_segment_count});
      }
    }
  }
  return segments;
}

/// Returns a host that may already have begun the run's first segments. Only that host can avoid making them twice.
std::optional<HostId> RunPlacement::find_adjacent_host(const PlacedRun& placed) const {
  for (const auto& [location, recorded_at] : recent_locations_) {
    if (location.rendition == placed.run.rendition && is_within_reach(location.cursor, find_cursor(placed)) &&
        recorded_at + location_lifetime > film_.loop.now() && !placed.declining_hosts.contains(location.host) &&
        film_.membership.is_reachable(location.host) && !is_host_leaving(film_.membership, location.host)) {
      return location.host;
    }
  }
  return std::nullopt;
}

void RunPlacement::record_locations(const std::vector<RunLocation>& locations) {
  const TimePoint now = film_.loop.now();
  std::erase_if(recent_locations_, [&](const auto& entry) { return entry.second + location_lifetime <= now; });
  for (const RunLocation& location : locations) {
    recent_locations_[location] = now;
  }
}

void RunPlacement::release_lost_hosts() {
  for (PlacedRun& placed : runs_) {
    if (!placed.host) {
      continue;
    }
    if (!film_.membership.is_reachable(*placed.host)) {
      placed.cause = {.name = "fault", .detail = fmt::format("host {} is unreachable", *placed.host)};
    } else if (is_host_leaving(film_.membership, *placed.host)) {
      const bool is_sick = film_.membership.get_hosts().at(*placed.host).is_sick;
      placed.cause = {.name = is_sick ? "fault" : "operator",
                      .detail = fmt::format("host {} is {}", *placed.host, is_sick ? "sick" : "draining")};
    } else {
      continue;
    }
    placed.host.reset();
    placed.has_lost_host = true;
  }
}

void RunPlacement::send_assignments() {
  std::map<HostId, HostPlan> plans;
  for (const PlacedRun& placed : runs_) {
    if (placed.host) {
      HostPlan& plan = plans[*placed.host];
      plan.runs.push_back(placed.run);
      SegmentSet& missing = plan.missing[placed.run.rendition];
      for (const SegmentRange range : saved_.find_missing(placed.run.rendition, placed.run.range)) {
        missing.insert(range);
      }
      SegmentIndex index = find_cursor(placed);
      for (std::int64_t count = 0; count < unsaved_segment_limit && index < placed.run.range.end; ++count) {
        if (lacks_source_(index)) {
          plan.unfetched.insert(index);
        }
        index = saved_.get_finished(placed.run.rendition).find_first_missing(index + 1);
      }
    }
  }
  links_.synchronize_hosts(std::move(plans));
}

Task<> RunPlacement::place_runs(std::vector<SegmentKey> cursors) {
  const ScopeExit on_exit([this] { is_placing_ = false; });
  HostSelector selector(film_, film_.record->profile);
  for (const auto& [track, index] : cursors) {
    // The plan may change while other hosts are asked for their load.
    const auto find_unplaced_run = [&] {
      PlacedRun* placed = find_run(runs_, track.rendition, index);
      return placed != nullptr && !placed->host && find_cursor(*placed) == index ? placed : nullptr;
    };
    const PlacedRun* candidate = find_unplaced_run();
    if (!candidate) {
      continue;
    }
    std::optional<HostId> host = candidate->refusal ? std::nullopt : find_adjacent_host(*candidate);
    if (!host) {
      const RunLoad load = film_.costs.estimate_load(film_.record->info, candidate->run, film_.get_encoding_horizon());
      host = co_await selector.select_host(load, candidate->declining_hosts);
    }
    if (PlacedRun* placed = find_unplaced_run()) {
      host ? assign_host(*placed, *host) : refuse_run(*placed, selector);
    }
    film_.request_update();
  }
  film_.request_update();
}

void RunPlacement::assign_host(PlacedRun& placed, const HostId& host) {
  placed.host = host;
  placed.refusal.reset();
  if (placed.has_lost_host) {
    log_change("moved", placed, placed.cause);
  } else {
    log_info("run_dispatched", {{"run_id", placed.run.id}, {"host", host}, {"cause", placed.cause.name}});
  }
  get_counter("playhead_run_starts_total", "Runs that were given an encoder host, by the cause of the run.",
              {{"cause", placed.cause.name}})
      .Increment();
}

void RunPlacement::refuse_run(PlacedRun& placed, const HostSelector& selector) {
  placed.declining_hosts.clear();
  placed.retry_at = film_.loop.now() + readmission_interval;
  if (request_profile_move(placed)) {
    return;
  }
  const SegmentIndex cursor = find_cursor(placed);
  std::vector<RenditionId> available;
  for (const RenditionId& rendition : saved_.get_video_renditions()) {
    const PlacedRun* other = find_approaching_run(rendition, cursor);
    const RunLoad load{film_.costs.estimate_cost(*film_.record->info.find_rendition(rendition))};
    if (rendition != placed.run.rendition &&
        (saved_.get_finished(rendition).contains(cursor) || (other != nullptr && other->host) ||
         (rendition == source_rendition && has_profile_host(film_.membership, film_.record->profile)) ||
         selector.can_admit(load))) {
      available.push_back(rendition);
    }
  }
  if (!placed.refusal) {
    log_warning("run_refused", describe_run(film_.record->id, placed.run));
    get_counter("playhead_runs_refused_total", "Runs for which no encoder host had capacity when they were due.")
        .Increment();
  }
  if (placed.failure) {
    placed.refusal = placed.failure;
  } else if (rank_profile_hosts(film_.membership, film_.record->profile, film_.record->id.value, 1).empty()) {
    placed.refusal = make_no_encoder_error(film_.record->profile, available);
  } else {
    placed.refusal = Error(ErrorCode::over_capacity,
                           fmt::format("no encoder host has the capacity for rendition {}", placed.run.rendition),
                           {{"available_renditions", available}});
  }
}

bool RunPlacement::request_profile_move(const PlacedRun& placed) {
  const auto& [film, profile] = std::tie(film_.record->id, film_.record->profile);
  const bool has_host = has_profile_host(film_.membership, profile);
  // A first refusal may only mean that a host was slow to state its load, and a failure is no lack of encoders.
  if (!has_host || (placed.refusal && !placed.failure)) {
    film_.indexes.request_profile_move(film, profile);
  }
  if (!has_host && !move_requested_at_) {
    move_requested_at_ = film_.loop.now();
  }
  return !has_host && film_.loop.now() < *move_requested_at_ + move_hold_time;
}

void RunPlacement::handle_decline(const HostId& host, const RunId& id) {
  const auto placed = std::ranges::find_if(runs_, [&](const PlacedRun& other) { return other.run.id == id; });
  if (placed != runs_.end() && placed->host == host) {
    placed->host.reset();
    placed->declining_hosts.insert(host);
    film_.request_update();
  }
}

void RunPlacement::log_change(const std::string& action, const PlacedRun& placed, const PlacementCause& cause) const {
  Json fields = describe_run(film_.record->id, placed.run);
  fields.update(
      {{"action", action}, {"host", placed.host.value_or(film_.rpc.get_local_host())}, {"cause", cause.name}});
  if (cause.viewer) {
    fields["viewer"] = *cause.viewer;
  }
  if (!cause.detail.empty()) {
    fields["detail"] = cause.detail;
  }
  if (cause.lost_index) {
    fields["lost_index"] = *cause.lost_index;
  }
  log_info("placement_changed", fields);
  get_counter("playhead_placement_changes_total", "Runs that were created, resized, moved or cancelled, by cause.",
              {{"action", action}, {"cause", cause.name}})
      .Increment();
}

}  // namespace playhead
