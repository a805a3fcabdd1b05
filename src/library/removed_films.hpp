#pragma once

#include "library/library.hpp"
#include "library/library_context.hpp"

// What an operator sees of the trash. See Library for these functions.
namespace playhead {

std::vector<RemovedFilm> list_removed_films(const Catalogue& catalogue, Duration trash_retention);
Task<std::vector<RemovedFilm>> count_removed_copies(const LibraryContext& context, std::vector<RemovedFilm> films);
Task<> undelete_film(const LibraryContext& context, FilmId film, Duration trash_retention);

}  // namespace playhead
