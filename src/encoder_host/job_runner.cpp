#include "encoder_host/job_runner.hpp"

#include "coordination/publication.hpp"
#include "coordination/wait_reports.hpp"
#include "core/log.hpp"
#include "core/metrics.hpp"
#include "core/scope_exit.hpp"
#include "planner/preparation_plan.hpp"
#include "planner/run_state.hpp"
#include "store/segment_store.hpp"

namespace playhead {
namespace {

constexpr Duration deadline_tolerance = 100ms;
constexpr Duration disk_full_probe_interval = 2s;
/// A read that takes longer waits for the swarm, and not only for a disk or another host.
constexpr Duration transfer_timeout = 500ms;
/// An overdue run that has lacked source for this long gives up its capacity.
constexpr Duration blocked_run_timeout = 8s;
constexpr Duration source_retry_delay = 200ms;
/// A playing viewer may need the first fragment of a segment that is due this soon before its last one is encoded.
constexpr Duration streaming_horizon = 5s;

/// While the swarm still supplies a segment, its audio needs the last bytes, and later fragments could be late.
bool should_stream_fragments(const HostedFilm& film, const SegmentWork& work, TimePoint now) {
  return work.priority.urgency != Urgency::speculative && work.priority.deadline <= now + streaming_horizon &&
         !film.is_source_uncertain && !film.unfetched.contains(work.key.index);
}

}  // namespace

JobRunner::JobRunner(EventLoop& loop, Rpc& rpc, SegmentJobQueue& queue, FragmentExchange& fragments, Duration run_ahead,
                     HostedFilms& films)
    : loop_(loop),
      rpc_(rpc),
      queue_(queue),
      fragments_(fragments),
      costs_{std::bind_front(&SegmentJobQueue::estimate_cost, &queue)},
      run_ahead_(run_ahead),
      films_(films),
      slots_(queue.get_slot_count()),
      capacity_(queue.get_core_count(), loop.now()),
      queue_subscription_(queue.subscribe([this] { request_scheduling(); })) {
  loop.supervise("encoder.measure_capacity", [this] { return measure_capacity(); });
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

HostSnapshot JobRunner::take_snapshot() const {
  const TimePoint now = loop_.now();
  HostSnapshot snapshot{.now = now, .core_count = capacity_.get_core_count(), .is_steady = now >= steady_from_};
  for (std::size_t slot = 0; slot < slots_.size(); ++slot) {
    snapshot.slots.push_back(slots_[slot].state);
    if (slots_[slot].is_busy) {
      snapshot.slots.back().job = describe_job(slot);
    }
  }
  for (const auto& [film_id, film] : films_) {
    for (const auto& [id, run] : film.runs) {
      const std::optional<SegmentWork> next = find_next_work(film, run, get_run_horizon(snapshot, id, run_ahead_));
      const bool has_job =
          std::ranges::any_of(slots_, [&](const Slot& slot) { return slot.is_busy && slot.state.run == run.id; });
      if (next || has_job || (run.active_until > snapshot.now && film.find_next_segment(run))) {
        snapshot.runs.push_back({id, next, next && film.lacks_source(run, next->key.index, next->priority.urgency),
                                 film.is_source_uncertain || (next && run.was_interrupted(next->key.index))});
      }
    }
  }
  return snapshot;
}

std::int64_t JobRunner::count_blocked_runs() const {
  const HostSnapshot snapshot = take_snapshot();
  return std::ranges::count_if(snapshot.runs, [&snapshot](const RunSnapshot& run) {
    const auto slot = std::ranges::find_if(
        snapshot.slots, [&run](const SlotSnapshot& candidate) { return candidate.job && candidate.run == run.id; });
    return slot == snapshot.slots.end() ? run.lacks_source : slot->job->is_waiting_for_source;
  });
}

JobSnapshot JobRunner::describe_job(std::size_t slot) const {
  const ActiveJob& active = jobs_.at(*slots_[slot].state.last_key);
  const SegmentJob& job = active.job;
  const SlotStatus status = queue_.get_slot_status(slot);
  const double cpu_s = costs_.estimate_segment_cpu_s(*active.film->record, job.key);
  const auto measure_age = [this](std::optional<TimePoint> start) { return start ? loop_.now() - *start : Duration(); };
  return {.work = {job.key, job.priority, cpu_s},
          .progress = status.progress,
          .is_waiting_for_source = status.is_waiting_for_source,
          .is_paused = status.is_paused,
          .blocked_for = measure_age(active.blocked_since),
          .orphaned_for = measure_age(active.orphaned_since),
          .lacks_source = (status.is_beyond_range && measure_age(active.blocked_since) > transfer_timeout) ||
                          active.film->unfetched.contains(job.key.index),
          .is_swarm_unavailable = active.film->is_swarm_unavailable};
}

std::optional<SegmentWork> JobRunner::find_next_work(const HostedFilm& film, const HostedRun& run,
                                                     TimePoint horizon) const {
  const std::optional<SegmentKey> key = film.find_next_segment(run);
  // The run must not pass over a segment whose job is being cancelled, or is another run's and may yet be. It would
  // have to go back for it.
  const auto has_uncertain_predecessor = [&](const Slot& slot) {
    return slot.is_busy && slot.state.last_key->track == key->track &&
           SegmentRange{run.range.begin, key->index}.contains(slot.state.last_key->index) &&
           (slot.is_cancelled || jobs_.at(*slot.state.last_key).job.run_id != run.id.value);
  };
  if (!key || run.retry_at > loop_.now() || std::ranges::any_of(slots_, has_uncertain_predecessor)) {
    return std::nullopt;
  }
  const std::optional<Priority> priority = run.find_segment_priority(key->index, horizon);
  if (!priority) {
    return std::nullopt;
  }
  return SegmentWork{*key, *priority, costs_.estimate_segment_cpu_s(*film.record, *key)};
}

std::optional<Priority> JobRunner::find_blocked_priority(const HostedFilm& film, const HostedRun& run,
                                                         const std::optional<SegmentWork>& next) const {
  for (std::size_t slot = 0; slot < slots_.size(); ++slot) {
    if (slots_[slot].is_busy && slots_[slot].state.run == run.id) {
      const JobSnapshot job = describe_job(slot);
      return job.is_waiting_for_source ? std::optional(job.work.priority) : std::nullopt;
    }
  }
  return next && film.lacks_source(run, next->key.index, next->priority.urgency) ? std::optional(next->priority)
                                                                                 : std::nullopt;
}

Task<> JobRunner::measure_capacity() {
  auto& gauge = get_gauge("playhead_available_cores", "The cores that other work leaves to this host's encoders.");
  while (true) {
    gauge.Set(capacity_.get_core_count());
    co_await loop_.sleep_for(CapacityEstimator::sample_interval);
    capacity_.record_jobs(take_snapshot().slots);
    capacity_.record_sample(queue_.read_spare_cpu_time(), loop_.now());
  }
}

void JobRunner::schedule_slots() {
  update_source_waits();
  mark_active_runs();
  update_jobs();
  for (Slot& slot : slots_) {
    if (slot.is_busy) {
      slot.state.last_busy_time = loop_.now();
    }
  }
  HostSnapshot snapshot = take_snapshot();
  for (const SlotAssignment& assignment : assign_slots(snapshot)) {
    apply_assignment(snapshot, assignment);
  }
  for (std::size_t slot = 0; slot < slots_.size(); ++slot) {
    if (const auto& job = snapshot.slots[slot].job; job && should_cancel_job(snapshot, *job)) {
      cancel_job(slot);
    }
  }
  snapshot = take_snapshot();
  const std::vector<bool> is_paused = select_paused_slots(snapshot);
  for (std::size_t slot = 0; slot < slots_.size(); ++slot) {
    if (auto& job = snapshot.slots[slot].job; job && !slots_[slot].is_cancelled && job->is_paused != is_paused[slot]) {
      job->is_paused = is_paused[slot];
      queue_.set_paused(slot, is_paused[slot]);
    }
  }
  capacity_.record_jobs(snapshot.slots);
  report_starved_runs(snapshot);
}

void JobRunner::report_starved_runs(const HostSnapshot& snapshot) {
  auto previous_times = std::exchange(starvation_report_times_, {});
  for (const RunSnapshot& run : snapshot.runs) {
    if (!is_run_starved(snapshot, run)) {
      continue;
    }
    TimePoint report_time = previous_times.try_emplace(run.id, snapshot.now + starvation_timeout).first->second;
    if (report_time < snapshot.now) {
      report_starved_wait(run.next->key, snapshot.now - run.next->priority.deadline,
                          "the run has no slot, although one is free or blocked");
      report_time = no_deadline;
    }
    starvation_report_times_[run.id] = report_time;
  }
}

void JobRunner::mark_active_runs() {
  for (auto& [film_id, film] : films_) {
    for (auto& [id, run] : film.runs) {
      // A run that has got further ahead than `run_ahead_` will need its capacity again.
      const Duration lead = run.active_until > loop_.now() ? get_longest_run_ahead(run_ahead_) : run_ahead_;
      const std::optional<SegmentWork> next = find_next_work(film, run, loop_.now() + lead);
      const std::optional<Priority> blocked = find_blocked_priority(film, run, next);
      // A run has no next segment while its job is being cancelled.
      if (blocked || next) {
        run.blocked_since = blocked ? std::optional(run.blocked_since.value_or(loop_.now())) : std::nullopt;
      }
      if (blocked && blocked->deadline <= loop_.now() && *run.blocked_since + blocked_run_timeout <= loop_.now()) {
        run.active_until = loop_.now();
      } else if (next && next->priority.urgency != Urgency::speculative) {
        run.mark_active(loop_.now());
      }
    }
  }
}

void JobRunner::update_jobs() {
  const auto update_start = [this](std::optional<TimePoint>& start, bool is_ongoing) {
    start = is_ongoing ? std::optional(start.value_or(loop_.now())) : std::nullopt;
  };
  for (auto& [key, active] : jobs_) {
    SegmentJob& job = active.job;
    HostedRun* run = active.film->find_run(key);
    if (run != nullptr) {
      run->last_busy_time = loop_.now();
    }
    const std::optional<Priority> needed =
        find_job_priority(run != nullptr ? &run->get_scheduled_run(key.index) : nullptr, RunId(job.run_id), key.index,
                          loop_.now() + run_ahead_);
    // A job that was admitted for a wait is finished at that priority, even if its run has been throttled since.
    const bool is_awaited = needed && run->is_throttled() && job.priority.urgency == Urgency::waiting &&
                            find_wait_start(run->get_requested_run(), key.index);
    const SlotStatus status = queue_.get_slot_status(active.slot);
    update_start(active.orphaned_since, !needed);
    update_start(active.blocked_since, status.is_waiting_for_source && !status.is_paused);

    // Each renewal shifts the deadlines by its transmission delay, which is not worth a message to the source host.
    if (const Priority priority = is_awaited ? job.priority : needed.value_or(orphan_priority);
        job.priority.urgency != priority.urgency || job.source_host != active.film->owner ||
        std::chrono::abs(job.priority.deadline - priority.deadline) > deadline_tolerance) {
      job.priority = priority;
      job.source_host = active.film->owner;
      queue_.update_job(job);
    }
  }
}

void JobRunner::apply_assignment(const HostSnapshot& snapshot, const SlotAssignment& assignment) {
  Slot& slot = slots_[assignment.slot];
  if (slot.is_cancelled) {
    return;
  }
  if (slot.state.run != assignment.run && std::ranges::count(snapshot.runs, slot.state.run, &RunSnapshot::id) > 0) {
    get_counter("playhead_encoder_alternations_total", "Context switches between runs because no encoder was free.")
        .Increment();
  }
  record_assignment(snapshot, assignment.run, slot.state);
  if (slot.is_busy) {
    cancel_job(assignment.slot);
    return;
  }
  const SegmentWork& work = *std::ranges::find(snapshot.runs, assignment.run, &RunSnapshot::id)->next;
  HostedFilm* film = &films_.at(work.key.track.film);
  SegmentJob job{work.key, list_audio_and_subtitle_renditions(film->record->info), film->owner, work.priority,
                 assignment.run.value};
  job.other_transcodes = film->list_other_transcodes(work);
  if (should_stream_fragments(*film, work, loop_.now())) {
    job.on_fragment = fragments_.make_writer(work.key);
  }
  // The other transcodes' CPU time would count as that of the reposition.
  slot.is_repositioned =
      std::exchange(slot.state.last_key, work.key) != SegmentKey{work.key.track, work.key.index - 1} &&
      job.other_transcodes.empty();
  slot.state.last_busy_time = loop_.now();
  slot.is_busy = true;
  if (!is_preparation(work.priority)) {
    last_viewer_job_time_ = loop_.now();
  }
  film->mark_begun(work.key);
  ++film->unreported_job_count;
  jobs_[work.key] = {film, job, assignment.slot};
  loop_.spawn(finish_job(work.key, queue_.start_job(assignment.slot, job)));
}

void JobRunner::cancel_job(std::size_t slot) {
  if (std::exchange(slots_[slot].is_cancelled, true)) {
    return;
  }
  const SegmentKey& key = *slots_[slot].state.last_key;
  HostedFilm& film = *jobs_.at(key).film;
  const SlotStatus status = queue_.get_slot_status(slot);
  if (HostedRun* run = film.find_run(key);
      run != nullptr && (status.is_beyond_range ||
                         (status.is_waiting_for_source &&
                          (film.is_swarm_unavailable || jobs_.at(key).job.priority.urgency == Urgency::speculative)))) {
    run->source_wait = {key.index, status.read_offset};
  }
  queue_.cancel_job(slot);
}

void JobRunner::update_source_waits() {
  for (auto& [film_id, film] : films_) {
    for (auto& [id, run] : film.runs) {
      std::optional<SourceWait>& wait = run.source_wait;
      if (const std::optional<SegmentIndex> cursor = film.find_cursor(run);
          wait && (!cursor || *cursor > wait->index)) {
        wait.reset();
      }
      const std::optional<SegmentWork> next = find_next_work(film, run, loop_.now() + run_ahead_);
      if (next && next->priority.urgency == Urgency::speculative && film.unfetched.contains(next->key.index) &&
          (!wait || wait->index < next->key.index)) {
        wait = {next->key.index};
      }
      if (wait && !wait->has_arrived) {
        renew_source_wait(film, run);
      }
    }
  }
}

void JobRunner::renew_source_wait(const HostedFilm& film, HostedRun& run) {
  SourceWait& wait = *run.source_wait;
  const Priority priority = run.find_segment_priority(wait.index, no_deadline).value_or(orphan_priority);
  if (wait.read && wait.read->is_ready()) {
    wait.has_arrived = std::exchange(wait.read, std::nullopt)->get_result();
  }
  if (wait.has_arrived || (wait.read && wait.urgency == priority.urgency && wait.owner == film.owner)) {
    return;
  }
  const std::stop_source stop;
  wait.urgency = priority.urgency;
  wait.owner = film.owner;
  wait.cancellation = Subscription([stop] { stop.request_stop(); });
  const SegmentJob job{
      .key = {film.record->make_track(run.rendition), wait.index}, .source_host = film.owner, .priority = priority};
  wait.read = start_task(loop_, read_source(job, wait.offset, stop.get_token()));
}

Task<bool> JobRunner::read_source(SegmentJob job, std::optional<std::int64_t> offset, std::stop_token stop) {
  try {
    co_await queue_.wait_for_source(std::move(job), offset, std::move(stop));
    request_scheduling();
    co_return true;
  } catch (const Error& error) {
    log_debug("source_wait_failed", error.to_json());
  }
  co_await loop_.sleep_for(source_retry_delay);
  co_return false;
}

Task<> JobRunner::finish_job(SegmentKey key, StartedJob started) {
  HostedFilm* film = jobs_.at(key).film;
  const ScopeExit on_exit([film] { --film->unreported_job_count; });
  bool is_finished = false;
  OmittedTracks omitted;
  std::optional<Error> failure;
  try {
    const std::optional<OmittedTracks> saved = co_await wait_until_saved(jobs_.at(key).slot, std::move(started));
    is_finished = saved.has_value();
    omitted = saved.value_or(OmittedTracks());
    if (HostedRun* run = film->find_run(key)) {
      run->backoff.reset();
    }
  } catch (const std::exception& exception) {
    failure = handle_failure(*film, key, Error::from_exception(exception));
    is_finished = failure && failure->get_code() == ErrorCode::source_damaged;
  }
  std::vector<RenditionId> other_transcodes = std::move(jobs_.extract(key).mapped().job.other_transcodes);
  std::erase_if(other_transcodes, [&](const RenditionId& id) { return failure || std::erase(omitted, id) > 0; });
  if (!is_finished) {
    film->mark_failed(key);
    request_scheduling();
  }
  if (is_finished || failure) {
    const auto acknowledged = co_await report_result(
        *film, {key, rpc_.get_local_host(), failure ? failure->to_json() : Json(), omitted, other_transcodes});
    if (is_finished) {
      film->mark_reported(key, acknowledged);
    }
  }
}

Task<std::optional<OmittedTracks>> JobRunner::wait_until_saved(std::size_t slot, StartedJob started) {
  {
    const ScopeExit release_slot([this, slot] {
      slots_[slot] = {slots_[slot].state};
      request_scheduling();
    });
    const Duration cpu_time = co_await started.encoded.get();
    const double excess_cpu_s = std::max(to_seconds(cpu_time) - describe_job(slot).work.cpu_s, 0.0);
    capacity_.record_completion(slot, cpu_time, slots_[slot].is_repositioned ? excess_cpu_s : 0);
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
  return is_disk_full ? error : Error(ErrorCode::encoder_failed, error.what(), error.get_details());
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
