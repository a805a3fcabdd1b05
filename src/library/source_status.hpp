#pragma once

#include "library/library_context.hpp"
#include "library/library_film.hpp"

namespace playhead {

inline constexpr auto magnet_fallback_reason =
    "only the magnet link of its torrent is left; its swarm is asked for the metadata";

/// Returns whether the operator or the configuration wants the library to have the film.
bool should_keep(const LibraryContext& context, const FilmSummary& record);

/// Derives the status of a film that this host owns from what the reachable hosts hold.
SourceStatus derive_status(const LibraryContext& context, const LibraryFilm& film, const FilmSummary& record,
                           std::size_t host_count);

/// Sets the film's status, updates the gauges and logs a change that matters.
void set_status(LibraryFilm& film, std::optional<SourceStatus> status);
/// Makes the gauge of each state appear in the metrics.
void publish_empty_gauges();

/// Summarizes those of `films` that have a status.
LibrarySummary summarize_films(const LibraryFilms& films);
/// Asks the owners of `films` for their statuses. It leaves out those whose owner does not answer.
Task<std::map<FilmId, SourceStatus>> fetch_owners_statuses(const LibraryContext& context, std::vector<FilmId> films);

}  // namespace playhead
