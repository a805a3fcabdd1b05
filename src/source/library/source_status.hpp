#pragma once

#include "source/library/library_context.hpp"
#include "source/library/library_film.hpp"

namespace playhead {

/// Returns whether the operator or the configuration wants the library to have the film.
bool should_keep(const LibraryContext& context, const FilmRecord& record);

/// Derives the status of a film that this host owns from what the reachable hosts hold.
SourceStatus derive_status(const LibraryContext& context, const LibraryFilm& film, const FilmRecord& record,
                           std::size_t host_count);

/// Adds `status` to the gauges of this host's films, or takes it out with a `count` of -1.
void add_to_gauges(const SourceStatus& status, int count);

/// Returns a summary without films.
LibrarySummary make_empty_summary();

}  // namespace playhead
