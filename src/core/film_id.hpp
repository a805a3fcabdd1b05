#pragma once

#include <algorithm>

#include "core/ids.hpp"

namespace playhead {

/// Returns the info hash in `film`, and the rest, which is empty or "-<file index>".
inline std::pair<std::string, std::string> split_film_id(const FilmId& film) {
  const std::size_t hash_size = std::min(film.value.find('-'), film.value.size());
  return {film.value.substr(0, hash_size), film.value.substr(hash_size)};
}

}  // namespace playhead
