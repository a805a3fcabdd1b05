#include "sim/check/throttling_tracker.hpp"

#include "sim/check/run_tracker.hpp"

namespace playhead::sim {

void ThrottlingTracker::record_throttling(const Event& event) {
  const std::string run_id = event.get("run_id");
  if (event.name == "run_throttled") {
    throttlings_[run_id] = {event.time, infinite_time};
  } else if (const auto found = throttlings_.find(run_id); found != throttlings_.end()) {
    found->second.end = std::min(found->second.end, event.time + RunTracker::throttling_report_delay_s);
  }
}

bool ThrottlingTracker::attribute_change(const Event& change, bool has_waiting_viewer, double window_s) {
  const std::string run_id = change.get("run_id");
  const std::string action = change.get("action");
  const std::string cause = change.get("cause");
  const std::string whole_run_id = change.fields.value("part_of", run_id);
  const std::string lost_run_id = change.fields.value("lost_run_id", "");
  const bool is_part = whole_run_id != run_id;
  const bool leaves_host = is_part ? action == "cancelled" && lost_run_id == run_id : action == "moved";
  const bool has_true_cause = cause == "open" || cause == "statement" || cause == dispatch_causes_[whole_run_id];
  if (!is_part && (action == "created" || action == "moved")) {
    dispatch_causes_[run_id] = cause;
  }
  if (!leaves_host) {
    const auto move = moves_.find(lost_run_id);
    return is_part && action != "resized" && move != moves_.end() && move->second.whole_run_id == whole_run_id &&
           move->second.cause == cause && change.time - move->second.time <= window_s;
  }
  const auto throttling = throttlings_.find(run_id);
  if (throttling == throttlings_.end()) {
    return false;
  }
  const bool is_attributed = has_waiting_viewer && has_true_cause && change.time <= throttling->second.end;
  // A later throttling is that of the run's next host.
  if (throttling->second.begin <= change.time) {
    throttlings_.erase(throttling);
  }
  if (is_attributed) {
    moves_[run_id] = {change.time, whole_run_id, cause};
  }
  return is_attributed;
}

}  // namespace playhead::sim
