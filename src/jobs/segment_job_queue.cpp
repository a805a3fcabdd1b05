#include "jobs/segment_job_queue.hpp"

#include "core/track_profile.hpp"
#include "planner/remux_scheduler.hpp"

namespace playhead {
namespace {

constexpr std::size_t remembered_failure_count = 64;
/// A worker does not report which films it has closed for lack of memory.
constexpr Duration open_film_lifetime = 10min;

std::vector<WorkerSlot> make_slots(WorkerPool& pool) {
  std::vector<WorkerSlot> slots;
  while (slots.size() < pool.get_slot_count()) {
    slots.push_back({&pool, slots.size()});
  }
  return slots;
}

}  // namespace

SegmentJobQueue::SegmentJobQueue(JobDependencies host, WorkerPool& encoder_pool, WorkerPool& remux_pool,
                                 CostModel cost_model)
    : host_(host),
      core_count_(count_worker_cores(host.launcher.get_options())),
      cost_model_(cost_model),
      encoder_slots_(make_slots(encoder_pool)),
      failed_segments_(remembered_failure_count),
      remux_slots_(make_slots(remux_pool)),
      open_films_(host.loop, open_film_lifetime) {}

double SegmentJobQueue::estimate_cost(const FilmRecord& film, const RenditionId& rendition) const {
  return costs_.estimate_cost(film.id, rendition, cost_model_(film.info, rendition));
}

StartedJob SegmentJobQueue::start_job(std::size_t slot, SegmentJob job) {
  if (encoder_slots_.at(slot).job != nullptr) {
    throw std::logic_error(fmt::format("slot {} already has a job", slot));
  }
  if (failed_segments_.find(job.key)) {
    job.companions.clear();
    job.has_crashed = true;
  }
  if (make_file_loader_ && !SubtitledVideo::parse_id(job.key.track.rendition).subtitles.value.empty()) {
    job.load_file = make_file_loader_(job);
  }
  update_job(job);
  const auto execution = encoder_jobs_.emplace(encoder_jobs_.end(), host_, std::move(job),
                                               [this](JobExecution::Change) { handle_encoder_change(); });
  execution->assign_slot(encoder_slots_[slot]);
  host_.loop.spawn(execute_encoder_job(execution));
  return execution->get_result();
}

void SegmentJobQueue::update_job(const SegmentJob& job) {
  for (JobExecution& execution : encoder_jobs_) {
    if (const SegmentJob& request = execution.get_request(); request.key.track.film == job.key.track.film) {
      execution.set_route(job.source_host, request.key == job.key ? job.priority : request.priority);
    }
  }
}

void SegmentJobQueue::cancel_job(std::size_t slot) {
  if (const JobExecution* job = encoder_slots_.at(slot).job) {
    job->cancel();
  }
}

void SegmentJobQueue::set_paused(std::size_t slot, bool is_paused) {
  if (JobExecution* job = encoder_slots_.at(slot).job) {
    job->set_paused(is_paused);
    handle_encoder_change();
  }
}

SlotStatus SegmentJobQueue::get_slot_status(std::size_t slot) const {
  const JobExecution* job = encoder_slots_.at(slot).job;
  return job != nullptr ? job->get_status() : SlotStatus();
}

Task<> SegmentJobQueue::wait_for_source(SegmentJob job, std::optional<std::int64_t> offset, std::stop_token stop) {
  const auto& [film, profile, rendition] = job.key.track;
  const auto media = co_await host_.indexes.load_media_index(film, profile, stop);
  const SourceRoute route{job.source_host, job.priority.urgency, job.priority.deadline, get_source_tag(profile)};
  const bool allow_unverified = !host_.launcher.get_options().verified_reads_only;
  for (ByteRange range = offset ? ByteRange{*offset, *offset + 1} : media->segments.at(job.key.index.value).range;
       !range.empty();) {
    try {
      range.begin += std::ssize((co_await host_.sources.read_range(film, route, range, allow_unverified, stop)).bytes);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::timeout) {
        throw;
      }
    }
  }
}

Task<> SegmentJobQueue::execute_encoder_job(std::list<JobExecution>::iterator job) {
  const ScopeExit removal([this, job] { encoder_jobs_.erase(job); });
  const JobExecution::Outcome outcome = co_await job->execute();
  const SegmentKey& key = job->get_request().key;
  if (outcome.has_worker_failed) {
    failed_segments_.insert(key, true, 1);
  } else if (outcome.is_successor && job->get_request().other_transcodes.empty()) {
    const FilmInfo& film = outcome.media->info;
    costs_.record_cost(key.track.film, key.track.rendition, cost_model_(film, key.track.rendition),
                       to_seconds(outcome.cpu_time) / film.timeline.get_segment_duration_s(key.index));
  }
  handle_encoder_change();
}

void SegmentJobQueue::handle_encoder_change() {
  const auto running_count = std::max<std::int64_t>(1, std::ranges::count_if(encoder_jobs_, &JobExecution::uses_cpu));
  for (const JobExecution& job : encoder_jobs_) {
    job.set_core_share(core_count_ / static_cast<double>(running_count));
  }
  encoder_callbacks_.notify();
  request_remux_scheduling(remux_jobs_.empty() ? no_deadline : host_.loop.now());
}

Task<OmittedTracks> SegmentJobQueue::run_remux_job(SegmentJob job, std::stop_token stop) {
  const std::shared_ptr<RemuxJob> finished = co_await join_remux_job(std::move(job), std::move(stop));
  // The job reads only verified bytes, so it is never discarded.
  co_return finished->execution.get_result().saved.get_result().value();
}

