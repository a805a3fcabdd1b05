#pragma once

#include "film_owner/film_owner.hpp"

namespace playhead {

/// Returns the reply of OwnerClient::explain_wait().
Json explain_wait(const FilmOwner& owner, const SegmentKey& key);

/// Returns the reply of OwnerClient::list_slow_renditions().
std::vector<RenditionId> list_slow_renditions(const FilmOwner& owner, NoMessage request);

/// Returns the reply of OwnerClient::describe_film().
Json describe_film(const FilmOwner& owner);
/// Returns that reply for a film that nobody watches or prepares, and that `host` would own.
Json describe_idle_film(const FilmRecord& film, const HostId& host);

/// Returns the film's entry in its owner's entry of /v1/hosts.
Json summarize_film(const FilmOwner& owner);

}  // namespace playhead
