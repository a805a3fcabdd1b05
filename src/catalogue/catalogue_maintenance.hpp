#pragma once

#include "catalogue/catalogue.hpp"

namespace playhead {

/// Returns {"entries": [...], "next": the `after` of the next page, or null}, with a few megabytes of the films and
/// removals that follow `after`. Each entry is self-contained. It works while etcd is down or empty.
///
/// A film whose torrent cannot be loaded is an error, unless `skips_failures`; its message is then in "failures".
/// If etcd has its magnet link, it is also among the entries, with that link.
Task<Json> export_catalogue_page(Catalogue& catalogue, FilmId after, bool skips_failures = false);

/// Restores one exported entry. Returns {"restored": whether the durable catalogue lacked it, "is_removed": whether the
/// entry is a film that has been removed since, and so stays removed, "is_removal_skipped": whether it is a removal
/// that would delete a stored source, "film_id"}. Throws ErrorCode::bad_request.
Task<Json> restore_catalogue_entry(Catalogue& catalogue, Json entry);

/// Removes the prepared renditions that `record.info` lacks, as it may after a move to another profile.
void drop_unknown_renditions(FilmRecord& record);

/// Throws the retryable ErrorCode::not_owner if the film has been moved, indexed or added again between the records.
void require_same_index(const FilmRecord& actual, const FilmRecord& expected);

/// Gives `film` the profile, state, info and source of `target`, unless it has that profile. The segments of the
/// previous profile stay until they are evicted. The film's prepared renditions, and `saved_renditions`, are prepared
/// again. Throws ErrorCode::not_found, and like require_same_index() if `film` is outdated.
Task<> move_film_to_profile(Catalogue& catalogue, FilmRecord film, FilmRecord target,
                            std::vector<RenditionId> saved_renditions = {});

}  // namespace playhead
