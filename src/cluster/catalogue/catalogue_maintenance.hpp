#pragma once

#include "cluster/catalogue.hpp"

namespace playhead {

/// Returns {"entries": [...], "next": the `after` of the next page, or null}, with a few megabytes of the films and
/// removals that follow `after`. Each entry is self-contained. It works while etcd is down or empty.
Task<Json> export_catalogue_page(Catalogue& catalogue, FilmId after);

/// Restores one exported entry, and returns whether the durable catalogue lacked it. Throws ErrorCode::bad_request.
Task<bool> restore_catalogue_entry(Catalogue& catalogue, Json entry);

/// Pins `film` to `profile` and has it indexed again, unless it has that profile. The segments of the previous profile
/// stay until they are evicted. Throws ErrorCode::not_found.
Task<> move_film_to_profile(Catalogue& catalogue, FilmId film, ProfileId profile);

}  // namespace playhead
