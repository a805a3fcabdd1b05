#pragma once

#include "film_owner/film_owner.hpp"

namespace playhead {

/// Returns the reply of OwnerClient::explain_wait().
Json explain_wait(const FilmOwner& owner, const SegmentKey& key);

/// Returns the reply of OwnerClient::describe_film().
Json describe_film(const FilmOwner& owner);

}  // namespace playhead
