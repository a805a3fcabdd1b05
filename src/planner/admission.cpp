#include "planner/admission.hpp"

#include <numeric>
#include <set>

namespace playhead {
namespace {

/// The fractions of a host's available cores up to which it admits runs. The rest lets the runs build up a lead.
constexpr double established_utilization = 0.9;
constexpr double new_viewing_utilization = 0.82;
constexpr double pool_new_viewing_utilization = 0.6;
constexpr double spare_core_utilization = 0.5;
/// A host whose buffers are empty admits this fraction of its cores less, so that they fill.
constexpr double empty_buffer_margin = 0.05;
constexpr double cheap_empty_buffer_margin = 0.1;
/// A host keeps a load above its cores for as long as its buffers cover the excess for this time.
constexpr double excess_duration_s = 30;

/// A run that is mostly saved or played slowly still needs its context switches, of which a slot has six a minute.
constexpr double minimum_run_core_count = 0.25;
/// The lowest rendition may use every reserve, so that a viewer who accepts it is refused last.
constexpr double cheap_run_core_count = 0.3;
/// Decoding can make the lowest rung cost more than that. Beyond this, it would take the whole reserve.
constexpr double cheap_lowest_rung_core_count = 1;
/// Covers the transmission of a run that has just become due.
constexpr Duration horizon_margin = 1s;
/// The rest of a swarm's estimated throughput is for seeks, churn and the error of the estimate.
constexpr double swarm_utilization = 0.7;
/// Viewers who began on bytes that others had fetched exceed that, and are then refused when they seek.
constexpr double established_swarm_utilization = 0.8;
/// So few streams are no reason to refuse a viewer who is watching, however slow the swarm is at the moment.
constexpr double max_unchecked_stream_count = 3;

bool is_cheap(const RunLoad& run) {
  return run.core_count <= (run.is_lowest_rung && run.rate <= 1 ? cheap_lowest_rung_core_count : cheap_run_core_count);
}

bool is_due(TimePoint horizon, const SegmentDemand& demand) {
  return demand.urgency == Urgency::waiting ||
         (demand.urgency == Urgency::playback && demand.first_deadline <= horizon + horizon_margin);
}

}  // namespace

bool has_deadline(const Run& run, TimePoint horizon) {
  return std::ranges::any_of(run.demands, std::bind_front(is_due, horizon));
}

bool drop_fast_demands(Run& run, TimePoint horizon) {
  const auto is_fast = [](const SegmentDemand& demand) { return demand.rate > 1; };
  return std::ranges::any_of(
             run.demands, [&](const SegmentDemand& demand) { return !is_fast(demand) && is_due(horizon, demand); }) &&
         std::erase_if(run.demands, is_fast) > 0;
}

RunLoad estimate_run_load(const Run& run, double cost, TimePoint horizon) {
  RunLoad load{.rate = 0, .share = run.share, .is_lowest_rung = run.rendition == lowest_rung};
  const bool is_speculative = !has_deadline(run, horizon);
  for (const SegmentDemand& demand : run.demands) {
    if (is_speculative ? demand.urgency != Urgency::speculative : !is_due(horizon, demand)) {
      continue;
    }
    if (const double rate = is_speculative ? std::min(demand.rate, 1.0) : demand.rate; rate >= load.rate) {
      load.member = rate > load.rate || demand.member == load.member ? demand.member : AccountId();
      load.rate = rate;
      load.core_count =
          std::max(cost * run.unsaved_fraction * run.share * load.rate, std::min(cost, minimum_run_core_count));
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
  return get_available_core_count() + buffered_cpu_s / excess_duration_s;
}

bool HostLoad::can_admit(const RunLoad& run) const {
  const auto get_limit = [this](double utilization, double margin) {
    const double available = get_available_core_count();
    return utilization * available - std::max(margin * available - buffered_cpu_s / excess_duration_s, 0.0);
  };
  if (is_cheap(run)) {
    return has_room(run, get_limit(1, cheap_empty_buffer_margin));
  }
  return run.is_established ? has_room(run, get_limit(established_utilization, empty_buffer_margin))
                            : has_headroom(run);
}

bool HostLoad::has_headroom(const RunLoad& run) const {
  return has_room(run, new_viewing_utilization * get_available_core_count());
}

bool HostLoad::has_room(const RunLoad& run, double core_limit) const {
  const double reserved = run.is_established ? 0 : reserved_core_count;
  return slot_count > 0 &&
         ((run_count == 0 && reserved == 0) || committed_core_count + reserved + run.core_count <= core_limit);
}

bool HostLoad::has_spare_cores(const RunLoad& run) const {
  return has_free_slot() && urgent_run_count == 0 &&
         (run_count == 0 ||
          committed_core_count + run.core_count <= spare_core_utilization * get_available_core_count());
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
  return run.is_established || is_cheap(run) || pool.size() == 1 || free_slot_count > 0 ||
         run.core_count <= spare_core_count;
}

bool can_swarm_admit(double throughput_ratio, std::vector<SwarmLoad> admitted, const SwarmLoad& claimant) {
  const auto shares_bytes = [](const SwarmLoad& first, const SwarmLoad& second) {
    return std::abs(first.position_s - second.position_s) < shared_source_distance_s;
  };
  if (std::ranges::any_of(admitted, std::bind_front(shares_bytes, claimant))) {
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
  return claimant.run.is_established
             ? stream_count <= std::max(established_swarm_utilization * throughput_ratio, max_unchecked_stream_count)
             : stream_count == 0 || stream_count + claimant.run.rate <= swarm_utilization * throughput_ratio;
}

std::vector<std::size_t> select_yielding_swarm_loads(std::span<const SwarmLoad> loads, double stream_limit) {
  std::vector<std::size_t> order(loads.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](std::size_t index) { return std::pair(loads[index].position_s, index); });
  std::map<AccountId, double> member_stream_counts;
  std::vector<std::size_t> counted;
  double stream_count = 0;
  for (const std::size_t index : order) {
    if (counted.empty() || loads[index].position_s - loads[counted.back()].position_s >= shared_source_distance_s) {
      counted.push_back(index);
      member_stream_counts[loads[index].run.member] += loads[index].run.rate;
      stream_count += loads[index].run.rate;
    }
  }
  const auto get_surplus = [&](std::size_t index) {
    const RunLoad& run = loads[index].run;
    return run.member == AccountId() ? 0 : member_stream_counts[run.member] - 1;
  };
  std::vector<std::size_t> yielding;
  while (member_stream_counts.size() > 1 && stream_count > stream_limit && !counted.empty()) {
    const auto first = std::ranges::max_element(
        counted, {}, [&](std::size_t index) { return std::tuple(get_surplus(index), loads[index].run.rate, index); });
    if (get_surplus(*first) <= 0) {
      break;
    }
    const RunLoad& run = loads[yielding.emplace_back(*first)].run;
    member_stream_counts[run.member] -= run.rate;
    stream_count -= run.rate;
    counted.erase(first);
  }
  return yielding;
}

}  // namespace playhead
