#pragma once

#include <set>

#include "cluster/catalogue.hpp"
#include "cluster/membership.hpp"
#include "source/film_source_manager.hpp"

namespace playhead {

/// Moves films to the profile that has superseded theirs. A move ends the use of a film's saved segments, so it waits
/// for evidence that they can be made again: the whole source is stored, or the swarm supplies a missing byte.
class ProfileMover {
 public:
  ProfileMover(EventLoop& loop, Membership& membership, Catalogue& catalogue, FilmSourceManager& source_manager)
      : loop_(loop), membership_(membership), catalogue_(catalogue), source_manager_(source_manager) {}

  /// Makes one attempt in the background, unless one is in progress. It does nothing unless the film still has
  /// `profile`, and find_successor_profile() gives another.
  void request_move(const FilmId& film, const ProfileId& profile);

 private:
  Task<> move_film(FilmId film, ProfileId profile);

  EventLoop& loop_;
  Membership& membership_;
  Catalogue& catalogue_;
  FilmSourceManager& source_manager_;
  std::set<FilmId> moving_films_;
};

}  // namespace playhead