Task<RenditionBytes> SegmentJobQueue::make_unsaved_segments(SegmentJob job, std::stop_token stop) {
  job.is_saved = false;
  co_return (co_await join_remux_job(std::move(job), std::move(stop)))->execution.get_unsaved_outputs();
}

Task<std::shared_ptr<SegmentJobQueue::RemuxJob>> SegmentJobQueue::join_remux_job(SegmentJob job, std::stop_token stop) {
  const auto request_scheduling = [this](JobExecution::Change change = JobExecution::Change::state) {
    // Most reads end long before the slot could be taken from their job.
    request_remux_scheduling(host_.loop.now() +
                             (change == JobExecution::Change::blocking ? remux_blocking_timeout : 0s));
  };
  std::shared_ptr<RemuxJob>& entry = remux_jobs_[{job.key, job.is_saved}];
  if (!entry) {
    entry = std::make_shared<RemuxJob>(host_, job, request_scheduling);
    host_.loop.spawn(execute_remux_job(entry));
  }
  const std::shared_ptr<RemuxJob> shared = entry;
  const auto priority = shared->priorities.insert(job.priority);
  const ScopeExit on_exit([&] {
    shared->priorities.erase(priority);
    request_scheduling();
  });
  shared->execution.set_route(job.source_host, *shared->priorities.begin());
  request_scheduling();
  co_await shared->execution.get_result().saved.get(no_deadline, std::move(stop));
  co_return shared;
}

double SegmentJobQueue::get_remux_jobs_per_slot() const {
  const auto job_count = std::ranges::count_if(remux_jobs_, [](const auto& entry) {
    return entry.second->execution.get_request().priority.urgency != Urgency::speculative;
  });
  return static_cast<double>(job_count) / static_cast<double>(remux_slots_.size());
}

Task<> SegmentJobQueue::execute_remux_job(std::shared_ptr<RemuxJob> job) {
  const ScopeExit removal([&] {
    if (!job->execution.is_cancelled()) {
      remux_jobs_.erase({job->execution.get_request().key, job->execution.get_request().is_saved});
    }
    request_remux_scheduling(host_.loop.now());
  });
  co_await job->execution.execute();
}

void SegmentJobQueue::request_remux_scheduling(TimePoint time) {
  if (time < remux_scheduling_time_) {
    remux_scheduling_time_ = time;
    remux_scheduling_timer_ = host_.loop.schedule(time, [this] {
      remux_scheduling_time_ = no_deadline;
      update_remux_jobs();
      schedule_remux_slots();
    });
  }
}

void SegmentJobQueue::update_remux_jobs() {
  std::erase_if(remux_jobs_, [](const auto& entry) {
    auto& [execution, priorities] = *entry.second;
    if (!priorities.empty()) {
      execution.set_route(execution.get_request().source_host, *priorities.begin());
    } else if (!execution.uses_cpu() && execution.get_state() != JobExecution::State::saving) {
      execution.cancel();
    }
    return execution.is_cancelled();
  });
}

void SegmentJobQueue::schedule_remux_slots() {
  const TimePoint now = host_.loop.now();
  std::vector<JobExecution*> jobs;
  std::vector<RemuxWork> queued;
  for (const std::shared_ptr<RemuxJob>& job : std::views::values(remux_jobs_)) {
    const bool is_queued = job->execution.get_state() == JobExecution::State::queued;
    if (is_queued || job->execution.can_start_early()) {
      jobs.push_back(&job->execution);
      const SegmentJob& request = job->execution.get_request();
      queued.push_back({request.key, request.priority, is_queued, request.member, choose_remux_slot(job->execution)});
      const TimePoint affinity_end_time = get_affinity_end_time(queued.back());
      request_remux_scheduling(affinity_end_time > now ? affinity_end_time : no_deadline);
    }
  }
  std::vector<RemuxSlotSnapshot> slots;
  for (const WorkerSlot& slot : remux_slots_) {
    RemuxSlotSnapshot& snapshot = slots.emplace_back(slot.previous_key);
    if (const JobExecution* job = slot.job) {
      const TimePoint timeout_at = job->is_blocked() ? job->get_blocking_time() + remux_blocking_timeout : no_deadline;
      snapshot.job = job->get_request().priority;
      snapshot.is_preemptible = job->is_preempted() || timeout_at <= now;
      request_remux_scheduling(snapshot.is_preemptible || jobs.empty() ? no_deadline : timeout_at);
    }
  }
  const bool is_encoder_awaited = std::ranges::any_of(encoder_jobs_, [](const JobExecution& job) {
    return job.uses_cpu() && job.get_request().priority.urgency == Urgency::waiting;
  });
  for (const auto& [job, index] : assign_remux_slots(queued, slots, is_encoder_awaited, now)) {
    if (WorkerSlot& slot = remux_slots_[index]; slot.job != nullptr) {
      slot.job->preempt();
    } else {
      jobs[job]->assign_slot(slot);
      open_films_.insert({queued[job].key.track.film, index});
    }
  }
}

std::optional<std::size_t> SegmentJobQueue::choose_remux_slot(const JobExecution& job) const {
  const SegmentJob& request = job.get_request();
  const std::optional<std::size_t> preferred = job.find_preferred_slot(remux_slots_.size());
  // Opening a film takes longer than several segments, so it is left to a job for which no viewer waits.
  if (preferred && request.priority.urgency == Urgency::waiting) {
    for (std::size_t offset = 0; offset < remux_slots_.size(); ++offset) {
      if (const std::size_t slot = (*preferred + offset) % remux_slots_.size();
          open_films_.contains({request.key.track.film, slot})) {
        return slot;
      }
    }
  }
  return preferred;
}

}  // namespace playhead
