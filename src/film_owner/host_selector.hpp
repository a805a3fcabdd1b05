#pragma once

#include <set>

#include "film_owner/owner_dependencies.hpp"
#include "planner/host_selection.hpp"

namespace playhead {

/// Chooses encoder hosts for the runs of one placement pass, asking as few hosts as possible for their load: this host,
/// then a fixed set of neighbours in its site, to which connections stay open, then a random sample of the fleet.
class HostSelector {
 public:
  HostSelector(const OwnerDependencies& host, const FilmRecord& film)
      : host_(host), film_(film.id), profile_(film.profile) {}

  /// Returns this host if it has spare cores, or else the least loaded host that admits `run`, and counts `run` in
  /// that host's load. If no host admits it and `may_throttle` is set, returns one whose runs yield to it. Other films'
  /// runs that have waited longer come first. With a `split_count` above 1, that many hosts or more may share `run`.
  Task<std::optional<HostChoice>> select_host(QueuedRun run, std::set<HostId> excluded, bool may_throttle,
                                              std::int64_t split_count = 1);
  /// Returns the least loaded host that has stated its load and is not `excluded`, whether or not it admits `run`.
  std::optional<HostChoice> select_trial_host(const RunLoad& run, const std::set<HostId>& excluded) const;
  /// Returns the least loaded such host on which `run` would start as fast as on an idle one.
  std::optional<HostChoice> select_spare_host(const RunLoad& run, std::set<HostId> excluded) const;
  /// Asks every host that select_host() might ask.
  Task<> load_pool();
  /// Returns whether one of the hosts that have been asked admits `run`, if it arrives now.
  bool can_admit(const RunLoad& run) const;
  /// Replaces the film's runs in the queues of this host and its neighbours, for about a second.
  void queue_runs(std::vector<QueuedRun> runs) const;

 private:
  enum class Scope { none, local, neighbours, sample };

  Scope get_widest_scope() const { return host_.options.pool_encoders ? Scope::sample : Scope::local; }
  std::vector<HostId> list_hosts(Scope scope) const;
  Task<> widen_scope();

  const OwnerDependencies& host_;
  FilmId film_;
  ProfileId profile_;
  Scope scope_ = Scope::none;
  std::map<HostId, HostLoad> loads_;
};

}  // namespace playhead
