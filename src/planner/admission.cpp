#include "planner/admission.hpp"

namespace playhead {
namespace {

/// The fractions of a host's cores up to which it admits runs. The rest lets the runs build up a lead.
constexpr double established_utilization = 0.95;
constexpr double newcomer_utilization = 0.82;
constexpr double pool_newcomer_utilization = 0.6;
constexpr double spare_core_utilization = 0.5;

}  // namespace

RunLoad estimate_run_load(std::span<const SegmentDemand> demands, double cost, TimePoint horizon) {
  RunLoad load;
  for (const SegmentDemand& demand : demands) {
    if (demand.urgency == Urgency::playback && demand.first_deadline > horizon) {
      continue;
    }
    load.core_count = std::max(load.core_count, cost * demand.rate);
    load.is_established = load.is_established || demand.is_established;
  }
  return load;
}

bool HostLoad::can_admit(const RunLoad& run) const {
  const double core_limit =
      run.is_established ? established_utilization * core_count : newcomer_utilization * get_available_core_count();
  return slot_count > 0 && (run_count == 0 || committed_core_count + run.core_count <= core_limit);
}

bool HostLoad::has_headroom(const RunLoad& run) const { return can_admit({run.core_count}); }

bool HostLoad::has_spare_cores(const RunLoad& run) const {
  return has_free_slot() && urgent_run_count == 0 &&
         (run_count == 0 || committed_core_count + run.core_count <= spare_core_utilization * core_count);
}

bool HostLoad::is_less_loaded_than(const HostLoad& other, const RunLoad& run) const {
  const auto get_rank = [&](const HostLoad& load) {
    return std::tuple(!load.has_headroom(run), !load.has_free_slot(), load.has_free_slot() ? load.urgent_run_count : 0,
                      load.committed_core_count - load.get_available_core_count());
  };
  return get_rank(*this) < get_rank(other);
}

void HostLoad::add_run(const RunLoad& run, bool is_urgent) {
  committed_core_count += run.core_count;
  ++run_count;
  urgent_run_count += is_urgent ? 1 : 0;
}

bool can_pool_admit(const std::map<HostId, HostLoad>& pool, const RunLoad& run) {
  double spare_core_count = 0;
  std::int64_t free_slot_count = 0;
  for (const auto& [host, load] : pool) {
    spare_core_count += pool_newcomer_utilization * load.get_available_core_count() - load.committed_core_count;
    free_slot_count += load.slot_count - load.run_count;
  }
  return run.is_established || pool.size() == 1 || free_slot_count > 0 || run.core_count <= spare_core_count;
}

}  // namespace playhead
