#pragma once

#include "library/library_context.hpp"
#include "library/library_film.hpp"

namespace playhead {

/// What the library has had of a film. The film's record keeps it, because a survey shows only what is left.
struct LibraryProgress {
  /// See the members of FilmRecord.
  bool was_kept = false;
  bool was_stalled = false;
  std::set<int> kept_optional_files;
  bool has_abandoned_optional_files = false;

  /// Returns whether `record` has changed.
  bool add_to_record(FilmSummary& record) const;
};

LibraryProgress measure_progress(const LibraryContext& context, const LibraryFilm& film);

}  // namespace playhead
