#pragma once

#include <optional>

#include "cluster/catalogue.hpp"
#include "cluster/membership.hpp"

namespace playhead {

/// Returns the first `count` hosts in the rendezvous order of `key` whose encoders make `profile`.
std::vector<HostId> rank_profile_hosts(const Membership& membership, const ProfileId& profile, std::string_view key,
                                       std::size_t count);

/// Returns the host that indexes and plans the film and holds its swarm session, or nullopt if no reachable host has
/// the film's profile.
std::optional<HostId> find_film_owner(const Membership& membership, const FilmRecord& film);

/// Returns whether `host` is draining, and another one can take its work.
bool is_host_leaving(const Membership& membership, const HostId& host);

/// Returns the record of a film that is ready; throws ErrorCode::not_found.
Task<std::shared_ptr<const FilmRecord>> fetch_ready_film(Catalogue& catalogue, FilmId film);

/// Returns the error for a film without an owner. It is retryable, because a partition or a restart may be the cause.
Error make_no_owner_error(const ProfileId& profile);

}  // namespace playhead
