#include "sim/check/idle_tracker.hpp"

namespace playhead::sim {
namespace {

double get_idle_delay_s(const RunDescription& run) {
  constexpr std::string_view prefix = "owner.idle_delay_s=";
  double delay_s = 900;
  for (const std::string& setting : run.settings) {
    delay_s = setting.starts_with(prefix) ? std::stod(setting.substr(prefix.size())) : delay_s;
  }
  return delay_s;
}

}  // namespace

void IdleTracker::record_event(const Event& event) {
  const std::string run_id = event.get("run_id");
  if (event.name == "segment_begun") {
    if (!is_idle_run(run_id)) {
      viewer_job_times_[event.get_host()].push_back(event.time);
    }
  } else if (event.get("action") == "created" && event.get("cause") == "idle") {
    owners_[run_id] = event.get_host();
  } else if (is_idle_run(run_id)) {
    change_times_[run_id] = event.time;
  }
}

bool IdleTracker::has_changed(const std::string& run_id, double time) const {
  return change_times_.contains(run_id) && time - change_times_.at(run_id) <= stop_delay_s;
}

std::string_view IdleTracker::judge_work(const Event& event, const CheckContext& context) const {
  if (!context.films.at(event.get_film()).is_kept) {
    return "a film that is not kept was prepared while idle";
  }
  if (owners_.at(event.get("run_id")) != event.get_host()) {
    return "idle preparation used another host than the film's owner";
  }
  const auto times = viewer_job_times_.find(event.get_host());
  if (times == viewer_job_times_.end()) {
    return "";
  }
  const auto first = std::ranges::lower_bound(times->second, event.time - get_idle_delay_s(context.run));
  return first != times->second.end() && *first < event.time - stop_delay_s
             ? "a host prepared a film within owner.idle_delay_s of a viewer's job"
             : "";
}

}  // namespace playhead::sim
