#include "planner/admission.hpp"

namespace playhead {
namespace {

/// The fractions of a host's cores up to which it admits runs. The rest lets the runs build up a lead.
constexpr double new_viewer_utilization = 0.82;
constexpr double playing_viewer_utilization = 0.95;
constexpr double spare_core_utilization = 0.5;

}  // namespace

RunLoad estimate_run_load(std::span<const SegmentDemand> demands, double segment_cpu_s) {
  RunLoad load;
  for (const SegmentDemand& demand : demands) {
    load.core_count = std::max(load.core_count, segment_cpu_s / to_seconds(demand.interval));
    load.has_playing_viewer = load.has_playing_viewer || demand.is_playing;
  }
  return load;
}

bool HostLoad::can_admit(const RunLoad& run) const {
  const double utilization = run.has_playing_viewer ? playing_viewer_utilization : new_viewer_utilization;
  return slot_count > 0 && (run_count == 0 || committed_core_count + run.core_count <= utilization * core_count);
}

bool HostLoad::has_spare_cores(const RunLoad& run) const {
  return has_free_slot() && urgent_run_count == 0 &&
         (run_count == 0 || committed_core_count + run.core_count <= spare_core_utilization * core_count);
}

bool HostLoad::is_less_loaded_than(const HostLoad& other) const {
  const auto get_rank = [](const HostLoad& load) {
    return std::tuple(!load.has_free_slot(), load.urgent_run_count, load.committed_core_count - load.core_count);
  };
  return get_rank(*this) < get_rank(other);
}

void HostLoad::add_run(const RunLoad& run, bool is_urgent) {
  committed_core_count += run.core_count;
  ++run_count;
  urgent_run_count += is_urgent ? 1 : 0;
}

}  // namespace playhead
