#pragma once

#include <optional>
#include <span>
#include <vector>

#include "core/segment_key.hpp"
#include "planner/segment_demand.hpp"

// Schedules a host's remux pool, which runs every job that needs no encoder. Such a job takes tens of milliseconds, so
// it is never paused, and it is preempted only while it is blocked on source bytes.
namespace playhead {

/// A job keeps its slot for this long while it is blocked, which covers a read from another host's disk.
inline constexpr Duration remux_blocking_timeout = 25ms;
/// A job waits this long for its preferred slot, which is about what another worker may need to open the film.
inline constexpr Duration remux_affinity_timeout = 50ms;

struct RemuxWork {
  SegmentKey key;
  Priority priority;
  /// A job without its source bytes takes only a slot that is free and that no other job needs.
  bool has_source = true;
  AccountId member;
  /// If set, the job prefers this slot, whose worker can continue from the previous segment. Its deadline is then the
  /// time of its request.
  std::optional<std::size_t> slot;
};

struct RemuxSlotSnapshot {
  /// The segment that the slot began last.
  std::optional<SegmentKey> last_key;
  /// The priority of the slot's job; absent while the slot is free.
  std::optional<Priority> job;
  /// Whether the job has been blocked for `remux_blocking_timeout`, or is already being preempted.
  bool is_preemptible = false;
};

struct RemuxAssignment {
  /// An index in the queued jobs.
  std::size_t job = 0;
  std::size_t slot = 0;

  bool operator==(const RemuxAssignment&) const = default;
};

/// Returns whether a viewer waits for work with `priority`, or reaches it within seconds.
bool is_remux_urgent(const Priority& priority, TimePoint now);

/// Returns the time from which `work` takes any slot. A viewer who waits does so at once.
TimePoint get_affinity_end_time(const RemuxWork& work);

/// Returns a slot for each of the `queued` jobs that may begin, by priority. A job on such a slot is to be preempted.
/// Jobs that are not urgent take at most half of the slots, and none while a viewer waits for one of the host's
/// encoders. The urgent jobs of a member with a long backlog follow those of members with shorter ones.
std::vector<RemuxAssignment> assign_remux_slots(std::span<const RemuxWork> queued,
                                                std::span<const RemuxSlotSnapshot> slots, bool is_encoder_awaited,
                                                TimePoint now);

/// What a film's owner knows when it chooses the host of a segment of `source_rendition`.
struct RemuxSite {
  /// Whether the segment's source bytes need no swarm.
  bool is_fetched = false;
  /// Whether any host can read them from the library, without the owner.
  bool is_in_library = false;
  /// The unfinished jobs of the owner's remux pool, per slot.
  double jobs_per_slot = 0;
};

/// Returns whether the segment's replica host is to make it, which saves a transfer and a write. The owner's workers
/// already have the film open, so they keep the urgent segments until their queue costs more time than that saves.
bool should_remux_at_replica(const RemuxSite& site, const Priority& priority, TimePoint now);

}  // namespace playhead
