#pragma once

#include "core/lru_cache.hpp"
#include "film_owner/film_owner.hpp"
#include "planner/idle_plan.hpp"

namespace playhead {

/// Serves the RPC methods of the films that this host owns, and moves films when the membership changes.
///
/// A film's owner is created by the first request for it. A request that reaches a host that does not rank first in its
/// own view is forwarded, so an edge's mistaken suspicion does not make a second owner.
class OwnerService {
 public:
  explicit OwnerService(OwnerDependencies dependencies);

  /// Returns the runs of the owned films that are not on another host.
  std::vector<Json> describe_local_runs() const;
  Json describe_films() const;
  /// Includes the viewers of a film that was handed over, until their edges must have told the successor.
  bool has_viewers(const FilmId& film) const;
  /// Returns the viewings that this host has planned as the film's owner.
  FilmDemandHistory get_demand_history(const FilmId& film) {
    return histories_.find(film).value_or(FilmDemandHistory());
  }
  /// Returns the owner of `film`, whose timeline is complete. Throws ErrorCode::not_owner unless this host ranks first.
  std::shared_ptr<FilmOwner> open_owner(const std::shared_ptr<const FilmRecord>& film);
  bool empty() const { return films_.empty() && handover_count_ == 0; }

 private:
  struct OwnedFilm {
    std::shared_ptr<FilmOwner> owner;
    /// Set while it is to be checked that this host ranks first.
    std::optional<TimePoint> check_rank_at;
    /// Whether the film's record had a preparation at its last change.
    bool has_preparation = false;
    bool is_handing_over = false;
  };

  /// `handler` is invoked with a FilmOwner and a Body, and returns a Reply or a Task<Reply>.
  template <typename Body, typename Reply, typename Handler>
  void register_film_method(OwnerMethod<Body, Reply> method, Handler handler);
  template <typename Body, typename Reply, typename Handler>
  Task<Reply> route_request(OwnerMethod<Body, Reply> method, Handler handler, OwnerRequest<Body> request,
                            RpcContext context);
  Task<Json> report_activity(OwnerRequest<NoMessage> request, RpcContext context) const;
  /// Returns the host that ranks first for `film`, unless it is this one, or `caller` suspects it and it does not
  /// answer a probe.
  Task<std::optional<HostId>> find_other_live_owner(std::shared_ptr<const FilmRecord> film, HostId caller);
  void require_registration() const;
  void add_owner(const std::shared_ptr<const FilmRecord>& film);
  void remove_owner(const FilmId& film, const PlacementCause& cause);
  Task<> hand_over_film(std::shared_ptr<FilmOwner> owner, HostId successor);
  void handle_catalogue_change(const FilmId& film);
  void handle_membership_change();
  Task<> run_periodic_update();
  /// Ends the ownership of idle films, and hands over those for which another host ranks first.
  void reconcile_ownership();
  /// It visits every playhead.
  void update_wait_gauge() const;
  void update_gauges() const;
  bool is_read_yielding(const FilmId& film, std::int64_t offset) {
    return films_.contains(film) && films_.at(film).owner->is_read_yielding(offset);
  }

  OwnerDependencies host_;
  std::map<FilmId, OwnedFilm> films_;
  std::function<bool(const FilmId&, std::int64_t)> is_read_yielding_;
  static constexpr std::size_t maximum_history_count = 10'000;
  LruCache<FilmId, FilmDemandHistory> histories_{maximum_history_count};
  std::int64_t handover_count_ = 0;
  /// For the films that were handed over with playheads, when the leases of those end.
  std::map<FilmId, TimePoint> handed_over_lease_ends_;
  Condition film_added_{host_.loop};
  Subscription catalogue_subscription_;
  Subscription membership_subscription_;
};

}  // namespace playhead
