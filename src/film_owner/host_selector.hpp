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
  /// that host's load. If no host admits it, returns one whose runs yield to it.
  Task<std::optional<HostChoice>> select_host(RunLoad run, std::set<HostId> excluded);
  /// Asks every host that select_host() might ask.
  Task<> load_pool();
  /// Returns whether one of the hosts that have been asked admits `run`.
  bool can_admit(const RunLoad& run) const {
    return find_least_loaded_host(loads_, run, {}) || find_yielding_host(loads_, run, {});
  }

 private:
  enum class Scope { none, local, neighbours, sample };

  Scope get_widest_scope() const { return host_.options.pool_encoders ? Scope::sample : Scope::local; }
  Task<> widen_scope();

  const OwnerDependencies& host_;
  ProfileId profile_;
  Scope scope_ = Scope::none;
  std::map<HostId, HostLoad> loads_;
};

}  // namespace playhead
