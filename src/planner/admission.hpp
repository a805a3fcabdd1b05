#pragma once

#include <map>

#include "planner/segment_demand.hpp"

namespace playhead {

/// How long a run counts in its host's load after its last segment that had a deadline. It bridges a viewer's short
/// pause.
inline constexpr Duration run_activity_timeout = 8s;

/// What a run asks of a host.
struct RunLoad {
  /// The cores that keep up with its fastest playhead.
  double core_count = 0;
  /// Whether one of its viewers is already watching.
  bool is_established = false;
};

/// `cost` is in core-seconds per film second. Playheads that reach the run after `horizon` do not count.
RunLoad estimate_run_load(std::span<const SegmentDemand> demands, double cost, TimePoint horizon);

/// An encoder host's capacity and what its active runs take of it.
struct HostLoad {
  double core_count = 0;
  std::int64_t slot_count = 0;
  double committed_core_count = 0;
  std::int64_t run_count = 0;
  /// The runs that a viewer waits for or is about to catch up with, which use every core that they get.
  std::int64_t urgent_run_count = 0;
  /// The part of `core_count` that the encoders have not been getting. Being an estimate, it never causes the refusal
  /// of a viewer who is already watching.
  double unavailable_core_count = 0;

  double get_available_core_count() const { return core_count - unavailable_core_count; }
  bool has_free_slot() const { return run_count < slot_count; }
  /// Returns whether the host can keep up with `run` besides its own. A part of the CPU is reserved for viewers who are
  /// already watching, and a host with no run admits any.
  bool can_admit(const RunLoad& run) const;
  /// Returns whether `run` fits without the reserved part, so that the host's runs can still build up a lead.
  bool has_headroom(const RunLoad& run) const;
  /// Returns whether `run` would start as fast here as on an idle host.
  bool has_spare_cores(const RunLoad& run) const;
  /// Returns whether this host is a better choice for `run` than `other`: by headroom, then by how soon it starts.
  bool is_less_loaded_than(const HostLoad& other, const RunLoad& run) const;

  void add_run(const RunLoad& run, bool is_urgent);
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostLoad, core_count, slot_count, committed_core_count, run_count, urgent_run_count,
                                   unavailable_core_count)

/// Returns whether a pool of hosts has room for `run`. Under overload, newcomers would take each gap that a seek leaves
/// on a host, until no host had room for a switch, so their limit applies to the pool as a whole.
bool can_pool_admit(const std::map<HostId, HostLoad>& pool, const RunLoad& run);

}  // namespace playhead
