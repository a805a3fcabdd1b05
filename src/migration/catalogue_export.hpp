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
/// any of it, "is_removed": whether the entry is a film that has been removed since, and so stays removed}. Throws
/// ErrorCode::bad_request.
Task<Json> restore_catalogue_entry(Catalogue& catalogue, Json entry);

/// Returns whether the film is removed, and has only ever been an upload that did not finish. `playhead add` removes
/// those, so that is no operator's decision against the film.
bool is_abandoned_upload(const FilmEntry& entry);

}  // namespace playhead
