#pragma once

#include "core/segment_key.hpp"
#include "planner/run_plan.hpp"

namespace playhead {

/// Playback on a host is steady once no statement has changed its runs for this long. P4 allows 5 s; the rest is the
/// margin for the latency from the viewer to the worker.
inline constexpr Duration settling_time = 4250ms;

/// A segment that is to be encoded or is in progress.
struct SegmentWork {
  SegmentKey key;
  Priority priority;
  double cpu_s = 0;
};

struct RunSnapshot {
  RunId id;
  /// The run's next segment; absent while the run is far enough ahead.
  std::optional<SegmentWork> next;
  /// The run's last job was cancelled when it had stalled. Until one succeeds, the run gets only ordinary turns.
  bool has_stalled = false;
  /// See RunLoad.
  bool is_established = false;
};

struct JobSnapshot {
  SegmentWork work;
  /// The fraction of `work` that is done.
  double progress = 0;
  bool is_waiting_for_source = false;
  /// No source byte has reached the job for several seconds.
  bool is_stalled = false;
  bool is_paused = false;
};

struct SlotSnapshot {
  /// The run that the slot was last assigned to.
  RunId run;
  /// The segment that the slot began last.
  std::optional<SegmentKey> last_key;
  /// When a run last took the slot for its turn, or for any reason in steady playback.
  TimePoint alternated_at = TimePoint::min();
  std::optional<JobSnapshot> job;
  /// When the slot changed runs in steady playback, within the last minute.
  std::vector<TimePoint> steady_turn_times;
};

/// An encoder host at one instant.
struct HostSnapshot {
  TimePoint now;
  double core_count = 0;
  /// The runs that have work now or within seconds. No other run holds a slot.
  std::vector<RunSnapshot> runs;
  std::vector<SlotSnapshot> slots;
  /// See settling_time.
  bool is_steady = false;
};

struct SlotAssignment {
  std::size_t slot = 0;
  RunId run;
  bool is_alternation = false;

  bool operator==(const SlotAssignment&) const = default;
};

/// Returns the runs that begin their next segment, each on a slot of its own. A job on such a slot is to be cancelled.
///
/// A run keeps its slot while there are no more runs than slots. Otherwise runs take turns at segment boundaries, at
/// most once in 10 s on a slot unless a viewer is about to stall. A waiting viewer takes a slot at once from a run that
/// has slack, and from one that has none only if it was already watching and has waited 2 s.
///
/// In steady playback no slot changes runs more than six times a minute, and only a stalled job is cancelled.
std::vector<SlotAssignment> assign_slots(const HostSnapshot& host);

/// Returns for each slot whether its job is paused to leave the cores to more urgent jobs. A job that would miss its
/// deadline is never paused.
std::vector<bool> select_paused_slots(const HostSnapshot& host);

/// Returns whether a viewer waits for `run` or will catch up with it within seconds.
bool is_run_urgent(const HostSnapshot& host, const RunId& run);

}  // namespace playhead
