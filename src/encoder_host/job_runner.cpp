#include "encoder_host/job_runner.hpp"

#include "coordination/publication.hpp"
#include "core/log.hpp"
#include "core/metrics.hpp"
#include "core/scope_exit.hpp"
#include "store/segment_store.hpp"

namespace playhead {
namespace {

/// How long a run stays active after its last segment that had a deadline. It bridges a viewer's short pause.
constexpr Duration run_activity_timeout = 8s;
/// A minute, and the time that a worker may take to begin its job.
constexpr Duration turn_count_window = 61s;
/// On a slot with this many turns in the window, a run encodes twice as far ahead, so that it needs its next turn
/// later.
constexpr std::size_t frequent_turn_count = 4;
constexpr Duration stall_timeout = 4s;
constexpr Duration deadline_tolerance = 100ms;
constexpr Duration disk_full_probe_interval = 2s;
/// The priority of a job whose run has been cancelled. It is finished with spare capacity, or cancelled after
/// `orphan_timeout`.
constexpr Priority orphan_priority{Urgency::speculative, TimePoint(Duration::max() / 8)};
constexpr Duration orphan_timeout = 2s;
static_assert(orphan_timeout < settling_time, "P4 allows no discarded work in steady playback");
static_assert(stall_timeout < settling_time, "a new wait must be able to displace a job that was already blocked");

}  // namespace

JobRunner::JobRunner(EventLoop& loop, Rpc& rpc, SegmentProducer& producer, Duration run_ahead, HostedFilms& films)
    : loop_(loop),
      rpc_(rpc),
      producer_(producer),
      costs_{std::bind_front(&SegmentProducer::estimate_cost, &producer)},
      run_ahead_(run_ahead),
      films_(films),
      slots_(producer.get_slot_count()),
      producer_subscription_(producer.subscribe([this] { request_scheduling(); })) {}

HostedRun* JobRunner::ActiveJob::find_own_run() const {
  const auto run = film->runs.find(RunId(job.run_id));
  return run == film->runs.end() ? nullptr : &run->second;
}

void JobRunner::request_scheduling() {
  if (!scheduling_timer_) {
    scheduling_timer_ = loop_.schedule(loop_.now(), [this] {
      scheduling_timer_ = {};
      schedule_slots();
    });
  }
}

void JobRunner::record_cause(TimePoint time) { steady_from_ = std::max(steady_from_, time + settling_time); }

HostLoad JobRunner::get_load() const {
  const HostSnapshot snapshot = take_snapshot();
  HostLoad load{producer_.get_core_count(), std::ssize(slots_)};
  load.unavailable_core_count = load.core_count - snapshot.core_count;
  for (const auto& [film_id, film] : films_) {
    for (const auto& [id, run] : film.runs) {
      if (run.active_until > snapshot.now && film.find_cursor(run)) {
        load.add_run(estimate_load(film, run), is_run_urgent(snapshot, id));
      }
    }
  }
  return load;
}

RunLoad JobRunner::estimate_load(const HostedFilm& film, const Run& run) const {
  return costs_.estimate_load(film.record->info, run, loop_.now() + run_ahead_);
}

HostSnapshot JobRunner::take_snapshot() const {
  const TimePoint now = loop_.now();
  HostSnapshot snapshot{.now = now,
                        .core_count = capacity_.estimate_core_count(producer_.get_core_count(), now),
                        .is_steady = now >= steady_from_};
  for (const auto& [film_id, film] : films_) {
    for (const auto& [id, run] : film.runs) {
      std::optional<SegmentWork> next = find_next_work(film, run);
      if (next || (run.active_until > snapshot.now && film.find_next_segment(run))) {
        const RunLoad load = estimate_load(film, run);
        snapshot.runs.push_back({id, std::move(next), run.has_stalled, load.is_established});
      }
    }
  }
  for (std::size_t slot = 0; slot < slots_.size(); ++slot) {
    snapshot.slots.push_back(slots_[slot].state);
    if (slots_[slot].is_busy) {
      snapshot.slots.back().job = describe_job(slot);
    }
  }
  return snapshot;
}

JobSnapshot JobRunner::describe_job(std::size_t slot) const {
  const ActiveJob& active = jobs_.at(*slots_[slot].state.last_key);
  const SegmentJob& job = active.job;
  const SlotStatus status = producer_.get_slot_status(slot);
  const double cpu_s = costs_.estimate_segment_cpu_s(active.film->record->info, job.key);
  return {.work = {job.key, {job.urgency, job.deadline}, cpu_s},
          .progress = status.progress,
          .is_waiting_for_source = status.is_waiting_for_source,
          .is_stalled =
              status.is_waiting_for_source && !status.is_paused && loop_.now() > active.progressed_at + stall_timeout,
          .is_paused = status.is_paused};
}

TimePoint JobRunner::get_horizon(const RunId& run) const {
  const bool needs_longer_turn = std::ranges::any_of(slots_, [&](const Slot& slot) {
    return slot.state.run == run && slot.state.steady_turn_times.size() >= frequent_turn_count;
  });
  return loop_.now() + run_ahead_ + (needs_longer_turn ? run_ahead_ : Duration());
}

std::optional<SegmentWork> JobRunner::find_next_work(const HostedFilm& film, const HostedRun& run) const {
  const std::optional<SegmentKey> key = film.find_next_segment(run);
  // A cancelled segment counts as begun until its worker has abandoned it, and the run must not pass over it meanwhile.
  const auto is_abandoning_predecessor = [&](const Slot& slot) {
    return slot.is_cancelled && slot.state.last_key->track == key->track &&
           SegmentRange{run.range.begin, key->index}.contains(slot.state.last_key->index);
  };
  if (!key || run.retry_at > loop_.now() || std::ranges::any_of(slots_, is_abandoning_predecessor)) {
    return std::nullopt;
  }
  const std::optional<Priority> priority = find_priority(run.demands, key->index, get_horizon(run.id));
  if (!priority) {
    return std::nullopt;
  }
  return SegmentWork{*key, *priority, costs_.estimate_segment_cpu_s(film.record->info, *key)};
}

void JobRunner::schedule_slots() {
  mark_active_runs();
  update_priorities();
  check_progress();
  for (Slot& slot : slots_) {
    std::erase_if(slot.state.steady_turn_times,
                  [this](TimePoint time) { return time + turn_count_window < loop_.now(); });
  }
  HostSnapshot snapshot = take_snapshot();
  for (const SlotAssignment& assignment : assign_slots(snapshot)) {
    apply_assignment(snapshot, assignment);
  }
  snapshot = take_snapshot();
  const std::vector<bool> is_paused = select_paused_slots(snapshot);
  for (std::size_t slot = 0; slot < slots_.size(); ++slot) {
    if (auto& job = snapshot.slots[slot].job; job && !slots_[slot].is_cancelled && job->is_paused != is_paused[slot]) {
      job->is_paused = is_paused[slot];
      producer_.set_paused(slot, is_paused[slot]);
    }
  }
  capacity_.record_snapshot(snapshot);
}

void JobRunner::mark_active_runs() {
  for (auto& [film_id, film] : films_) {
    for (auto& [id, run] : film.runs) {
      if (const auto next = find_next_work(film, run); next && next->priority.urgency != Urgency::speculative) {
        run.active_until = loop_.now() + run_activity_timeout;
      }
    }
  }
}

void JobRunner::update_priorities() {
  for (auto& [key, active] : jobs_) {
    HostedRun* run = active.film->find_run(key);
    // After a backward seek, a new run may contain the old run's job without needing it yet. A run that survives the
    // seek finishes its job, or it would have to go back to that segment.
    const bool is_own_run = run != nullptr && run == active.find_own_run();
    const TimePoint horizon = is_own_run ? no_deadline : loop_.now() + run_ahead_;
    const Priority priority =
        (run != nullptr ? find_priority(run->demands, key.index, horizon) : std::nullopt).value_or(orphan_priority);
    if (is_own_run || priority != orphan_priority) {
      active.needed_at = loop_.now();
    }
    SegmentJob& job = active.job;
    // Each renewal shifts the deadlines by its transmission delay, which is not worth a message to the source host.
    if (job.urgency != priority.urgency || job.source_host != active.film->owner ||
        std::chrono::abs(job.deadline - priority.deadline) > deadline_tolerance) {
      job.urgency = priority.urgency;
      job.deadline = priority.deadline;
      job.source_host = active.film->owner;
      producer_.update_job(active.slot, job);
    }
  }
}

void JobRunner::check_progress() {
  for (std::size_t slot = 0; slot < slots_.size(); ++slot) {
    if (!slots_[slot].is_busy) {
      continue;
    }
    ActiveJob& active = jobs_.at(*slots_[slot].state.last_key);
    if (const SlotStatus status = producer_.get_slot_status(slot); status.is_paused || !status.is_waiting_for_source) {
      active.progressed_at = loop_.now();
    }
    if (loop_.now() > active.needed_at + orphan_timeout) {
      cancel_job(slot);
    }
  }
}

void JobRunner::apply_assignment(const HostSnapshot& snapshot, const SlotAssignment& assignment) {
  Slot& slot = slots_[assignment.slot];
  if (slot.is_cancelled) {
    return;
  }
  const SegmentWork& work = *std::ranges::find(snapshot.runs, assignment.run, &RunSnapshot::id)->next;
  if (std::exchange(slot.state.run, assignment.run) != assignment.run && snapshot.is_steady) {
    slot.state.steady_turn_times.push_back(snapshot.now);
    slot.state.alternated_at = snapshot.now;
  }
  if (assignment.is_alternation) {
    slot.state.alternated_at = snapshot.now;
    get_counter("playhead_encoder_alternations_total", "Turns that runs took on an encoder because none was free.")
        .Increment();
  }
  if (slot.is_busy) {
    cancel_job(assignment.slot);
    return;
  }
  HostedFilm* film = &films_.at(work.key.track.film);
  const SegmentJob job{work.key,
                       list_audio_and_subtitle_renditions(film->record->info),
                       film->owner,
                       work.priority.urgency,
                       work.priority.deadline,
                       assignment.run.value};
  slot.state.last_key = work.key;
  slot.is_busy = true;
  film->mark_begun(work.key);
  ++film->unreported_job_count;
  jobs_[work.key] = {film, job, assignment.slot, snapshot.now, snapshot.now};
  loop_.spawn(finish_job(work.key, producer_.start_job(assignment.slot, job)));
}

void JobRunner::cancel_job(std::size_t slot) {
  if (std::exchange(slots_[slot].is_cancelled, true)) {
    return;
  }
  const SegmentKey& key = *slots_[slot].state.last_key;
  if (HostedRun* run = jobs_.at(key).find_own_run(); run != nullptr && describe_job(slot).is_stalled) {
    run->has_stalled = true;
    log_info("job_stalled", describe_segment(key));
  }
  producer_.cancel_job(slot);
}

Task<> JobRunner::finish_job(SegmentKey key, SegmentProducer::StartedJob started) {
  HostedFilm* film = jobs_.at(key).film;
  const ScopeExit on_exit([film] { --film->unreported_job_count; });
  bool is_finished = false;
  std::optional<Error> failure;
  try {
    is_finished = co_await wait_until_saved(jobs_.at(key).slot, std::move(started));
    if (HostedRun* run = film->find_run(key)) {
      run->has_stalled = false;
      run->backoff.reset();
    }
  } catch (const std::exception& exception) {
    failure = handle_failure(*film, key, Error::from_exception(exception));
    is_finished = failure && failure->get_code() == ErrorCode::source_damaged;
  }
  jobs_.erase(key);
  if (!is_finished) {
    film->mark_failed(key);
    request_scheduling();
  }
  if (is_finished || failure) {
    const auto acknowledged =
        co_await report_result(*film, {key, rpc_.get_local_host(), failure ? failure->to_json() : Json()});
    if (is_finished) {
      film->mark_reported(key, acknowledged);
    }
  }
}

Task<bool> JobRunner::wait_until_saved(std::size_t slot, SegmentProducer::StartedJob started) {
  {
    const ScopeExit release_slot([this, slot] {
      slots_[slot] = {slots_[slot].state};
      request_scheduling();
    });
    co_await started.encoded.get();
    capacity_.record_completion(describe_job(slot).work);
  }
  co_return co_await started.saved.get();
}

std::optional<Error> JobRunner::handle_failure(HostedFilm& film, const SegmentKey& key, const Error& error) const {
  HostedRun* run = film.find_run(key);
  if (error.get_code() == ErrorCode::cancelled || run == nullptr) {
    return std::nullopt;
  }
  log_warning("job_failed", describe_segment(key, {{"cause", error.to_json()}}));
  if (error.get_code() == ErrorCode::source_damaged) {
    return error;
  }
  const bool is_disk_full = error.get_code() == ErrorCode::disk_full;
  run->retry_at = loop_.now() + (is_disk_full ? disk_full_probe_interval : run->backoff.take_delay(loop_));
  if (error.get_origin() != FailureOrigin::host && error.get_code() != ErrorCode::profile_mismatch) {
    return std::nullopt;
  }
  return is_disk_full ? error : Error(ErrorCode::encoder_failed, error.what());
}

/// Returns the version from which on the owner knows the result. It retries while the film's lease lasts.
Task<PlanVersion> JobRunner::report_result(const HostedFilm& film, SegmentReport report) {
  for (ExponentialBackoff backoff = make_coordination_backoff(); film.lease_expires_at > loop_.now();
       co_await backoff.wait(loop_)) {
    try {
      co_return co_await rpc_.call(film.owner, report_segment_method, {report.key.track.film, report});
    } catch (const Error& error) {
      log_debug("segment_report_failed", error.to_json());
    }
  }
  co_return film.version;
}

}  // namespace playhead
