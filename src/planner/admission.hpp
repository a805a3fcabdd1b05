#pragma once

#include <map>

#include "core/json.hpp"
#include "planner/run_plan.hpp"

namespace playhead {

/// Runs this close need the same source bytes before either viewer stalls.
inline constexpr double shared_source_distance_s = 40;

/// The serial part of encoding limits one run to this many cores.
inline constexpr double maximum_cores_per_run = 2.4;

/// What a run asks of a host.
struct RunLoad {
  /// The cores that keep up with its fastest playhead.
  double core_count = 0;
  /// Whether one of its viewers is already watching.
  bool is_established = false;
  /// The playback rate of the fastest playheads, and their member.
  double rate = 1;
  AccountId member;
  /// As in Run.
  double share = 1;
  bool is_lowest_rung = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RunLoad, core_count, is_established, rate, member, share,
                                                is_lowest_rung)

/// Every film's ladder ends with this rendition.
inline const RenditionId lowest_rung("360p");

/// Returns whether a viewer waits for `run`, or reaches it by `horizon`.
bool has_deadline(const Run& run, TimePoint horizon);

/// Removes the demands of `run` above normal speed and returns true, if it has any and has_deadline() holds without
/// them.
bool drop_fast_demands(Run& run, TimePoint horizon);

/// `cost` is in core-seconds per film second. Playheads that reach the run after `horizon` do not count. Paused
/// viewers and preparations count at normal speed, and only if the run has no deadline.
RunLoad estimate_run_load(const Run& run, double cost, TimePoint horizon);
/// Returns the fraction of `range` that is not `saved`.
double compute_unsaved_fraction(const SegmentSet& saved, SegmentRange range);

/// A run that has been refused, and whose viewers still wait.
struct QueuedRun {
  FilmId film;
  RunLoad load;
  Duration wait{};
  /// Whether the refusal has interrupted playback, and not a seek or an open.
  bool is_stalled = false;

  /// Stalled viewers are admitted first, then the other established ones, then new viewings.
  int get_rank() const {
    if (is_stalled) {
      return 0;
    }
    return load.is_established ? 1 : 2;
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(QueuedRun, film, load, wait, is_stalled)

/// An encoder host's capacity and what its active runs take of it.
struct HostLoad {
  double core_count = 0;
  std::int64_t slot_count = 0;
  double committed_core_count = 0;
  std::int64_t run_count = 0;
  /// The runs that a viewer waits for or is about to catch up with, which use every core that they get.
  std::int64_t urgent_run_count = 0;
  /// The part of `core_count` that other work takes from the encoders.
  double unavailable_core_count = 0;
  /// Ordered by the time at which their load last rose.
  std::vector<RunLoad> runs;
  /// The runs that wait for capacity on this host or its neighbours. They are not part of the load.
  std::vector<QueuedRun> queue;
  /// The work that the runs have done ahead of their playheads, in core-seconds.
  double buffered_cpu_s = 0;
  /// The cores of runs that a film's new owner has yet to assign again. Only established viewings get them.
  double reserved_core_count = 0;

  double get_available_core_count() const { return core_count - unavailable_core_count; }
  /// Returns the load beyond which the host throttles a run. Buffers absorb a load above its cores for a while.
  double get_sustainable_core_count() const;
  bool has_free_slot() const { return run_count < slot_count; }
  /// Returns whether the host can keep up with `run` besides its own. A part of the CPU is reserved for viewers who are
  /// already watching and for the lowest rendition. It admits no run that it would throttle at once.
  bool can_admit(const RunLoad& run) const;
  /// Returns whether `run` fits without the reserved part, so that the host's runs can still build up a lead.
  bool has_headroom(const RunLoad& run) const;
  /// Returns whether the load with `run` is within `core_limit`. A host with no run has room for any.
  bool has_room(const RunLoad& run, double core_limit) const;
  /// Returns whether `run` would start as fast here as on an idle host.
  bool has_spare_cores(const RunLoad& run) const;
  /// Returns whether this host is a better choice for `run` than `other`: by headroom, then by how soon it starts.
  bool is_less_loaded_than(const HostLoad& other, const RunLoad& run) const;

  void add_run(const RunLoad& run, bool is_urgent);
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(HostLoad, core_count, slot_count, committed_core_count, run_count,
                                                urgent_run_count, unavailable_core_count, runs, queue, buffered_cpu_s,
                                                reserved_core_count)

/// Returns whether a pool of hosts has room for `run`. Under overload, new viewings would take each gap that a seek
/// leaves on a host, until no host had room for a switch, so their limit applies to the pool as a whole.
bool can_pool_admit(const std::map<HostId, HostLoad>& pool, const RunLoad& run);

/// A run that needs source bytes from the swarm at `position_s`.
struct SwarmLoad {
  double position_s = 0;
  RunLoad run;
};

/// Returns whether a swarm that delivers `throughput_ratio` times the film's bitrate can supply `claimant` besides the
/// viewers who are watching `admitted`. Runs at nearly the same position share their bytes, and of another member's
/// runs only the first counts. A viewer who is watching is refused only if the others alone nearly use up the swarm.
bool can_swarm_admit(double throughput_ratio, std::vector<SwarmLoad> admitted, const SwarmLoad& claimant);

/// Returns the indexes of the `loads` whose bytes yield to the others', so that the rest fit `stream_limit`. They are
/// those of the member with the most streams, the fastest and then the last first. One viewing at normal speed never
/// yields, and nobody yields unless the loads are of several members.
std::vector<std::size_t> select_yielding_swarm_loads(std::span<const SwarmLoad> loads, double stream_limit);

}  // namespace playhead
