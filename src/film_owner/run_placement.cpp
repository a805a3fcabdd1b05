#include "film_owner/run_placement.hpp"

namespace playhead {
namespace {

/// A run is late once its lead over a playing viewer is below the run-ahead divided by this.
constexpr int late_run_ahead_divisor = 4;

}  // namespace

RunPlacement::RunPlacement(FilmContext& film, const SavedSegments& saved, SourceQueries source)
    : film_(film),
      saved_(saved),
      table_(film, saved),
      admission_(film, saved, std::move(source)),
      admitter_(film, saved, table_, admission_),
      splitter_(film, table_, admission_),
      hedger_(film, table_, admission_, admitter_),
      links_(film, std::bind_front(&RunPlacement::handle_reply, this)) {}

void RunPlacement::replan_rendition(const RenditionId& rendition, std::span<const SegmentDemand> demands,
                                    const PlacementCause& cause) {
  admitter_.record_locations(table_.list_locations());
  table_.replan_rendition(rendition, demands, cause);
}

void RunPlacement::dispatch_runs(const std::vector<RenditionId>& prepared) {
  release_lost_hosts();
  end_finished_trials();
  replace_throttled_runs();
  admitter_.admit_due_runs();
  splitter_.update_parts();
  hedger_.hedge_late_runs();
  admitter_.share_swarm();
  table_.check_invariants();
  send_assignments(prepared);
}

void RunPlacement::adopt_runs(const RunHandover& handover) {
  links_.supersede_owner(handover);
  admitter_.record_locations(handover.locations);
}

void RunPlacement::record_finished_job(const SegmentKey& key, const HostId& host) {
  PlacedRun* placed = table_.find_run(key.track.rendition, key.index);
  if (placed != nullptr && placed->status.find_host() == host) {
    placed->status = record_job_success(std::move(placed->status));
  }
  if (placed != nullptr && (placed->status.find_host() == host || placed->find_segment_host(key.index) == host)) {
    admitter_.admit_next_run(*placed);
  }
}

void RunPlacement::record_failed_job(const SegmentKey& key, const HostId& host, const Error& failure,
                                     RetryHost retry_host) {
  PlacedRun* placed = table_.find_run(key.track.rendition, key.index);
  if (placed == nullptr) {
    return;
  }
  const PlacementCause cause{.name = "fault",
                             .detail = fmt::format("a job failed on host {}: {}", host, failure.what())};
  if (placed->status.find_host() != host) {
    splitter_.replace_part(*placed, host, cause);
    return;
  }
  if (retry_host == RetryHost::other) {
    placed->trial = {key.index, host};
  }
  const bool can_move = retry_host != RetryHost::same && film_.find_other_encoder_host(host);
  // After one crash the run keeps its capacity, unless another host has room for it.
  const bool keeps_host =
      retry_host == RetryHost::any && !placed->status.failure && failure.get_code() == ErrorCode::encoder_failed;
  placed->status = record_job_failure(std::move(placed->status), failure, can_move && !keeps_host, film_.loop.now());
  placed->failure_cause.reset();
  if (can_move && keeps_host) {
    placed->failure_cause = {cause, film_.loop.now()};
  } else if (can_move) {
    placed->cause = cause;
    log_placement_change(film_, "moved", *placed, placed->cause);
  }
}

std::vector<RenditionId> RunPlacement::list_faster_renditions(const SegmentKey& key) const {
  const PlacedRun* placed = table_.find_approaching_run(key.track.rendition, key.index);
  if (placed == nullptr || !placed->status.find_host()) {
    return {};
  }
  const double rate = admission_.estimate_load(placed->run).rate;
  std::vector<RenditionId> renditions;
  if (!admission_.can_keep_up(key.track.rendition, rate, std::ssize(placed->parts) + 1)) {
    std::ranges::copy_if(saved_.get_video_renditions(), std::back_inserter(renditions),
                         [&](const RenditionId& rendition) { return admission_.can_keep_up(rendition, rate); });
  }
  return renditions;
}

/// The move is logged now, with its cause. The run gets its next host only when it is due, which may be much later.
void RunPlacement::release_lost_hosts() {
  for (PlacedRun& placed : table_.get_runs()) {
    const std::optional<HostId> host = placed.status.find_host();
    if (const std::optional<PlacementCause> cause = host ? find_host_loss(film_.membership, *host) : std::nullopt) {
      placed.cause = *cause;
      placed.status = release_run(std::move(placed.status), false);
      log_placement_change(film_, "moved", placed, placed.cause);
    } else if (const std::optional<HostId> late_host = find_late_slow_host(placed)) {
      const PlacementCause delay{.name = "fault", .detail = fmt::format("host {} is slow", *late_host)};
      if (late_host == host) {
        placed.cause = delay;
        placed.status = release_run(std::move(placed.status), true);
        log_placement_change(film_, "moved", placed, placed.cause);
      } else {
        splitter_.replace_part(placed, *late_host, delay);
      }
    }
  }
}

std::optional<HostId> RunPlacement::find_late_slow_host(const PlacedRun& placed) const {
  const SegmentIndex cursor = table_.find_cursor(placed);
  const std::optional<HostId> host = placed.find_segment_host(cursor);
  if (!host || !film_.options.pool_encoders || !is_host_avoided(film_.membership, *host)) {
    return std::nullopt;
  }
  const TimePoint horizon = film_.loop.now() + film_.options.run_ahead / late_run_ahead_divisor;
  const bool is_late = std::ranges::any_of(placed.run.demands, [&](const SegmentDemand& demand) {
    return demand.is_playing && demand.range.contains(cursor) && demand.get_deadline(cursor) <= horizon;
  });
  return is_late && table_.find_cursor_priority(placed, horizon) && admission_.has_source(cursor) ? host : std::nullopt;
}

/// The host of a trial may have no room for the rest of the run, which then moves to one that has.
void RunPlacement::end_finished_trials() {
  for (PlacedRun& placed : table_.get_runs()) {
    if (placed.trial && table_.find_cursor(placed) > placed.trial->first) {
      placed.trial.reset();
      placed.status.excluded_hosts.clear();
      placed.rate_cause = {{.name = "fault"}, film_.loop.now()};
    }
  }
}

void RunPlacement::replace_throttled_runs() {
  for (PlacedRun& placed : table_.get_runs()) {
    if (placed.status.is<ThrottledRun>() && placed.wait_cause &&
        film_.loop.now() < placed.wait_cause->second + cause_lifetime) {
      table_.replace_run(placed, PlacementCause(placed.wait_cause->first));
    }
  }
}

void RunPlacement::send_assignments(const std::vector<RenditionId>& prepared) {
  std::map<HostId, HostPlan> plans;
  for (PlacedRun& placed : table_.get_runs()) {
    if (const HostChoice* choice = placed.status.find_host_choice()) {
      placed.first_revision = placed.first_revision.value_or(links_.get_version().revision + 1);
      HostPlan& plan = plans[choice->host];
      const SegmentIndex fetched_end = placed.yields_swarm ? admission_.find_fetched_end(placed.run) : SegmentIndex();
      Run run = placed.get_effective_run(fetched_end);
      for (RunPart& part : placed.parts) {
        part.first_revision = part.first_revision.value_or(links_.get_version().revision + 1);
        admission_.add_to_plan(
            {part.id, run.rendition, run.range, run.demands, 1, part.share},
            [&](SegmentIndex index) { return part.segments.contains(index); }, plans[part.host]);
        run.share -= part.share;
      }
      const auto is_own_segment = [&](SegmentIndex index) { return placed.find_segment_host(index) == choice->host; };
      admission_.add_to_plan(run, placed.parts.empty() ? SegmentFilter() : is_own_segment, plan);
      add_hedged_job(placed, run, plans);
      for (const RenditionId& rendition : prepared | std::views::filter(needs_encoder)) {
        for (const SegmentRange range : saved_.find_missing(rendition, placed.run.range)) {
          plan.unprepared[rendition].insert(range);
        }
      }
      if (choice->remote_shares) {
        plan.remote_shares[placed.run.id] = *choice->remote_shares;
      }
      if (placed.trial) {
        plan.trial_indexes[placed.run.id] = placed.trial->first;
      }
    }
  }
  links_.synchronize_hosts(std::move(plans));
}

/// As that of a cancelled run, the job would get only spare capacity, although it may still be the first to finish.
void RunPlacement::add_hedged_job(const PlacedRun& placed, const Run& run, std::map<HostId, HostPlan>& plans) const {
  if (const std::optional<HostJob>& job = placed.hedged_job; job && job->index == table_.find_cursor(placed) &&
                                                             placed.status.excluded_hosts.contains(job->host) &&
                                                             !find_host_loss(film_.membership, job->host)) {
    admission_.add_to_plan(run, [&](SegmentIndex index) { return index == job->index; }, plans[job->host]);
  }
}

void RunPlacement::handle_reply(const HostId& host, std::int64_t revision, const AssignmentReply& reply) {
  if (reply.costs) {
    admission_.record_costs(*reply.costs);
  }
  for (PlacedRun& placed : table_.get_runs()) {
    splitter_.handle_reply(placed, host, revision, reply);
    const bool is_declined = std::ranges::count(reply.declined, placed.run.id) > 0;
    // A host replies without costs if it has not applied the assignments.
    if (placed.status.find_host() != host || !placed.first_revision || revision < *placed.first_revision ||
        !(is_declined || reply.costs)) {
      continue;
    }
    const bool is_throttled = std::ranges::count(reply.throttled, placed.run.id) > 0;
    const bool is_partly_throttled = std::ranges::count(reply.partly_throttled, placed.run.id) > 0;
    placed.is_readmission_refused = std::ranges::count(reply.not_readmitted, placed.run.id) > 0;
    const bool was_confirmed = std::exchange(placed.is_confirmed, !is_declined);
    if (!was_confirmed) {
      film_.request_update();
    }
    if (reply.costs) {
      placed.status.film_decline_count = 0;
    } else {
      placed.status = record_film_decline(std::move(placed.status), film_.loop.now());
    }
    if (is_declined) {
      placed.status = release_run(std::move(placed.status), true);
      if (was_confirmed) {
        placed.cause = {.name = "fault", .detail = fmt::format("host {} has dropped the run", host)};
        log_placement_change(film_, "moved", placed, placed.cause);
      }
      film_.request_update();
    } else if (placed.status.is<ThrottledRun>() != is_throttled ||
               placed.status.is_partly_throttled() != is_partly_throttled) {
      placed.status = set_run_throttled(std::move(placed.status), is_throttled, is_partly_throttled);
      film_.request_update();
    }
  }
}

}  // namespace playhead
