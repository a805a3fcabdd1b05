#pragma once

#include <optional>

#include "cluster/catalogue.hpp"
#include "cluster/membership.hpp"

namespace playhead {

/// Returns the first `count` hosts in the film's rendezvous order whose encoders make the film's profile.
std::vector<HostId> rank_film_hosts(const Membership& membership, const FilmRecord& film, std::size_t count);

/// Returns the host that indexes and plans the film and holds its swarm session, or nullopt if no reachable host has
/// the film's profile.
std::optional<HostId> find_film_owner(const Membership& membership, const FilmRecord& film);

}  // namespace playhead
