#pragma once

#include "owner/film_owner.hpp"

namespace playhead {

/// Serves the RPC methods of the films that this host owns, and moves films when the membership changes.
///
/// A film's owner is created by the first request for it. A request that reaches a host that does not rank first in its
/// own view is forwarded, so an edge's mistaken suspicion does not make a second owner.
class OwnerService {
 public:
  explicit OwnerService(HostContext& host);

  /// Returns the runs of the owned films that are not on another host.
  std::vector<Json> describe_local_runs() const;
  Json describe_films() const;
  bool empty() const { return films_.empty() && handover_count_ == 0; }

 private:
  using FilmHandler = Task<RpcMessage> (*)(FilmOwner& owner, Json request, TimePoint now);

  struct OwnedFilm {
    std::shared_ptr<FilmOwner> owner;
    /// Set while it is to be checked that this host ranks first.
    std::optional<TimePoint> check_rank_at;
  };

  Task<RpcMessage> route_request(std::string method, FilmHandler handler, RpcMessage request, RpcContext context);
  /// Returns the host that ranks first for `film`, unless it is this one or does not answer.
  Task<std::optional<HostId>> find_other_live_owner(std::shared_ptr<const FilmRecord> film);
  void add_owner(const std::shared_ptr<const FilmRecord>& film);
  void remove_owner(const FilmId& film, const PlacementCause& cause);
  Task<> hand_over_film(std::shared_ptr<FilmOwner> owner, HostId successor);
  void handle_catalogue_change(const FilmId& film);
  void handle_membership_change();
  void review_films();
  void update_gauges() const;

  HostContext& host_;
  std::map<FilmId, OwnedFilm> films_;
  std::int64_t handover_count_ = 0;
  Subscription review_timer_;
  Subscription catalogue_subscription_;
  Subscription membership_subscription_;
};

}  // namespace playhead
