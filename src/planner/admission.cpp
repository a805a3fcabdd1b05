#include "planner/admission.hpp"

namespace playhead {
namespace {

/// The fractions of a host's cores up to which it admits runs. The rest lets the runs build up a lead.
constexpr double established_utilization = 0.95;
constexpr double newcomer_utilization = 0.82;
constexpr double overloaded_pool_utilization = 0.7;
constexpr double spare_core_utilization = 0.5;

}  // namespace

RunLoad estimate_run_load(std::span<const SegmentDemand> demands, double segment_cpu_s, TimePoint horizon) {
  RunLoad load;
  for (const SegmentDemand& demand : demands) {
    if (demand.urgency == Urgency::playback && demand.first_deadline > horizon) {
      continue;
    }
    load.core_count = std::max(load.core_count, segment_cpu_s / to_seconds(demand.interval));
    if (demand.is_established) {
      load.precedence = Precedence::established;
    }
  }
  return load;
}

bool HostLoad::can_admit(const RunLoad& run) const {
  double utilization = run.precedence == Precedence::established ? established_utilization : newcomer_utilization;
  if (run.precedence == Precedence::pooled_newcomer && !has_free_slot()) {
    utilization = overloaded_pool_utilization;
  }
  return slot_count > 0 && (run_count == 0 || committed_core_count + run.core_count <= utilization * core_count);
}

bool HostLoad::has_spare_cores(const RunLoad& run) const {
  return has_free_slot() && urgent_run_count == 0 &&
         (run_count == 0 || committed_core_count + run.core_count <= spare_core_utilization * core_count);
}

bool HostLoad::is_less_loaded_than(const HostLoad& other) const {
  const auto get_rank = [](const HostLoad& load) {
    return std::tuple(!load.has_free_slot(), load.has_free_slot() ? load.urgent_run_count : 0,
                      load.committed_core_count - load.core_count);
  };
  return get_rank(*this) < get_rank(other);
}

void HostLoad::add_run(const RunLoad& run, bool is_urgent) {
  committed_core_count += run.core_count;
  ++run_count;
  urgent_run_count += is_urgent ? 1 : 0;
}

}  // namespace playhead
