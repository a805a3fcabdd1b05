#pragma once

#include <optional>

#include "catalogue/catalogue.hpp"
#include "cluster/membership.hpp"

namespace playhead {

/// Returns whether a registered host, reachable or not, makes `profile`.
bool has_profile_host(const Membership& membership, const ProfileId& profile);

/// Returns the profile to which a film of `profile` moves if it gets no encoder: the most common one if no host has
/// `profile`, or else another one that more than half of the hosts have. So a film never moves back and forth.
std::optional<ProfileId> find_successor_profile(const Membership& membership, const ProfileId& profile);

/// Returns the first `count` hosts in the rendezvous order of `key` whose encoders make `profile`, leaving out
/// impaired hosts unless no other is left.
std::vector<HostId> rank_profile_hosts(const Membership& membership, const ProfileId& profile, std::string_view key,
                                       std::size_t count);

/// Like rank_profile_hosts(), in the order in which the hosts would own `film` if it had `profile`. Mild
/// slowness does not change that order.
std::vector<HostId> rank_film_owners(const Membership& membership, const ProfileId& profile, const FilmId& film,
                                     std::size_t count);

/// Returns the host that indexes and plans the film, and holds the swarm session of its torrent. It has the film's
/// profile if a reachable host does.
HostId find_film_owner(const Membership& membership, const FilmSummary& film);

/// Returns whether `host` is draining or severely impaired, and another one can take its films and runs.
bool is_host_leaving(const Membership& membership, const HostId& host);
/// Returns whether `host` gets no new runs, because it is leaving, or is mildly slow while another one is healthy.
bool is_host_avoided(const Membership& membership, const HostId& host);

/// Returns the record of a film that is ready; throws ErrorCode::not_found.
Task<std::shared_ptr<const FilmRecord>> fetch_ready_film(Catalogue& catalogue, FilmId film);
/// Returns whether `error` is a failure of fetch_ready_film(), on any host.
bool is_film_lacking(const Error& error);

/// Returns the refusal for a film whose profile no reachable host has. It is retryable, because the film may move.
Error make_no_encoder_error(const ProfileId& profile, const std::vector<RenditionId>& available_renditions);

}  // namespace playhead
