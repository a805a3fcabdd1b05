#pragma once

#include <map>

#include "catalogue/catalogue.hpp"
#include "cluster/membership.hpp"
#include "coordination/owner_client.hpp"
#include "core/future.hpp"

namespace playhead {

/// Carries out the preparations of the films that this host owns, a few at a time. Its only state is the catalogue, so
/// the work outlives the command, resumes after a restart and follows a change of owner.
class PreparationRunner {
 public:
  PreparationRunner(EventLoop& loop, HostId local_host, Membership& membership, Catalogue& catalogue,
                    OwnerClient& owners);

  /// Returns [{"film", "saved_count", "total_count", "is_stalled", "failure"}] for the films that are being prepared.
  /// "failure" is why the latest renewal failed, or empty.
  Json describe_preparations() const;

 private:
  struct Progress {
    std::int64_t saved_count = 0;
    std::int64_t total_count = 0;
    /// Set while the film is selected or stalled.
    TimePoint changed_at = no_deadline;
    std::string failure;
  };

  bool is_stalled(const Progress& progress) const;
  /// Returns the owned films to renew, and sets `started_films_`. Kept films come first. One that makes no progress, as
  /// on a dead swarm, lets another start.
  std::vector<FilmId> select_films();
  void handle_film_change(const FilmId& film);
  Task<> run_preparations();
  Task<> try_renewal(std::shared_ptr<const FilmRecord> film);
  Task<> renew_preparation(std::shared_ptr<const FilmRecord> film);

  EventLoop& loop_;
  HostId local_host_;
  Membership& membership_;
  Catalogue& catalogue_;
  OwnerClient& owners_;
  /// The ready films with a preparation that has not failed, whoever owns them.
  std::map<FilmId, Progress> films_;
  /// The owned films that are selected or stalled.
  std::vector<FilmId> started_films_;
  Condition films_changed_{loop_};
  Subscription catalogue_subscription_;
};

}  // namespace playhead
