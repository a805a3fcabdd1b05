#include "film_owner/run_admitter.hpp"

#include "coordination/ownership.hpp"
#include "core/log.hpp"
#include "core/metrics.hpp"
#include "planner/run_split.hpp"
#include "planner/slot_scheduler.hpp"

namespace playhead {
namespace {

constexpr Duration location_lifetime = 6s;
/// Viewers are held for this long while a film moves to another profile, and then offered the saved renditions.
constexpr Duration move_hold_time = 5s;
/// An admitted run loads the swarm if it is due within this time, and lacks source within as much of the film.
constexpr Duration swarm_load_lookahead = 2min;
constexpr Duration sharing_interval = 1s;
/// Runs yield the swarm from its whole throughput on, and then until the others need at most this fraction of it.
constexpr double limited_swarm_utilization = 0.8;
/// A reader that yields gets almost nothing, because other readers have no buffer limit. So readers count in the
/// sharing only if all loads exceed the estimated throughput by this factor.
constexpr double reader_sharing_threshold = 1.25;

}  // namespace

void RunAdmitter::admit_due_runs() {
  if (move_requested_at_ && has_profile_host(film_.membership, film_.record->profile)) {
    move_requested_at_.reset();
  }
  const std::vector<PlacedRun*> candidates = list_candidates();
  std::vector<SwarmLoad> swarm_loads = candidates.empty() ? std::vector<SwarmLoad>() : list_swarm_loads();
  std::vector<SegmentKey> cursors;
  for (PlacedRun* placed : candidates) {
    const bool has_host = placed->status.find_host() || find_adjacent_host(*placed);
    if (needs_encoder(placed->run.rendition) && !placed->status.find_host() && placed->status.was_refused &&
        admission_.is_source_unavailable(runs_.find_cursor(*placed))) {
      // It demands its source, and takes no capacity until that arrives. Its viewers get `swarm_unavailable`.
      placed->status = refuse_run(reconsider_run(std::move(placed->status)), std::nullopt, film_.loop.now());
    } else if (!has_host && !claim_swarm_capacity(*placed, swarm_loads)) {
      refuse(*placed, nullptr);
    } else if (needs_encoder(placed->run.rendition)) {
      cursors.push_back({film_.make_track(placed->run.rendition), runs_.find_cursor(*placed)});
    } else {
      admit(*placed, std::nullopt);
    }
  }
  if (!cursors.empty() && !std::exchange(is_finding_hosts_, true)) {
    film_.spawn_task(find_hosts(std::move(cursors)));
  }
}

void RunAdmitter::admit_next_run(const PlacedRun& finished) {
  const SegmentIndex cursor = runs_.find_cursor(finished);
  PlacedRun* next = runs_.find_run(finished.run.rendition, cursor);
  if (!finished.status.has_capacity() || next == nullptr || next->status.has_capacity() || next->status.failure ||
      (next->status.find_host() &&
       (!next->is_readmission_refused || next->status.find_host() == finished.status.find_host()))) {
    return;
  }
  // A run beyond saved segments is admitted when it is due.
  const TimePoint horizon = cursor == finished.run.range.end
                                ? film_.loop.now() + get_longest_run_ahead(film_.options.run_ahead)
                                : film_.get_encoding_horizon();
  if (const auto priority = find_priority(finished.run.demands, cursor, horizon);
      priority && priority->urgency != Urgency::speculative && runs_.find_cursor_priority(*next, horizon)) {
    next->status.excluded_hosts.clear();
    admit(*next, HostChoice{*finished.status.find_host()});
  }
}

void RunAdmitter::record_locations(const std::vector<RunLocation>& locations) {
  const TimePoint now = film_.loop.now();
  std::erase_if(recent_locations_, [&](const auto& entry) { return entry.second + location_lifetime <= now; });
  for (const RunLocation& location : locations) {
    recent_locations_[location] = now;
  }
}

std::vector<SwarmLoad> RunAdmitter::list_swarm_loads() const {
  std::vector<SwarmLoad> loads = admission_.list_reader_loads();
  for (const PlacedRun& placed : runs_.get_runs()) {
    if (const std::optional<SwarmLoad> load = find_swarm_load(placed)) {
      loads.push_back(*load);
      loads.back().run.is_established = load->run.is_established || placed.status.was_refused;
    }
  }
  return loads;
}

std::optional<SwarmLoad> RunAdmitter::find_swarm_load(const PlacedRun& placed) const {
  const auto priority = placed.status.has_capacity()
                            ? runs_.find_cursor_priority(placed, film_.loop.now() + swarm_load_lookahead)
                            : std::nullopt;
  return priority && priority->urgency != Urgency::speculative && !admission_.lacks_supplier(runs_.find_cursor(placed))
             ? admission_.estimate_swarm_load(placed.run, swarm_load_lookahead)
             : std::nullopt;
}

void RunAdmitter::share_swarm() {
  const std::optional<double> throughput_ratio = admission_.get_throughput_ratio();
  if (film_.loop.now() < next_sharing_time_) {
    return;
  }
  next_sharing_time_ = film_.loop.now() + sharing_interval;
  std::vector<PlacedRun*> runs;
  std::vector<SwarmLoad> loads;
  bool was_limited = has_yielding_readers_;
  for (PlacedRun& placed : runs_.get_runs()) {
    was_limited |= std::exchange(placed.yields_swarm, false);
    if (const std::optional<SwarmLoad> load = throughput_ratio ? find_swarm_load(placed) : std::nullopt) {
      runs.push_back(&placed);
      loads.push_back(*load);
    }
  }
  const double stream_limit = throughput_ratio.value_or(0) * (was_limited ? limited_swarm_utilization : 1);
  if (throughput_ratio) {
    std::ranges::copy(admission_.list_reader_loads(), std::back_inserter(loads));
    if (select_yielding_swarm_loads(loads, *throughput_ratio * reader_sharing_threshold).empty()) {
      loads.resize(runs.size());
    }
  }
  std::vector<SwarmLoad> yielding_readers;
  for (const std::size_t index : select_yielding_swarm_loads(loads, stream_limit)) {
    if (index < runs.size()) {
      runs[index]->yields_swarm = true;
    } else {
      yielding_readers.push_back(loads[index]);
    }
  }
  has_yielding_readers_ = !yielding_readers.empty();
  admission_.set_yielding_readers(std::move(yielding_readers));
}

bool RunAdmitter::needs_capacity(const PlacedRun& placed) const {
  return !placed.status.has_capacity() || has_recent_failure(placed) ||
         (placed.status.is_partly_throttled() && find_move_cause(placed));
}

bool RunAdmitter::has_recent_failure(const PlacedRun& placed) const {
  return placed.status.failure && placed.failure_cause &&
         film_.loop.now() < placed.failure_cause->second + cause_lifetime;
}

/// Returns the due runs that need capacity, in the order in which they get it, or none if it is no run's turn.
std::vector<PlacedRun*> RunAdmitter::list_candidates() {
  std::multimap<std::tuple<int, bool, Priority>, PlacedRun*> candidates;
  bool has_ready_run = false;
  for (PlacedRun& placed : runs_.get_runs()) {
    const bool is_ready = placed.status.retry_at <= film_.loop.now();
    // A run that waits for capacity is retried whenever another is tried, which could otherwise overtake it.
    if (!needs_capacity(placed) || (!is_ready && placed.status.failure)) {
      continue;
    }
    if (const auto priority = runs_.find_cursor_priority(placed, film_.get_encoding_horizon())) {
      // Capacity that a viewer's seek has freed goes back to that viewer, unless another has stalled.
      const QueuedRun queued = describe_claim(placed);
      candidates.insert(
          {{queued.get_rank(), queued.load.is_established && placed.status.was_refused, *priority}, &placed});
      has_ready_run = has_ready_run || is_ready;
    }
  }
  const auto runs = std::views::values(candidates);
  return has_ready_run ? std::vector(runs.begin(), runs.end()) : std::vector<PlacedRun*>();
}

bool RunAdmitter::claim_swarm_capacity(const PlacedRun& placed, std::vector<SwarmLoad>& swarm_loads) const {
  if (!admission_.can_swarm_supply(placed.run, swarm_loads)) {
    return false;
  }
  // A run that has been refused an encoder would hold the swarm's capacity without using it.
  const auto* refused = std::get_if<RefusedRun>(&placed.status.state);
  if (refused != nullptr ? refused->is_swarm_limited : admission_.estimate_load(placed.run).is_established) {
    if (const std::optional<SwarmLoad> load = admission_.estimate_swarm_load(placed.run, swarm_load_lookahead)) {
      swarm_loads.push_back(*load);
      swarm_loads.back().run.is_established = true;
    }
  }
  return true;
}

QueuedRun RunAdmitter::describe_claim(const PlacedRun& placed) const {
  const std::optional<TimePoint> wait_start = find_wait_start(placed.run, runs_.find_cursor(placed));
  return {film_.record->id, admission_.estimate_load(placed.run),
          film_.loop.now() - wait_start.value_or(film_.loop.now()),
          wait_start && placed.status.has_interrupted_playback};
}

Task<> RunAdmitter::find_hosts(std::vector<SegmentKey> cursors) {
  const ScopeExit on_exit([this] { is_finding_hosts_ = false; });
  HostSelector selector(film_, *film_.record);
  std::vector<QueuedRun> refused;
  for (const auto& [track, index] : cursors) {
    // The plan may change while other hosts are asked for their load.
    const auto find_candidate = [&] {
      PlacedRun* placed = runs_.find_run(track.rendition, index);
      return placed != nullptr && needs_capacity(*placed) && runs_.find_cursor(*placed) == index ? placed : nullptr;
    };
    const PlacedRun* candidate = find_candidate();
    if (candidate == nullptr) {
      continue;
    }
    QueuedRun claimant = describe_claim(*candidate);
    claimant.load = admission_.estimate_reduced_load(candidate->run).value_or(claimant.load);
    // A run that hosts keep declining would reserve capacity that it cannot use.
    const bool is_declined = candidate->status.was_refused && !candidate->status.excluded_hosts.empty();
    const std::optional<HostId> previous_host = candidate->status.find_host();
    std::optional<HostChoice> choice = co_await select_host(selector, *candidate);
    // admit_next_run() may meanwhile have given the run to a host, and that host may have declined it.
    if (PlacedRun* placed = find_candidate(); placed != nullptr && choice &&
                                              placed->status.find_host() == previous_host &&
                                              !placed->status.excluded_hosts.contains(choice->host)) {
      admit(*placed, std::move(choice));
    } else if (placed != nullptr && placed->status.has_capacity()) {
      // Its host still encodes it, so nobody is refused.
      placed->status = refuse_run(std::move(placed->status), std::nullopt, film_.loop.now());
    } else if (placed != nullptr && !choice) {
      refuse(*placed, &selector);
      if (placed->status.find_refusal() && !placed->status.failure &&
          has_deadline(placed->run, film_.get_encoding_horizon()) && !is_declined) {
        refused.push_back(claimant);
      }
    }
    film_.request_update();
  }
  if (std::exchange(has_queued_runs_, !refused.empty()) || has_queued_runs_) {
    selector.queue_runs(std::move(refused));
  }
  film_.request_update();
}

Task<std::optional<HostChoice>> RunAdmitter::select_host(HostSelector& selector, PlacedRun placed) const {
  if (const std::optional<HostId> adjacent = find_adjacent_host(placed)) {
    co_return HostChoice{*adjacent};
  }
  std::set<HostId>& excluded = placed.status.excluded_hosts;
  const std::optional<HostId> current_host = placed.status.find_host();
  if (current_host) {
    if (!find_move_cause(placed) && !placed.is_readmission_refused && !has_recent_failure(placed)) {
      co_await selector.load_pool();
      co_return std::nullopt;
    }
    excluded.insert(*current_host);
    std::ranges::transform(placed.parts, std::inserter(excluded, excluded.end()), &RunPart::host);
  }
  QueuedRun claimant = describe_claim(placed);
  const bool may_throttle = has_deadline(placed.run, film_.get_encoding_horizon()) && !current_host;
  const std::optional<RunLoad> reduced_load =
      placed.status.is_partly_throttled() ? std::nullopt : admission_.estimate_reduced_load(placed.run);
  // A higher rate gets further hosts only once the run is admitted.
  const std::int64_t split_count =
      may_throttle && claimant.load.rate <= 1
          ? count_split_hosts(claimant.load.core_count, admission_.get_encoder_core_limit(), false)
          : 1;
  std::optional<HostChoice> choice =
      co_await selector.select_host(claimant, excluded, may_throttle && !reduced_load, split_count);
  if (!choice && reduced_load) {
    claimant.load = *reduced_load;
    choice = co_await selector.select_host(claimant, excluded, may_throttle);
  }
  if (!choice && placed.trial && !current_host) {
    excluded.insert(placed.trial->second);
    choice = selector.select_trial_host(claimant.load, excluded);
  }
  co_return choice;
}

/// Returns the statement for which a throttled run may go to another host.
std::optional<PlacementCause> RunAdmitter::find_move_cause(const PlacedRun& placed) const {
  if (placed.rate_cause && film_.loop.now() < placed.rate_cause->second + cause_lifetime) {
    return placed.rate_cause->first;
  }
  if (!find_wait_start(placed.run, runs_.find_cursor(placed))) {
    return std::nullopt;
  }
  return placed.wait_cause ? placed.wait_cause->first : placed.cause;
}

/// Returns a host that may already have begun the run's first segments. Only that host can avoid making them twice.
std::optional<HostId> RunAdmitter::find_adjacent_host(const PlacedRun& placed) const {
  if (!placed.status.is<PendingRun>()) {
    return std::nullopt;
  }
  for (const auto& [location, recorded_at] : recent_locations_) {
    if (location.rendition == placed.run.rendition && is_within_reach(location.cursor, runs_.find_cursor(placed)) &&
        recorded_at + location_lifetime > film_.loop.now() && !placed.status.excluded_hosts.contains(location.host) &&
        film_.membership.is_reachable(location.host) && !is_host_leaving(film_.membership, location.host)) {
      return location.host;
    }
  }
  return std::nullopt;
}

void RunAdmitter::admit(PlacedRun& placed, std::optional<HostChoice> choice) const {
  if (placed.status.find_host() && has_recent_failure(placed)) {
    placed.cause = placed.failure_cause->first;
    placed.status = release_run(std::move(placed.status), true);
    log_placement_change(film_, "moved", placed, placed.cause);
  } else if (placed.status.find_host() && placed.is_readmission_refused && !find_move_cause(placed)) {
    placed.status = release_run(std::move(placed.status), false);
  } else if (placed.status.find_host()) {
    placed.cause = find_move_cause(placed).value_or(placed.cause);
    placed.cause.detail = fmt::format("host {} throttles the run", *placed.status.find_host());
    placed.status = release_run(std::move(placed.status), false);
    log_placement_change(film_, "moved", placed, placed.cause);
  }
  if (choice) {
    log_dispatch(placed.run.id, choice->host, placed.cause);
    placed.split_cause = {placed.cause, film_.loop.now()};
  }
  placed.failure_cause.reset();
  placed.first_revision.reset();
  placed.is_confirmed = false;
  placed.status = admit_run(std::move(placed.status), std::move(choice));
}

void RunAdmitter::refuse(PlacedRun& placed, const HostSelector* selector) {
  const SegmentIndex cursor = runs_.find_cursor(placed);
  placed.status.has_interrupted_playback |= std::ranges::any_of(placed.run.demands, [&](const SegmentDemand& demand) {
    return demand.is_playing && demand.get_deadline(cursor) <= film_.get_encoding_horizon();
  });
  if (selector != nullptr && !placed.status.find_host() && placed.status.excluded_hosts.empty()) {
    // Every host was eligible, so an earlier failure is not the reason for this refusal.
    placed.status.failure.reset();
    placed.status.failure_count = 0;
  }
  if (request_profile_move(placed)) {
    placed.status = refuse_run(std::move(placed.status), std::nullopt, film_.loop.now());
    return;
  }
  if (!placed.status.find_refusal()) {
    log_warning("run_refused", describe_run(film_.record->id, placed.run));
    get_counter("playhead_runs_refused_total", "Runs for which no encoder host had capacity when they were due.")
        .Increment();
  }
  const std::vector<RenditionId> available = list_available_renditions(placed, selector);
  const ProfileId& profile = film_.record->profile;
  const Error refusal =
      rank_profile_hosts(film_.membership, profile, film_.record->id.value, 1).empty()
          ? make_no_encoder_error(profile, available)
          : Error(ErrorCode::over_capacity,
                  selector != nullptr
                      ? fmt::format("no encoder host has the capacity for rendition {}", placed.run.rendition)
                      : std::string("the film's swarm is too slow for a further position"),
                  {{"available_renditions", available}});
  placed.status = refuse_run(std::move(placed.status), RefusedRun{refusal, selector == nullptr}, film_.loop.now());
}

std::vector<RenditionId> RunAdmitter::list_available_renditions(const PlacedRun& placed,
                                                                const HostSelector* selector) const {
  const SegmentIndex cursor = runs_.find_cursor(placed);
  const RunLoad requested = admission_.estimate_load(placed.run);
  const auto can_admit = [&](const RenditionId& rendition) {
    const RunLoad load{admission_.estimate_cost(rendition) * requested.rate,
                       requested.is_established,
                       requested.rate,
                       requested.member,
                       1,
                       rendition == lowest_rung};
    return needs_encoder(rendition) ? admission_.can_keep_up(rendition, load.rate) && selector->can_admit(load)
                                    : has_profile_host(film_.membership, film_.record->profile);
  };
  std::vector<RenditionId> available;
  for (const RenditionId& rendition : saved_.get_video_renditions()) {
    const PlacedRun* other = runs_.find_approaching_run(rendition, cursor);
    if (rendition != placed.run.rendition &&
        (saved_.get_finished(rendition).contains(cursor) || (other != nullptr && other->status.has_capacity()) ||
         (selector != nullptr && can_admit(rendition)))) {
      available.push_back(rendition);
    }
  }
  return available;
}

bool RunAdmitter::request_profile_move(const PlacedRun& placed) {
  const bool has_host = has_profile_host(film_.membership, film_.record->profile);
  // A first refusal may only mean that a host was slow to state its load, and a failure is no lack of encoders.
  if (!has_host || (placed.status.find_refusal() && !placed.status.failure)) {
    film_.indexes.request_profile_move({film_.make_track(placed.run.rendition), runs_.find_cursor(placed)});
  }
  if (!has_host && !move_requested_at_) {
    move_requested_at_ = film_.loop.now();
  }
  return !has_host && film_.loop.now() < *move_requested_at_ + move_hold_time;
}

}  // namespace playhead
