#include "film_owner/run_hedger.hpp"

namespace playhead {
namespace {

/// A job is late after this multiple of its expected time. A needless hedge delays the next segment by an encoder's
/// start.
constexpr double late_time_ratio = 2;
/// Also the interval of the attempts while no host has spare cores.
constexpr Duration min_hedge_delay = 1s;
/// The cost of a second of pre-roll over that of a second of output, at most.
constexpr double preroll_cost_ratio = 0.25;

}  // namespace

void RunHedger::hedge_late_runs() {
  const TimePoint now = film_.loop.now();
  const auto previous_times = std::exchange(hedge_times_, {});
  TimePoint next_time = no_deadline;
  for (const PlacedRun& placed : runs_.get_runs()) {
    const std::optional<HostJob> job = find_current_job(placed);
    const auto previous = previous_times.find(placed.run.id);
    // A viewer who gets the segment in fragments may wait for one job several times.
    const bool was_awaited = previous != previous_times.end() && previous->second.first == job;
    const bool is_awaited = job && find_wait_start(placed.run, job->index);
    if (!job || !(was_awaited || is_awaited)) {
      continue;
    }
    TimePoint time = was_awaited ? previous->second.second : now + compute_hedge_delay(placed);
    if (is_awaited && time <= now) {
      film_.spawn_task(hedge_job(placed.run.rendition, *job));
      time = now + min_hedge_delay;
    }
    hedge_times_[placed.run.id] = {*job, time};
    next_time = is_awaited ? std::min(next_time, time) : next_time;
  }
  timer_ = next_time == no_deadline ? Subscription() : film_.loop.schedule(next_time, film_.request_update);
}

std::optional<HostJob> RunHedger::find_current_job(const PlacedRun& placed) const {
  // A failed job and a split run have rules of their own.
  if (!film_.options.pool_encoders || !placed.status.is<EncodingRun>() || placed.status.failure || placed.trial ||
      !placed.parts.empty()) {
    return std::nullopt;
  }
  const SegmentIndex cursor = runs_.find_cursor(placed);
  const bool is_hedged = placed.hedged_job && placed.hedged_job->index == cursor;
  return !is_hedged && placed.run.range.contains(cursor) && admission_.has_source(cursor)
             ? std::optional(HostJob{*placed.status.find_host(), cursor})
             : std::nullopt;
}

Duration RunHedger::compute_hedge_delay(const PlacedRun& placed) const {
  const Timeline& timeline = film_.timeline;
  const SegmentIndex cursor = runs_.find_cursor(placed);
  const SegmentIndex keyframe_index =
      timeline.get_seek_points().empty() ? cursor - 1 : timeline.find_preceding_seek_point(cursor);
  const double preroll_s =
      timeline.get_segment_start_s(cursor) - timeline.get_segment_start_s(std::max(keyframe_index, SegmentIndex()));
  const double cpu_s = admission_.estimate_cost(placed.run.rendition) *
                       (timeline.get_segment_duration_s(cursor) + preroll_cost_ratio * preroll_s);
  return std::max(min_hedge_delay, from_seconds(late_time_ratio * cpu_s / admission_.get_encoder_core_limit()));
}

Task<> RunHedger::hedge_job(RenditionId rendition, HostJob job) {
  HostSelector selector(film_, *film_.record);
  co_await selector.load_pool();
  while (true) {
    // The plan may have changed while the hosts were asked for their load.
    PlacedRun* placed = runs_.find_run(rendition, job.index);
    if (film_.stop.stop_requested() || placed == nullptr || find_current_job(*placed) != job ||
        !find_wait_start(placed->run, job.index)) {
      co_return;
    }
    std::set<HostId> excluded = placed->status.excluded_hosts;
    excluded.insert(job.host);
    if (std::optional<HostChoice> choice =
            selector.select_spare_host(admission_.estimate_load(placed->run), excluded)) {
      co_return move_run(*placed, job, *std::move(choice));
    }
    if (!selector.has_pending_load(excluded)) {
      co_return;
    }
    co_await selector.wait_for_load();
  }
}

void RunHedger::move_run(PlacedRun& placed, const HostJob& job, HostChoice choice) const {
  placed.hedged_job = job;
  placed.cause = placed.wait_cause ? placed.wait_cause->first : placed.cause;
  PlacementCause cause = placed.cause;
  cause.detail = fmt::format("host {} is late with the segment", job.host);
  cause.late_index = job.index;
  placed.status = release_run(std::move(placed.status), true);
  log_placement_change(film_, "moved", placed, cause);
  admitter_.admit(placed, std::move(choice));
  film_.request_update();
}

}  // namespace playhead
