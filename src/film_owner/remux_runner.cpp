#include "film_owner/remux_runner.hpp"

#include "core/failure_policy.hpp"
#include "core/scope_exit.hpp"

namespace playhead {

void RemuxRunner::update_jobs() {
  std::map<SegmentIndex, Priority> due;
  for (const PlacedRun& placed : placement_.get_runs()) {
    if (placed.is_remuxed) {
      if (const auto priority = placement_.find_cursor_priority(placed, film_.get_encoding_horizon())) {
        due.emplace(placement_.find_cursor(placed), *priority);
      }
    }
  }
  for (const auto& [index, job] : jobs_) {
    if (const auto needed = due.extract(index); needed.empty() || needed.mapped() != job.priority) {
      job.interruption.request_stop();
    }
  }
  for (const auto& [index, priority] : due) {
    jobs_[index].priority = priority;
    film_.spawn_task(run_job(index));
  }
}

void RemuxRunner::cancel_jobs() {
  for (const auto& [index, job] : jobs_) {
    job.interruption.request_stop();
  }
}

std::optional<Error> RemuxRunner::find_refusal(const SegmentKey& key) const {
  return key.track.rendition == source_rendition ? failure_ : std::nullopt;
}

Task<> RemuxRunner::run_job(SegmentIndex index) {
  const ScopeExit on_exit([this, index] {
    jobs_.erase(index);
    film_.request_update();
  });
  const SegmentKey key{film_.make_track(source_rendition), index};
  const Job& job = jobs_.at(index);
  try {
    co_await film_.remuxer.remux_segment(key, job.priority.urgency, job.priority.deadline,
                                         job.interruption.get_token());
    saved_.record_saved(key, film_.rpc.get_local_host());
    failure_.reset();
    backoff_.reset();
    co_return;
  } catch (const std::exception& exception) {
    if (job.interruption.stop_requested()) {
      co_return;
    }
    report_failure("job_failed", exception, {{"key", key}});
    const Error error = Error::from_exception(exception);
    if (error.get_origin() == FailureOrigin::source) {
      saved_.record_damaged(key, {ErrorCode::source_damaged, error.what()});
      co_return;
    }
    if (error.get_origin() == FailureOrigin::host) {
      failure_ = error;
      film_.request_update();
    }
  }
  co_await backoff_.wait(film_.loop, job.interruption.get_token());
}

}  // namespace playhead
