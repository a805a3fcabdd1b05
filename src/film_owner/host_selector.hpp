#pragma once

#include <set>

#include "film_owner/owner_dependencies.hpp"
#include "planner/host_selection.hpp"

namespace playhead {

/// Chooses encoder hosts for the runs of one placement pass, asking as few hosts as possible for their load: this host,
/// then a fixed set of neighbours, to which connections stay open, then a random sample of the fleet.
class HostSelector {
 public:
  HostSelector(const OwnerDependencies& host, ProfileId profile) : host_(host), profile_(std::move(profile)) {}

  /// Returns this host if it has spare cores, or else the least loaded host that admits `run`, and counts `run` in
  /// that host's load.
  Task<std::optional<HostId>> select_host(RunLoad run, std::set<HostId> excluded);
  /// Returns whether one of the hosts that have been asked admits `run`.
  bool can_admit(const RunLoad& run) const { return find_least_loaded_host(loads_, run, {}).has_value(); }

 private:
  enum class Scope { none, local, neighbours, sample };

  Task<> widen_scope();

  const OwnerDependencies& host_;
  ProfileId profile_;
  Scope scope_ = Scope::none;
  std::map<HostId, HostLoad> loads_;
};

}  // namespace playhead
