#include "planner/admission.hpp"

#include <set>

#include "planner/capacity_estimator.hpp"

namespace playhead {
namespace {

/// The fractions of a host's cores up to which it admits runs. The rest lets the runs build up a lead.
constexpr double established_utilization = 0.95;
constexpr double new_viewing_utilization = 0.82;
constexpr double pool_new_viewing_utilization = 0.6;
constexpr double spare_core_utilization = 0.5;
/// The same for a host whose buffers are empty, or for the measured rate of one whose encoders do not get all its
/// cores. Context switches take the rest.
constexpr double degraded_utilization = 0.9;

/// A run that is mostly saved or played slowly still needs its context switches, of which a slot has six a minute.
constexpr double minimum_run_core_count = 0.25;
/// The pool's limit does not apply to the lowest rendition, so that a viewer who accepts it is refused last.
constexpr double cheap_run_core_count = 0.3;
/// Covers the transmission of a run that has just become due.
constexpr Duration horizon_margin = 1s;
/// The rest of a swarm's estimated throughput is for seeks, churn and the error of the estimate.
constexpr double swarm_utilization = 0.7;
/// Runs this close need the same source bytes before either viewer stalls.
constexpr double shared_source_distance_s = 40;

}  // namespace

RunLoad estimate_run_load(const Run& run, double cost, TimePoint horizon) {
  RunLoad load{.rate = 0};
  for (const SegmentDemand& demand : run.demands) {
    if (demand.urgency == Urgency::playback && demand.first_deadline > horizon + horizon_margin) {
      continue;
    }
    if (demand.rate >= load.rate) {
      load.member = demand.rate > load.rate || demand.member == load.member ? demand.member : AccountId();
      load.rate = demand.rate;
      load.core_count = std::max(cost * run.unsaved_fraction * load.rate, std::min(cost, minimum_run_core_count));
    }
    load.is_established = load.is_established || demand.is_established;
  }
  return load;
}

double compute_unsaved_fraction(const SegmentSet& saved, SegmentRange range) {
  std::int64_t unsaved_count = 0;
  for (const SegmentRange gap : saved.find_gaps(range)) {
    unsaved_count += gap.size();
  }
  return range.empty() ? 0 : static_cast<double>(unsaved_count) / static_cast<double>(range.size());
}

double HostLoad::get_sustainable_core_count() const {
  const double measured_core_count = expected_encoder_utilization * get_available_core_count();
  return degraded_utilization * (unavailable_core_count > 0 ? measured_core_count : core_count);
}

bool HostLoad::can_admit(const RunLoad& run) const {
  const double utilization = run.is_established ? established_utilization : new_viewing_utilization;
  const double core_limit = run.is_established && !is_stressed
                                ? utilization * core_count
                                : std::min(utilization * core_count, get_sustainable_core_count());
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
  runs.push_back(run);
  urgent_run_count += is_urgent ? 1 : 0;
}

bool can_pool_admit(const std::map<HostId, HostLoad>& pool, const RunLoad& run) {
  double spare_core_count = 0;
  std::int64_t free_slot_count = 0;
  for (const auto& [host, load] : pool) {
    spare_core_count += pool_new_viewing_utilization * load.get_available_core_count() - load.committed_core_count;
    free_slot_count += load.slot_count - load.run_count;
  }
  return run.is_established || run.core_count <= cheap_run_core_count || pool.size() == 1 || free_slot_count > 0 ||
         run.core_count <= spare_core_count;
}

bool can_swarm_admit(double throughput_ratio, std::vector<SwarmLoad> admitted, const SwarmLoad& claimant) {
  const auto shares_bytes = [](const SwarmLoad& first, const SwarmLoad& second) {
    return std::abs(first.position_s - second.position_s) < shared_source_distance_s;
  };
  if (claimant.run.is_established || std::ranges::any_of(admitted, std::bind_front(shares_bytes, claimant))) {
    return true;
  }
  std::ranges::sort(admitted, {}, &SwarmLoad::position_s);
  std::set<AccountId> counted_members;
  const SwarmLoad* previous = nullptr;
  double stream_count = 0;
  for (const SwarmLoad& load : admitted) {
    if (!load.run.is_established || (previous && shares_bytes(*previous, load))) {
      continue;
    }
    previous = &load;
    if (load.run.member == claimant.run.member || load.run.member == AccountId()) {
      stream_count += load.run.rate;
    } else if (counted_members.insert(load.run.member).second) {
      stream_count += std::min(load.run.rate, 1.0);
    }
  }
  return stream_count == 0 || stream_count + claimant.run.rate <= swarm_utilization * throughput_ratio;
}

}  // namespace playhead
