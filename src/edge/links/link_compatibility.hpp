#pragma once

#include "edge/viewing/viewing_id.hpp"
#include "indexing/film_indexes.hpp"

namespace playhead {

/// Returns whether the current index of `film` can serve the playlists of the viewing with `claims`: the track profile
/// is the same, or the viewing is a link and a scan's corrections have changed neither its timeline nor its renditions.
/// Returns false if the previous index has been evicted, and rethrows any other error from loading an index.
Task<bool> is_index_compatible(FilmIndexes& indexes, std::shared_ptr<const FilmRecord> film, ViewingClaims claims,
                               std::stop_token stop);

}  // namespace playhead
