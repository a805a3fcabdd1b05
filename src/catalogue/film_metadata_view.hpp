#pragma once

#include "catalogue/catalogue.hpp"

namespace playhead {

/// Returns the film's stored metadata, or else what its title states.
inline FilmMetadata get_film_metadata(const FilmSummary& film) {
  return film.metadata ? *film.metadata : parse_title_metadata(film.title);
}

}  // namespace playhead
