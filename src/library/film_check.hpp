#pragma once

#include "library/library_context.hpp"
#include "library/library_film.hpp"

namespace playhead {

/// Asks the hosts what they hold of `film`, if it `needs_survey`. If this host owns the film, it then reserves space
/// for the copies that it lacks, deletes those that are surplus, and sets its status. `host_count` is the size that the
/// fleet should have. Returns false if the check should be repeated soon.
Task<bool> survey_and_place(const LibraryContext& context, const MediaIndexLoader& load_media_index, LibraryFilm& film,
                            bool needs_survey, std::size_t host_count);

}  // namespace playhead
