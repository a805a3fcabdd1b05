#pragma once

#include "catalogue/catalogue.hpp"

namespace playhead {

/// Returns {"entries": [...], "next": the `after` of the next page, or null}, with a few megabytes of the films and
/// removals that follow `after`. Each entry is self-contained. It works while etcd is down or empty.
///
/// A film whose torrent cannot be loaded is an error, unless `skips_failures`; its message is then in "failures".
/// If etcd has its magnet link, it is also among the entries, with that link.
Task<Json> export_catalogue_page(Catalogue& catalogue, FilmId after, bool skips_failures = false);

/// Restores one entry of an export of any release. Returns {"film_id", "restored": whether the durable catalogue lacked
/// any of it, "is_removed": whether the entry is a film that has been removed since, and so stays removed}, and the
/// "poster_digest" of a film whose poster is replaced. Throws ErrorCode::bad_request.
///
/// With the member "adopt_edits", a film that this fleet has added by itself gets the entry's title and metadata,
/// unless it has edits of its own.
Task<Json> restore_catalogue_entry(Catalogue& catalogue, Json entry);

/// Returns the join of two exported entries of one film, in the fleet of `current`. It has metainfo if either has.
/// Throws Json::exception or an Error if one is invalid.
Json join_exported_films(const Json& current, const Json& previous);

}  // namespace playhead
