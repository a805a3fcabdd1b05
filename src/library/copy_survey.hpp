#pragma once

#include "library/library_context.hpp"
#include "library/library_film.hpp"

namespace playhead {

/// The outcome of asking hosts what they hold of a film.
struct CopySurvey {
  /// The hosts that have answered and may take a copy, in the film's rendezvous order.
  std::vector<HostId> ranking;
  /// The size of the fleet, which decides the number of copies.
  std::size_t host_count = 0;
  DomainRules domains;
  /// Every host that was asked has answered.
  bool is_complete = true;
  bool has_loading_host = false;

  /// Returns the number of copies that the hosts of `ranking` should have.
  std::size_t get_required_count() const { return get_copy_count(host_count) - domains.awaited_copy_count; }
};

/// Replaces `film.copies` with the answers of the hosts that are known to hold something and of the first hosts in the
/// film's order. It asks further hosts if those have too little room, or lack a part of a film that `was_kept`. Each
/// answer that changes the film's chunks is announced at once, so a reader waits only for the first.
Task<CopySurvey> survey_copies(const LibraryContext& context, LibraryFilm& film, bool was_kept, std::size_t host_count);

/// Returns a digest of the states of the hosts that may hold the film. A change of membership that leaves it equal does
/// not concern the film, as most do not in a large fleet.
std::uint64_t compute_hosts_digest(const LibraryContext& context, const LibraryFilm& film);

}  // namespace playhead
