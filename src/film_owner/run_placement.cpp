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
/// A changed statement causes the replacement of a throttled run only for this long.
constexpr Duration cause_lifetime = 1s;
/// An admitted run loads the swarm if it is due within this time, and lacks source within as much of the film.
constexpr Duration swarm_load_lookahead = 2min;

/// Ignores the ranges and deadlines, which each plan clips to the run's cursor.
bool has_same_playback(const Run& first, const Run& second) {
  const auto get_playback = [](const SegmentDemand& demand) { return std::pair(demand.urgency, demand.rate); };
  return std::ranges::equal(first.demands, second.demands, {}, get_playback, get_playback);
}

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

RunPlacement::RunPlacement(FilmContext& film, const SavedSegments& saved, SourceState source)
    : film_(film),
      saved_(saved),
      admission_(film, saved, std::move(source)),
      links_(film, std::bind_front(&RunPlacement::handle_reply, this)) {}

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
  for (Run& run : plan_runs(rendition, previous_runs, demands, saved_.get_finished(rendition), film_.timeline.get_end(),
                            [this] { return make_run_id(); })) {
    if (auto kept = previous.extract(run.id); kept.empty()) {
      log_placement_change(film_, "created", planned.emplace_back(std::move(run), cause), cause);
    } else if (kept.mapped().has_lost_segments) {
      log_placement_change(film_, "cancelled", kept.mapped(), cause);
      run.id = make_run_id();
      log_placement_change(film_, "created", planned.emplace_back(std::move(run), cause, kept.mapped().host), cause);
    } else {
      PlacedRun& placed = planned.emplace_back(std::move(kept.mapped()));
      if (!has_same_playback(placed.run, run)) {
        placed.demand_change = {cause, film_.loop.now()};
      }
      if (std::exchange(placed.run, run).range != run.range) {
        log_placement_change(film_, "resized", placed, cause);
      }
    }
  }
  runs_.insert(runs_.erase(replaced.begin(), replaced.end()), std::move_iterator(planned.begin()),
               std::move_iterator(planned.end()));
  for (const auto& [id, placed] : previous) {
    if (placed.run.range.contains(find_cursor(placed))) {
      log_placement_change(film_, "cancelled", placed, cause);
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
  replace_throttled_runs();
  admit_source_runs();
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
    if (placed.has_capacity() || placed.run.rendition == source_rendition || placed.retry_at > film_.loop.now()) {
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

std::vector<RenditionId> RunPlacement::list_faster_renditions(const SegmentKey& key) const {
  const PlacedRun* placed = find_approaching_run(key.track.rendition, key.index);
  if (placed == nullptr || !placed->host) {
    return {};
  }
  const double rate = admission_.estimate_load(placed->run).rate;
  std::vector<RenditionId> renditions;
  if (!admission_.can_keep_up(key.track.rendition, rate)) {
    std::ranges::copy_if(saved_.get_video_renditions(), std::back_inserter(renditions),
                         [&](const RenditionId& rendition) {
                           return rendition == source_rendition || admission_.can_keep_up(rendition, rate);
                         });
  }
  return renditions;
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
      const bool is_unhealthy = film_.membership.get_hosts().at(*placed.host).is_sick;
      placed.cause = {.name = is_unhealthy ? "fault" : "operator",
                      .detail = fmt::format("host {} is {}", *placed.host, is_unhealthy ? "sick" : "draining")};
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
      admission_.add_to_plan(placed.run, plan);
      if (placed.remote_shares) {
        plan.remote_shares[placed.run.id] = *placed.remote_shares;
      }
    }
  }
  links_.synchronize_hosts(std::move(plans));
}

Task<> RunPlacement::place_runs(std::vector<SegmentKey> cursors) {
  const ScopeExit on_exit([this] { is_placing_ = false; });
  HostSelector selector(film_, film_.record->profile);
  const std::vector<SwarmLoad> swarm_loads = list_swarm_loads();
  for (const auto& [track, index] : cursors) {
    // The plan may change while other hosts are asked for their load.
    const auto find_unplaced_run = [&] {
      PlacedRun* placed = find_run(runs_, track.rendition, index);
      return placed != nullptr && !placed->has_capacity() && find_cursor(*placed) == index ? placed : nullptr;
    };
    const PlacedRun* candidate = find_unplaced_run();
    if (!candidate) {
      continue;
    }
    const bool has_swarm_capacity = admission_.can_swarm_supply(candidate->run, swarm_loads);
    std::optional<HostChoice> choice;
    if (candidate->is_throttled) {
      co_await selector.load_pool();
    } else if (const auto adjacent = candidate->refusal ? std::nullopt : find_adjacent_host(*candidate)) {
      choice = {*adjacent};
    } else if (has_swarm_capacity) {
      RunLoad load = admission_.estimate_load(candidate->run);
      load.is_established = load.is_established && !candidate->replaces_throttled_run;
      choice = co_await selector.select_host(load, candidate->declining_hosts);
    }
    if (PlacedRun* placed = find_unplaced_run()) {
      choice ? assign_host(*placed, *std::move(choice)) : refuse_run(*placed, has_swarm_capacity ? &selector : nullptr);
    }
    film_.request_update();
  }
  film_.request_update();
}

std::vector<SwarmLoad> RunPlacement::list_swarm_loads() const {
  std::vector<SwarmLoad> loads = admission_.list_reader_loads();
  for (const PlacedRun& placed : runs_) {
    const auto priority =
        placed.has_capacity() ? find_cursor_priority(placed, film_.loop.now() + swarm_load_lookahead) : std::nullopt;
    if (priority && priority->urgency != Urgency::speculative) {
      if (const std::optional<SwarmLoad> load = admission_.estimate_swarm_load(placed.run, swarm_load_lookahead)) {
        loads.push_back(*load);
      }
    }
  }
  return loads;
}

void RunPlacement::admit_source_runs() {
  std::optional<std::vector<SwarmLoad>> swarm_loads;
  for (PlacedRun& placed : runs_) {
    if (placed.run.rendition != source_rendition || placed.is_remuxed || placed.retry_at > film_.loop.now() ||
        !find_cursor_priority(placed, film_.get_encoding_horizon())) {
      continue;
    }
    if (!swarm_loads) {
      swarm_loads = list_swarm_loads();
    }
    placed.is_remuxed = admission_.can_swarm_supply(placed.run, *swarm_loads);
    placed.is_remuxed ? placed.refusal.reset() : refuse_run(placed, nullptr);
  }
}

void RunPlacement::replace_throttled_runs() {
  for (PlacedRun& placed : runs_) {
    if (placed.host && placed.is_throttled && placed.demand_change &&
        film_.loop.now() < placed.demand_change->second + cause_lifetime) {
      const PlacementCause cause = placed.demand_change->first;
      log_placement_change(film_, "cancelled", placed, cause);
      placed = {.run = std::move(placed.run), .cause = cause, .replaces_throttled_run = true};
      placed.run.id = make_run_id();
      log_placement_change(film_, "created", placed, cause);
    }
  }
}

RunId RunPlacement::make_run_id() { return RunId(fmt::format("{}-{}", film_.session, ++created_run_count_)); }

void RunPlacement::assign_host(PlacedRun& placed, HostChoice choice) {
  placed.host = choice.host;
  placed.remote_shares = std::move(choice.remote_shares);
  placed.is_throttled = false;
  placed.refusal.reset();
  if (placed.has_lost_host) {
    log_placement_change(film_, "moved", placed, placed.cause);
  } else {
    log_info("run_dispatched", {{"run_id", placed.run.id}, {"host", choice.host}, {"cause", placed.cause.name}});
  }
  get_counter("playhead_run_starts_total", "Runs that were given an encoder host, by the cause of the run.",
              {{"cause", placed.cause.name}})
      .Increment();
}

void RunPlacement::refuse_run(PlacedRun& placed, const HostSelector* selector) {
  placed.declining_hosts.clear();
  placed.retry_at = film_.loop.now() + readmission_interval;
  if (request_profile_move(placed)) {
    return;
  }
  const SegmentIndex cursor = find_cursor(placed);
  const RunLoad requested = admission_.estimate_load(placed.run);
  std::vector<RenditionId> available;
  for (const RenditionId& rendition : saved_.get_video_renditions()) {
    const PlacedRun* other = find_approaching_run(rendition, cursor);
    const RunLoad load{admission_.estimate_cost(rendition) * requested.rate, false, requested.rate, requested.member};
    const bool has_encoder =
        selector != nullptr &&
        (rendition == source_rendition ? has_profile_host(film_.membership, film_.record->profile)
                                       : admission_.can_keep_up(rendition, load.rate) && selector->can_admit(load));
    if (rendition != placed.run.rendition && (saved_.get_finished(rendition).contains(cursor) ||
                                              (other != nullptr && other->has_capacity()) || has_encoder)) {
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
    placed.refusal =
        Error(ErrorCode::over_capacity,
              selector ? fmt::format("no encoder host has the capacity for rendition {}", placed.run.rendition)
                       : std::string("the film's swarm is too slow for a further position"),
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

void RunPlacement::handle_reply(const HostId& host, const AssignmentReply& reply) {
  if (reply.costs) {
    admission_.record_costs(*reply.costs);
  }
  for (PlacedRun& placed : runs_) {
    if (placed.host != host) {
      continue;
    }
    const bool is_throttled = std::ranges::count(reply.throttled, placed.run.id) > 0;
    if (std::exchange(placed.is_throttled, is_throttled) != is_throttled) {
      placed.refusal.reset();
      film_.request_update();
    }
    if (std::ranges::count(reply.declined, placed.run.id) > 0) {
      placed.host.reset();
      placed.declining_hosts.insert(host);
      film_.request_update();
    }
  }
}

}  // namespace playhead
