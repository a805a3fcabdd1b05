#pragma once

#include "catalogue/catalogue.hpp"

namespace playhead {

/// Removes the prepared renditions that `record.info` lacks, as it may after a move to another profile.
void drop_unknown_renditions(FilmRecord& record);

/// Throws the retryable ErrorCode::not_owner if the film has been moved, indexed or added again between the records.
void require_same_index(const FilmRecord& actual, const FilmRecord& expected);

/// Gives `film` the profile, state, info and source of `target`, unless it has that profile, and the index corrections
/// of a scanned `target`. The segments of the previous index stay until they are evicted. The film's prepared
/// renditions, and `saved_renditions`, are prepared again. Throws ErrorCode::not_found, and like require_same_index()
/// if `film` is outdated.
///
/// If `tolerates_outage`, a move that etcd cannot store is made in this host's replica. Its peers copy it, and any of
/// them writes it to etcd later.
Task<> move_film_to_profile(Catalogue& catalogue, FilmRecord film, FilmRecord target,
                            std::vector<RenditionId> saved_renditions = {}, bool tolerates_outage = false);

}  // namespace playhead
