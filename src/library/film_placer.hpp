#pragma once

#include "library/copy_survey.hpp"
#include "net/rpc/rpc_method.hpp"

namespace playhead {

/// Acts on one survey of a film that this host owns, and sets the film's `targets` and `refusal_time`. Its functions
/// return false if a host has not done what it was asked, so that the check should be repeated soon.
class FilmPlacer {
 public:
  /// `hosts_version` is HostDirectory::get_version() at the start of the survey.
  FilmPlacer(const LibraryContext& context, LibraryFilm& film, CopySurvey survey, std::int64_t hosts_version)
      : context_(context), film_(film), survey_(std::move(survey)), hosts_version_(hosts_version) {}

  /// Reserves space for the missing copies and deletes the surplus ones. A film that is new to the library gets space
  /// for all of its copies or for none; one that `was_kept` gets what there is, and claims the rest.
  Task<bool> place_copies(bool was_kept);
  /// Ends the film's reservations and moves the chunks of a film that has never been whole to the cache.
  /// `spares_chunks` leaves alone the hosts that have some.
  Task<bool> release_copies(bool spares_chunks = false);
  /// For a download that has stalled: ends the reservations for the whole film, and reserves only what the copies of
  /// its stored chunks lack. The film keeps `targets`, so its download goes on.
  Task<bool> place_stored_part();

 private:
  /// Plans without the room that other films have claimed, unless this one `needs_repair` itself.
  Placement plan_copies(bool needs_repair);
  bool has_space(const HostId& host) const;
  /// Replaces the film's claims by claims on `hosts`.
  Task<> claim_room(std::set<HostId> hosts);
  Task<bool> refuse_film();
  /// Returns whether each whole copy outside `surplus` has been read since the film's `surplus_time`.
  Task<bool> verify_remaining_copies(std::vector<HostId> surplus);
  Task<bool> delete_surplus(std::vector<HostId> hosts);
  /// Calls `method` on `host`, and puts the reply into the film's view. Returns whether there was one.
  template <typename Request>
  Task<bool> change_copy(HostId host, RpcMethod<Request, HostCopy> method, std::type_identity_t<Request> request);

  const LibraryContext& context_;
  LibraryFilm& film_;
  CopySurvey survey_;
  std::int64_t hosts_version_;
  /// The view may change while this object acts.
  HostCopies surveyed_copies_ = film_.copies;
  /// The replies to verify_remaining_copies().
  std::vector<HostCopy> remaining_copies_;
  /// A check that finds no surplus leaves the film's member reset.
  TimePoint surplus_time_ = std::exchange(film_.surplus_time, no_deadline);
  TimePoint survey_time_ = context_.loop.now();
};

}  // namespace playhead
