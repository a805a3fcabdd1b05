#include "planner/remux_scheduler.hpp"

#include <algorithm>
#include <map>
#include <numeric>

namespace playhead {
namespace {

constexpr Duration urgent_deadline_distance = 4s;
constexpr double maximum_jobs_per_slot = 2;
/// Backlogs are compared in units of this many jobs, which is more than one wait has.
constexpr std::size_t backlog_unit = 16;

/// Orders the slots that a job may take, the cheapest first.
auto compute_slot_cost(const RemuxSlotSnapshot& slot, const SegmentKey& key) {
  const bool has_film_open = slot.last_key && slot.last_key->track.film == key.track.film;
  return std::tuple(slot.job.has_value(), slot.last_key != SegmentKey{key.track, key.index - 1}, !has_film_open);
}

}  // namespace

bool is_remux_urgent(const Priority& priority, TimePoint now) {
  return priority.urgency == Urgency::waiting ||
         (priority.urgency == Urgency::playback && priority.deadline < now + urgent_deadline_distance);
}

TimePoint get_affinity_end_time(const RemuxWork& work) {
  return work.slot && work.priority.urgency != Urgency::waiting ? work.priority.deadline + remux_affinity_timeout
                                                                : TimePoint::min();
}

std::vector<RemuxAssignment> assign_remux_slots(std::span<const RemuxWork> queued,
                                                std::span<const RemuxSlotSnapshot> slots, bool is_encoder_awaited,
                                                TimePoint now) {
  std::vector<std::size_t> available_slots;
  std::size_t background_count = 0;
  for (std::size_t slot = 0; slot < slots.size(); ++slot) {
    if (const std::optional<Priority>& job = slots[slot].job; !job || slots[slot].is_preemptible) {
      available_slots.push_back(slot);
    } else if (!is_remux_urgent(*job, now)) {
      ++background_count;
    }
  }
  std::map<AccountId, std::size_t> backlogs;
  for (const RemuxWork& work : queued) {
    backlogs[work.member] += is_remux_urgent(work.priority, now) ? 1 : 0;
  }
  std::vector<std::size_t> order(queued.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](std::size_t job) {
    const RemuxWork& work = queued[job];
    return std::tuple(!work.has_source, !is_remux_urgent(work.priority, now), backlogs.at(work.member) / backlog_unit,
                      std::tie(work.priority, work.key));
  });

  const std::size_t background_limit = is_encoder_awaited ? 0 : slots.size() / 2;
  std::vector<RemuxAssignment> assignments;
  for (const std::size_t job : order) {
    if (available_slots.empty() ||
        (!is_remux_urgent(queued[job].priority, now) && ++background_count > background_limit)) {
      continue;
    }
    const auto get_cost = [&](std::size_t index) { return compute_slot_cost(slots[index], queued[job].key); };
    auto slot = std::ranges::find(available_slots, queued[job].slot);
    if (slot == available_slots.end() && now >= get_affinity_end_time(queued[job])) {
      slot = std::ranges::min_element(available_slots, {}, get_cost);
    }
    if (slot != available_slots.end() && (queued[job].has_source || !slots[*slot].job)) {
      assignments.push_back({job, *slot});
      available_slots.erase(slot);
    }
  }
  return assignments;
}

bool should_remux_at_replica(const RemuxSite& site, const Priority& priority, TimePoint now) {
  return site.is_fetched &&
         (site.jobs_per_slot >= maximum_jobs_per_slot || (site.is_in_library && !is_remux_urgent(priority, now)));
}

}  // namespace playhead
