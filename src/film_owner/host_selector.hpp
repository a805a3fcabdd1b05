#pragma once

#include <set>

#include "core/future.hpp"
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
  /// Asks every host that select_host() might ask, and waits for those that answer promptly.
  Task<> load_pool();
  /// Returns whether a host that is not `excluded` has been asked for its load, and may still answer.
  bool has_pending_load(const std::set<HostId>& excluded) const {
    return !std::ranges::includes(excluded, replies_->pending_hosts);
  }
  /// Returns after the next reply or timeout. Call it only while a load is pending.
  Task<bool> wait_for_load() const { return replies_->changed.wait(); }
  /// Returns whether one of the hosts that have been asked admits `run`, if it arrives now.
  bool can_admit(const RunLoad& run) const;
  /// Replaces the film's runs in the queues of this host and its neighbours, for about a second.
  void queue_runs(std::vector<QueuedRun> runs) const;

 private:
  enum class Scope { none, local, neighbours, sample };

  /// The calls may outlive the selector.
  struct Replies {
    Condition changed;
    std::set<HostId> pending_hosts;
    std::map<HostId, HostLoad> loads;
  };

  static Task<> fetch_load(Rpc& rpc, Membership& membership, HostId host, std::shared_ptr<Replies> replies);
  Scope get_widest_scope() const { return host_.options.pool_encoders ? Scope::sample : Scope::local; }
  std::vector<HostId> list_hosts(Scope scope) const;
  Task<> widen_scope();

  const OwnerDependencies& host_;
  FilmId film_;
  ProfileId profile_;
  Scope scope_ = Scope::none;
  std::shared_ptr<Replies> replies_ = std::make_shared<Replies>(Condition(host_.loop));
  std::map<HostId, HostLoad>& loads_ = replies_->loads;
};

}  // namespace playhead
