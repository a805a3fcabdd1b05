#include "planner/slot_scheduler.hpp"

namespace playhead {
namespace {

/// A run without a slot asks for a turn when its playhead is this close.
constexpr Duration low_lead = 14s;
/// A turn lasts until the run is this far ahead of the run that takes over, and at least `minimum_turn`.
constexpr Duration turn_lead_difference = 8s;
constexpr Duration minimum_turn = 10s;
/// Promise P4.
constexpr std::size_t maximum_steady_turns_per_minute = 6;
/// With less slack than this, a run cannot lend its slot for a waiting viewer's first segment.
constexpr Duration endangered_slack = 2s;
/// With less slack than this, a job cannot lend its cores either.
constexpr Duration critical_slack = 400ms;
/// A viewer that has not stated `waiting` this long after a deadline is not stalled by that segment.
constexpr Duration overdue_limit = 1500ms;
/// After waiting this long, a viewer who was watching no longer gives way to endangered runs.
constexpr Duration starvation_limit = 2s;
/// Covers the variation of CPU time between segments.
constexpr double cost_margin = 1.3;
constexpr double threads_per_job = 4;

/// The order in which runs get slots.
enum class Tier { endangered, waiting, low_lead, ample_lead, speculative };

/// What taking a slot costs, cheapest first.
enum class Claim {
  own_slot,
  free_at_successor,
  free_with_same_film,
  free,
  from_speculative_work,
  from_same_track,
  between_segments,
  from_running_job,
  from_blocked_job,
};

/// Returns the cores that a job gets when all slots are busy. Its serial part lets it use only half of its threads.
double get_core_share(const HostSnapshot& host) {
  return std::min(host.core_count / static_cast<double>(host.slots.size()), threads_per_job / 2);
}

/// Returns how long `work` can be delayed if it then gets an equal share of the cores.
Duration compute_slack(const HostSnapshot& host, const SegmentWork& work) {
  return work.priority.deadline - host.now - from_seconds(work.cpu_s * cost_margin / get_core_share(host));
}

/// A job does not count if a viewer waits for an earlier segment of its run, which was lost or discarded.
bool has_job(const HostSnapshot& host, const RunSnapshot& run) {
  return std::ranges::any_of(host.slots, [&](const SlotSnapshot& slot) {
    return slot.job && slot.run == run.id &&
           (run.next->priority.urgency != Urgency::waiting || slot.job->work.key < run.next->key);
  });
}

/// Returns the time that the runs without a job take for their segments that are due at about the same time as `work`.
Duration compute_queue_delay(const HostSnapshot& host, const SegmentWork& work) {
  double cpu_s = 0;
  for (const RunSnapshot& run : host.runs) {
    if (run.next && run.next->key != work.key && run.next->priority.urgency == Urgency::playback &&
        run.next->priority.deadline < work.priority.deadline + endangered_slack && !has_job(host, run)) {
      cpu_s += run.next->cpu_s;
    }
  }
  return from_seconds(cpu_s / get_core_share(host) / static_cast<double>(host.slots.size()));
}

Tier classify_work(const HostSnapshot& host, const SegmentWork& work) {
  if (work.priority.urgency != Urgency::playback) {
    return work.priority.urgency == Urgency::waiting ? Tier::waiting : Tier::speculative;
  }
  const Duration lead = work.priority.deadline - host.now;
  if (lead > -overdue_limit && compute_slack(host, work) < endangered_slack + compute_queue_delay(host, work)) {
    return Tier::endangered;
  }
  return lead < low_lead ? Tier::low_lead : Tier::ample_lead;
}

Tier classify_run(const HostSnapshot& host, const RunSnapshot& run) {
  const Priority& priority = run.next->priority;
  const bool is_starving =
      run.is_established && priority.urgency == Urgency::waiting && priority.deadline + starvation_limit < host.now;
  return std::max(is_starving ? Tier::endangered : classify_work(host, *run.next),
                  run.has_stalled ? Tier::low_lead : Tier::endangered);
}

/// The work that loses a slot when another run takes it.
struct Occupant {
  Tier tier = Tier::ample_lead;
  TimePoint deadline = no_deadline;
};

std::optional<Occupant> find_occupant(const HostSnapshot& host, const SlotSnapshot& slot) {
  const auto holder = std::ranges::find(host.runs, slot.run, &RunSnapshot::id);
  if (!slot.job && holder == host.runs.end()) {
    return std::nullopt;
  }
  const std::optional<SegmentWork> work = slot.job ? slot.job->work : holder->next;
  return work ? Occupant{classify_work(host, *work), work->priority.deadline} : Occupant{};
}

Claim claim_free_slot(const SlotSnapshot& slot, const SegmentKey& key) {
  if (!slot.last_key || slot.last_key->track.film != key.track.film) {
    return Claim::free;
  }
  return *slot.last_key == SegmentKey{key.track, key.index - 1} ? Claim::free_at_successor : Claim::free_with_same_film;
}

Claim claim_for_waiting_viewer(const SlotSnapshot& slot, const Occupant& occupant, const SegmentKey& key) {
  // Viewers who watch together seek together, so a run of the same track is the likeliest to be cancelled next.
  if (occupant.tier == Tier::ample_lead && slot.last_key && slot.last_key->track == key.track) {
    return Claim::from_same_track;
  }
  return slot.job ? Claim::from_running_job : Claim::between_segments;
}

bool has_turns_left(const SlotSnapshot& slot) {
  return slot.steady_turn_times.size() < maximum_steady_turns_per_minute;
}

/// Returns whether P4 allows another run to take `slot`. A stalled job is a fault of its swarm, and so a cause.
bool may_change_run(const HostSnapshot& host, const SlotSnapshot& slot) {
  return !host.is_steady || (has_turns_left(slot) && (!slot.job || slot.job->is_stalled));
}

/// Returns whether the job of a run that is further ahead than `occupant` ends in time for `work` to take its slot. The
/// further ahead the displaced run is, the later it needs a turn itself.
bool can_await_longer_lead(const HostSnapshot& host, const Occupant& occupant, const SegmentWork& work) {
  const Duration slack = compute_slack(host, work) - compute_queue_delay(host, work);
  return std::ranges::any_of(host.slots, [&](const SlotSnapshot& slot) {
    if (!slot.job || slot.job->is_waiting_for_source || !has_turns_left(slot)) {
      return false;
    }
    const auto& [key, priority, cpu_s] = slot.job->work;
    return priority.urgency == Urgency::playback && priority.deadline > occupant.deadline &&
           from_seconds(cpu_s * (1 - slot.job->progress) / get_core_share(host)) < slack;
  });
}

bool may_take_turn(const HostSnapshot& host, const SlotSnapshot& slot, const Occupant& occupant,
                   const RunSnapshot& run) {
  const Tier tier = classify_run(host, run);
  const TimePoint deadline = run.next->priority.deadline;
  // Each turn makes the next one longer, so that the limit is not reached when a run needs a turn most.
  const Duration lead_difference = turn_lead_difference * (2 + std::ssize(slot.steady_turn_times)) / 2;
  if (tier == Tier::endangered) {
    // Runs that are equally far ahead swap as late as possible, or repositioning would take the CPU that builds a lead.
    const bool can_wait = compute_slack(host, *run.next) > endangered_slack / 2 + compute_queue_delay(host, *run.next);
    return occupant.tier == Tier::waiting || occupant.deadline < host.now - overdue_limit ||
           (occupant.deadline > deadline + (can_wait ? lead_difference / 2 : Duration()) &&
            !can_await_longer_lead(host, occupant, *run.next));
  }
  return tier == Tier::low_lead && host.runs.size() > host.slots.size() &&
         slot.alternated_at <= host.now - minimum_turn &&
         occupant.deadline >= std::max(deadline, host.now) + lead_difference;
}

bool may_cancel_blocked_job(const HostSnapshot& host, const SlotSnapshot& slot, const Occupant& occupant,
                            const RunSnapshot& run) {
  const Tier tier = classify_run(host, run);
  if (slot.job->is_stalled && slot.job->work.key.track.film == run.next->key.track.film) {
    // The run would most likely block on the same swarm, so only a new wait or a playing viewer may try.
    const Priority& priority = run.next->priority;
    return tier <= Tier::waiting &&
           (priority.urgency == Urgency::playback || priority.deadline + settling_time > host.now);
  }
  if (slot.job->is_stalled) {
    // The swarm may only be serving earlier deadlines, so steady playback discards the job as late as possible. A run
    // that has stalled itself never gets a higher tier.
    const bool is_turn_due = tier == Tier::low_lead && slot.alternated_at <= host.now - minimum_turn;
    return tier <= Tier::waiting || (is_turn_due && (run.has_stalled || !host.is_steady));
  }
  return slot.job->is_waiting_for_source && occupant.tier == Tier::waiting && tier == Tier::endangered &&
         compute_slack(host, *run.next) < critical_slack;
}

std::optional<Claim> claim_slot(const HostSnapshot& host, const SlotSnapshot& slot, const RunSnapshot& run) {
  const Tier tier = classify_run(host, run);
  const std::optional<Occupant> occupant = find_occupant(host, slot);
  if (slot.run == run.id) {
    return Claim::own_slot;
  }
  if (!may_change_run(host, slot)) {
    return std::nullopt;
  }
  if (!occupant) {
    return claim_free_slot(slot, run.next->key);
  }
  if (occupant->tier == Tier::speculative && tier != Tier::speculative && (!slot.job || tier <= Tier::waiting)) {
    return Claim::from_speculative_work;
  }
  if (tier == Tier::waiting && occupant->tier > Tier::waiting) {
    return claim_for_waiting_viewer(slot, *occupant, run.next->key);
  }
  if (slot.job) {
    return may_cancel_blocked_job(host, slot, *occupant, run) ? std::optional(Claim::from_blocked_job) : std::nullopt;
  }
  return may_take_turn(host, slot, *occupant, run) ? std::optional(Claim::between_segments) : std::nullopt;
}

/// Returns the runs that are ready for a slot, the most urgent first.
std::vector<const RunSnapshot*> list_ready_runs(const HostSnapshot& host) {
  std::vector<const RunSnapshot*> runs;
  for (const RunSnapshot& run : host.runs) {
    if (run.next && !has_job(host, run)) {
      runs.push_back(&run);
    }
  }
  std::ranges::sort(runs, {}, [&](const RunSnapshot* run) {
    return std::tuple(classify_run(host, *run), run->next->priority.deadline, run->id);
  });
  return runs;
}

/// The order in which jobs get cores.
enum class CpuClass { immediate, soon, run_ahead, speculative };

/// Pausing keeps a job's progress. Losing the slot does not, so find_occupant() counts the whole segment.
CpuClass classify_job(const HostSnapshot& host, const JobSnapshot& job) {
  SegmentWork work = job.work;
  work.cpu_s *= 1 - job.progress;
  switch (classify_work(host, work)) {
    case Tier::waiting:
      return CpuClass::immediate;
    case Tier::endangered:
      return compute_slack(host, work) < critical_slack ? CpuClass::immediate : CpuClass::soon;
    case Tier::low_lead:
      return CpuClass::soon;
    case Tier::ample_lead:
      return CpuClass::run_ahead;
    case Tier::speculative:
      return CpuClass::speculative;
  }
}

}  // namespace

std::vector<SlotAssignment> assign_slots(const HostSnapshot& host) {
  std::vector<SlotAssignment> assignments;
  for (const RunSnapshot* run : list_ready_runs(host)) {
    // Among equal claims, the occupant with the latest deadline gives way.
    std::vector<std::tuple<Claim, Duration, std::size_t>> options;
    for (std::size_t index = 0; index < host.slots.size(); ++index) {
      const auto claim = claim_slot(host, host.slots[index], *run);
      if (claim && std::ranges::count(assignments, index, &SlotAssignment::slot) == 0) {
        const TimePoint deadline = find_occupant(host, host.slots[index]).value_or(Occupant{}).deadline;
        options.emplace_back(*claim, -deadline.time_since_epoch(), index);
      }
    }
    if (!options.empty()) {
      const auto [claim, order, index] = std::ranges::min(options);
      const bool is_alternation = claim >= Claim::between_segments && classify_run(host, *run) != Tier::waiting;
      assignments.push_back({index, run->id, is_alternation});
    }
  }
  return assignments;
}

std::vector<bool> select_paused_slots(const HostSnapshot& host) {
  // A run that needs a turn gets it only at a segment boundary, so the jobs in progress then share its urgency.
  const std::vector<const RunSnapshot*> ready_runs = list_ready_runs(host);
  const Tier queued_tier = ready_runs.empty() ? Tier::speculative : classify_run(host, *ready_runs.front());
  const auto get_class = [&](const JobSnapshot& job) {
    const CpuClass own_class = queued_tier <= Tier::waiting ? CpuClass::immediate : classify_job(host, job);
    return queued_tier == Tier::low_lead ? std::min(own_class, CpuClass::soon) : own_class;
  };

  std::vector<bool> is_paused;
  for (const SlotSnapshot& slot : host.slots) {
    const auto takes_precedence = [&](const SlotSnapshot& other) {
      if (!slot.job || !other.job || other.job->is_stalled || get_class(*other.job) >= get_class(*slot.job)) {
        return false;
      }
      // Source bytes arrive in bursts, and run-ahead is not worth resuming between those of an immediate job.
      return !other.job->is_waiting_for_source ||
             (get_class(*other.job) == CpuClass::immediate && get_class(*slot.job) >= CpuClass::run_ahead);
    };
    const auto preceding_count = static_cast<double>(std::ranges::count_if(host.slots, takes_precedence));
    is_paused.push_back(preceding_count > 0 && (preceding_count + 1) * threads_per_job > host.core_count);
  }
  return is_paused;
}

bool is_run_urgent(const HostSnapshot& host, const RunId& run) {
  const auto is_urgent = [&](const SegmentWork& work) { return classify_work(host, work) <= Tier::waiting; };
  return std::ranges::any_of(
             host.slots,
             [&](const SlotSnapshot& slot) { return slot.run == run && slot.job && is_urgent(slot.job->work); }) ||
         std::ranges::any_of(host.runs, [&](const RunSnapshot& other) {
           return other.id == run && other.next && is_urgent(*other.next);
         });
}

}  // namespace playhead
