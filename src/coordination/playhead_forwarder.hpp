#pragma once

#include "coordination/owner_router.hpp"
#include "core/future.hpp"

namespace playhead {

/// Keeps each film's owner informed of this edge's playheads, with at most one batch per film in flight. A change is
/// sent until it is acknowledged, and a heartbeat causes no message. See OwnerClient for the first three functions.
class PlayheadForwarder {
 public:
  PlayheadForwarder(EventLoop& loop, HostId local_host, Membership& membership, Catalogue& catalogue,
                    OwnerRouter& router);

  void set_playhead(const FilmId& film, const ViewerKey& viewer, const Playhead& playhead);
  void release_playhead(const FilmId& film, const ViewerKey& viewer);
  void close_playhead(const FilmId& film, const ViewerKey& viewer);
  /// Sends all playheads of `film` with the next batch.
  void resend_playheads(const FilmId& film);

 private:
  struct ForwardedFilm {
    Condition has_work;
    /// The profile of the viewings, if the film was in the catalogue.
    std::optional<ProfileId> profile;
    std::map<ViewerKey, Playhead> playheads;
    /// The changes that have not been sent.
    PlayheadBatch pending;
    TimePoint renew_at;
    /// The owner's session that acknowledged the last batch.
    std::string session;
    /// The one that last applied a batch, or an empty string.
    std::string planning_session;
    OwnerToken token;
  };

  /// Returns the film's state, and wakes or starts the task that forwards it.
  ForwardedFilm& open_film(const FilmId& film);
  /// Drops the playheads of a film that has been removed or moved, because their viewings have ended.
  void handle_film_change(const FilmId& film);
  Task<> forward_playheads(FilmId film);
  /// Returns once the owner accepts the next batch.
  Task<> send_batch(FilmId film);

  EventLoop& loop_;
  HostId local_host_;
  Catalogue& catalogue_;
  OwnerRouter& router_;
  std::map<FilmId, ForwardedFilm> films_;
  /// Ends the backoff after a failed batch.
  Condition membership_changed_{loop_};
  Subscription membership_subscription_;
  Subscription catalogue_subscription_;
};

}  // namespace playhead
