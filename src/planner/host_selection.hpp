#pragma once

#include <optional>
#include <set>

#include "planner/fair_share.hpp"

namespace playhead {

/// Returns the host of `pool` that admits `run` and is the least loaded, leaving out `excluded`.
std::optional<HostId> find_least_loaded_host(const std::map<HostId, HostLoad>& pool, const RunLoad& run,
                                             const std::set<HostId>& excluded);

/// Returns `pool` as it will be once the queued runs of other films that precede `claimant` have taken the capacity
/// that they fit in. So a run never takes the capacity of one that arrived earlier, but may take what is too small for
/// it. Established viewers wait only for runs of a lower rank.
std::map<HostId, HostLoad> reserve_for_earlier_runs(std::map<HostId, HostLoad> pool, const QueuedRun& claimant);

struct HostChoice {
  HostId host;
  /// Set if runs of `host` may have to yield: the shares on the other hosts of the members concerned.
  std::optional<MemberShares> remote_shares;
  /// Set if `host` admits only its share of the run: the hosts for the other shares, until they have their parts.
  std::vector<HostId> part_hosts;
};

/// Returns the fewest hosts of `pool`, from `minimum_count` on, that each admit an equal share of `run`.
std::optional<HostChoice> find_split_hosts(const std::map<HostId, HostLoad>& pool, const RunLoad& run,
                                           std::int64_t minimum_count, const std::set<HostId>& excluded);

/// Returns the host of `pool` where the fewest runs yield to `run`, leaving out `excluded`.
std::optional<HostChoice> find_yielding_host(const std::map<HostId, HostLoad>& pool, const RunLoad& run,
                                             const std::set<HostId>& excluded);

/// Returns whether a host with `load` suits `run` well enough that no further host is asked. The owner's own host
/// (`is_local`) has a stricter limit, because it also runs the swarm session.
bool is_host_sufficient(const HostLoad& load, const RunLoad& run, bool is_local);

}  // namespace playhead
