#include "sim/check/job_tracker.hpp"

#include "sim/check/run_tracker.hpp"

namespace playhead::sim {
namespace {

constexpr double min_core_share = 0.2;
/// The assumed CPU time of a job whose worker did not log it.
constexpr double unfinished_job_cpu_s = 0.4;
constexpr double remux_job_cpu_s = 0.02;

std::vector<Job> list_jobs(const auto& jobs_by_key, const auto& key, Interval<double> period) {
  std::vector<Job> jobs;
  if (const auto found = jobs_by_key.find(key); found != jobs_by_key.end()) {
    for (const Job* job : found->second) {
      if (job->begin_time < period.end && job->end_time > period.begin) {
        jobs.push_back(*job);
      }
    }
  }
  return jobs;
}

}  // namespace

Interval<double> Job::get_computing_period() const {
  if (end_time == infinite_time) {
    return {begin_time, begin_time + unfinished_job_cpu_s / min_core_share};
  }
  return {std::max(begin_time, end_time - cpu_s / min_core_share), end_time};
}

void JobTracker::observe(const Event& event, const FaultTracker& faults) {
  if (event.name == "placement_changed") {
    record_change(event, faults);
  } else if (event.name == "run_dispatched") {
    run_hosts_[event.get("run_id")] = faults.find_host_index(event.get("host"));
  } else if (event.name == "segment_begun") {
    open_jobs_[event.get_host()][event.get_segment()] = &begin_job(event);
  } else if (event.name == "segment_encoded" || event.name == "segment_abandoned") {
    const auto& jobs = open_jobs_[event.get_host()];
    if (const auto job = jobs.find(event.get_segment()); job != jobs.end()) {
      job->second->end_time = event.time;
      job->second->cpu_s = event.get<double>("cpu_s");
      job->second->is_made = event.name == "segment_encoded";
    }
  } else if (event.name == "segment_verified" && open_jobs_[event.get_host()].erase(event.get_segment()) == 0) {
    // Release 0.2.0 logs only the end of a job that remuxes.
    begin_job(event) = {event.get_segment(), event.get_host(), event.time - remux_job_cpu_s / min_core_share,
                        event.time,          remux_job_cpu_s,  true};
  }
}

Job& JobTracker::begin_job(const Event& event) {
  Job& job = jobs_.emplace_back(event.get_segment(), event.get_host(), event.time);
  jobs_by_host_[job.host_index].push_back(&job);
  jobs_by_track_[job.key.track].push_back(&job);
  return job;
}

void JobTracker::record_change(const Event& change, const FaultTracker& faults) {
  const std::string run_id = change.get("run_id");
  if (change.fields.contains("late_index")) {
    hedged_segments_.insert({change.get_track(), change.get<SegmentIndex>("late_index")});
  }
  auto& ranges = run_ranges_[change.get_track()];
  ranges[run_id] = {change.get<SegmentIndex>("first_index"), change.get<SegmentIndex>("end_index")};
  if (const std::optional<SegmentSet> stripes = find_stripes(change)) {
    stripes_[run_id] = *stripes;
  } else if (change.get("action") == "cancelled") {
    ranges.erase(run_id);
    stripes_.erase(run_id);
  } else if (change.get("action") == "moved") {
    run_hosts_[run_id] = faults.find_host_index(change.fields.value("host", ""));
  }
}

std::vector<Job> JobTracker::list_host_jobs(int host_index, Interval<double> period) const {
  return list_jobs(jobs_by_host_, host_index, period);
}

std::vector<Job> JobTracker::list_track_jobs(const TrackKey& track, SegmentRange segments,
                                             Interval<double> period) const {
  std::vector<Job> jobs = list_jobs(jobs_by_track_, track, period);
  std::erase_if(jobs, [&](const Job& job) { return !segments.contains(job.key.index); });
  return jobs;
}

std::optional<int> JobTracker::find_run_host(const SegmentKey& key) const {
  std::optional<int> host;
  if (const auto ranges = run_ranges_.find(key.track); ranges != run_ranges_.end()) {
    for (const auto& [run_id, range] : ranges->second) {
      if (range.contains(key.index) && run_hosts_.contains(run_id) &&
          (stripes_.contains(run_id) ? stripes_.at(run_id).contains(key.index) : !host)) {
        host = run_hosts_.at(run_id);
      }
    }
  }
  return host;
}

}  // namespace playhead::sim
