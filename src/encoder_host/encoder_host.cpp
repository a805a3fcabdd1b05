#include "encoder_host/encoder_host.hpp"

#include "coordination/wait_reports.hpp"
#include "core/log.hpp"
#include "core/metrics.hpp"

namespace playhead {
namespace {

constexpr Duration update_interval = 100ms;
constexpr Duration renewal_timeout = run_renewal_interval + 1s;
constexpr Duration offer_interval = 1s;

std::vector<RunId> list_run_ids(const std::vector<Run>& runs) {
  std::vector<RunId> ids(runs.size());
  std::ranges::transform(runs, ids.begin(), &Run::id);
  return ids;
}

/// Ignores the deadlines, which each renewal shifts by its transmission delay.
bool has_same_demands(const Run& first, const Run& second) {
  const auto omit_deadline = [](const SegmentDemand& demand) {
    return std::tuple(demand.range, demand.urgency, demand.rate);
  };
  return std::ranges::equal(first.demands, second.demands, {}, omit_deadline, omit_deadline);
}

void update_gauges(const HostLoad& load) {
  get_gauge("playhead_active_runs", "Runs that have work on this host's encoders.")
      .Set(static_cast<double>(load.run_count));
  get_gauge("playhead_committed_cores", "The cores that this host's active runs need to keep up with their viewers.")
      .Set(load.committed_core_count);
}

}  // namespace

EncoderHost::EncoderHost(EventLoop& loop, Rpc& rpc, Membership& membership, Catalogue& catalogue, FilmIndexes& indexes,
                         SegmentJobQueue& queue, FragmentExchange& fragments, Duration run_ahead)
    : loop_(loop),
      rpc_(rpc),
      membership_(membership),
      catalogue_(catalogue),
      indexes_(indexes),
      run_ahead_(run_ahead),
      runner_(loop, rpc, queue, fragments, run_ahead, films_),
      admission_(loop, queue, runner_, run_ahead, films_) {
  rpc.register_method(get_load_method, [this](NoMessage, const RpcContext&) {
    HostLoad load = get_load();
    load.queue = admission_.list_queued_runs();
    return load;
  });
  rpc.register_method(queue_runs_method, [this](std::pair<FilmId, std::vector<QueuedRun>> queue, const RpcContext&) {
    admission_.set_queued_runs(queue.first, std::move(queue.second));
    return NoMessage();
  });
  get_starved_wait_count();
  rpc.register_method(set_runs_method, std::bind_front(&EncoderHost::handle_set_runs, this));
  update_gauges({});
  loop.supervise("encoder.update_films", [this] { return run_periodic_update(); });
}

std::vector<Json> EncoderHost::describe_runs() const {
  std::vector<Json> runs;
  for (const auto& [film_id, film] : films_) {
    for (const auto& [id, run] : film.runs) {
      runs.push_back(describe_run(film_id, run));
    }
  }
  return runs;
}

HostLoad EncoderHost::get_load() const {
  HostLoad load = admission_.get_load();
  if (is_host_avoided(membership_, rpc_.get_local_host())) {
    load.slot_count = 0;
  }
  return load;
}

HostLoad EncoderHost::describe_load() const {
  HostLoad load = get_load();
  admission_.add_speculative_runs(load);
  return load;
}

Task<AssignmentReply> EncoderHost::handle_set_runs(RunAssignments assignments, RpcContext context) {
  const auto& [film_id, profile, version, plan] = assignments;
  fence_.record_version(version);
  // A cancellation must succeed for a film that has left the catalogue.
  if (!plan.runs.empty()) {
    // A lookup would keep the runs here for as long as etcd is down, although another host could take them.
    std::shared_ptr<const FilmRecord> record = catalogue_.find_film(film_id);
    if (!record || record->state != FilmState::ready || record->get_track_profile() != profile ||
        membership_.get_hosts().at(rpc_.get_local_host()).profile != record->profile) {
      co_return AssignmentReply{list_run_ids(plan.runs)};
    }
    record = co_await indexes_.load_timeline(std::move(record), no_deadline, context.stop);
    films_[film_id].record = std::move(record);
    films_changed_.notify_all();
  }
  // A later message may have overtaken this one while the timeline was loaded.
  co_return fence_.record_version(version) && films_.contains(film_id)
      ? apply_assignments(std::move(assignments), context.caller)
      : AssignmentReply();
}

AssignmentReply EncoderHost::apply_assignments(RunAssignments assignments, const HostId& caller) {
  const auto& [film_id, profile, version, plan] = assignments;
  films_changed_.notify_all();
  HostedFilm& film = films_.at(film_id);
  if (version.session != film.version.session) {
    const std::int64_t epoch = std::max(film.version.epoch, fence_.get_superseding_epoch(version.session));
    // The runs of an unregistered owner would at once be offered to its successor.
    if (!membership_.get_hosts().contains(caller) ||
        (version.epoch <= epoch && find_film_owner(membership_, *film.record) != caller)) {
      return {list_run_ids(plan.runs)};
    }
    if (version.epoch <= epoch) {
      return {.epoch_to_exceed = epoch};
    }
    fence_.supersede_session(film.version.session, version.epoch);
  }
  admission_.record_previous_load(film, version.session != film.version.session);
  film.owner = caller;
  film.lease_expires_at = loop_.now() + run_lease;
  film.set_version(version);
  AssignmentReply reply{replace_runs(film, std::move(assignments))};
  admission_.update_throttles();
  for (const auto& [id, run] : film.runs) {
    if (run.trial_index) {
      continue;
    }
    if (admission_.is_fully_throttled(run)) {
      reply.throttled.push_back(id);
      if (run.is_readmission_refused) {
        reply.not_readmitted.push_back(id);
      }
    } else if (run.is_throttled()) {
      reply.partly_throttled.push_back(id);
    }
  }
  reply.costs = admission_.describe_costs(film);
  film.owner_monitor = film.runs.empty() ? Subscription() : membership_.monitor_host(film.owner);
  return reply;
}

std::vector<RunId> EncoderHost::replace_runs(HostedFilm& film, RunAssignments assignments) {
  const std::vector<RunId> ids = list_run_ids(assignments.plan.runs);
  if (std::erase_if(film.runs, [&](const auto& entry) { return std::ranges::count(ids, entry.first) == 0; }) > 0) {
    runner_.record_cause(loop_.now());
  }
  film.missing = std::move(assignments.plan.missing);
  film.unprepared = std::move(assignments.plan.unprepared);
  film.unfetched = std::move(assignments.plan.unfetched);
  film.is_source_uncertain = assignments.plan.is_source_uncertain;
  film.is_swarm_unavailable = assignments.plan.is_swarm_unavailable;
  std::vector<RunId> declined;
  for (Run& run : assignments.plan.runs) {
    for (SegmentDemand& demand : run.demands) {
      demand.timeline = film.record->info.timeline;
    }
    const auto shares = assignments.plan.remote_shares.find(run.id);
    const MemberShares* remote_shares = shares == assignments.plan.remote_shares.end() ? nullptr : &shares->second;
    const bool is_leaving = is_host_leaving(membership_, rpc_.get_local_host());
    const auto trial = assignments.plan.trial_indexes.find(run.id);
    const auto trial_index =
        trial == assignments.plan.trial_indexes.end() ? std::nullopt : std::optional(trial->second);
    if (film.runs.contains(run.id) || (!is_leaving && admission_.admit_run(film, run, remote_shares))) {
      accept_run(film, std::move(run), trial_index);
    } else if (!is_leaving && admission_.admit_reduced_run(film, run, remote_shares)) {
      accept_run(film, run, trial_index);
      AdmissionController::throttle_fast_demands(film.runs.at(run.id));
    } else if (!is_leaving && trial_index) {
      accept_run(film, run, trial_index);
      AdmissionController::throttle_all_demands(film.runs.at(run.id));
    } else {
      declined.push_back(run.id);
    }
  }
  return declined;
}

/// Demands change only for a cause. A new run is no evidence of one, as it may have become due or been refused before.
void EncoderHost::accept_run(HostedFilm& film, Run run, std::optional<SegmentIndex> trial_index) {
  const auto [entry, is_new] = film.runs.try_emplace(run.id);
  if (!is_new && !has_same_demands(entry->second.get_requested_run(), run)) {
    runner_.record_cause(loop_.now());
  }
  for (const SegmentDemand& demand : run.demands) {
    if (demand.urgency == Urgency::waiting) {
      runner_.record_cause(demand.first_deadline);
    }
  }
  entry->second.trial_index = trial_index;
  entry->second.set_requested_run(std::move(run), loop_.now());
  runner_.mark_active_runs();
  // It has no work until the job of the run that it replaces has ended, but counts in the load from its admission on.
  if (is_new && has_deadline(entry->second, loop_.now() + get_longest_run_ahead(run_ahead_))) {
    entry->second.mark_active(loop_.now());
  }
  entry->second.is_admitted |= is_new;
}

Task<> EncoderHost::run_periodic_update() {
  while (true) {
    update_films();
    co_await films_changed_.wait(films_.empty() ? no_deadline : loop_.now() + update_interval);
  }
}

void EncoderHost::update_films() {
  const TimePoint now = loop_.now();
  for (auto& [film_id, film] : films_) {
    if (film.runs.empty()) {
      continue;
    }
    const bool is_renewal_overdue = film.lease_expires_at - run_lease + renewal_timeout <= now;
    if (film.lease_expires_at <= now) {
      log_warning("run_lease_expired", {{"film", film_id}, {"owner", film.owner}});
      film.runs.clear();
    } else if ((is_renewal_overdue || !membership_.is_reachable(film.owner)) && film.offer_at <= now) {
      film.offer_at = now + offer_interval;
      offer_runs(film);
    }
  }
  std::erase_if(films_, [&](const auto& entry) {
    return entry.second.lease_expires_at <= now && entry.second.unreported_job_count == 0;
  });
  admission_.update_throttles();
  runner_.request_scheduling();
  update_gauges(get_load());
}

void EncoderHost::offer_runs(const HostedFilm& film) {
  RunHandover handover{film.version.epoch};
  for (const auto& [id, run] : film.runs) {
    if (const std::optional<SegmentIndex> cursor = film.find_cursor(run)) {
      handover.locations.push_back({rpc_.get_local_host(), run.rendition, *cursor});
    }
  }
  loop_.spawn(send_handover(find_film_owner(membership_, *film.record), {film.record->id, std::move(handover)}));
}

Task<> EncoderHost::send_handover(HostId successor, OwnerRequest<RunHandover> request) {
  try {
    co_await rpc_.call(std::move(successor), adopt_runs_method, request);
  } catch (const Error& error) {
    log_warning("handover_failed", {{"film", request.film}, {"cause", error.to_json()}});
  }
}

}  // namespace playhead
