#pragma once

#include "library/library_context.hpp"
#include "store/source_store.hpp"

namespace playhead {

/// See Library::count_films_awaiting_copies(). It asks the owner of each film in `store`.
Task<std::int64_t> count_films_awaiting_copies(const LibraryContext& context, SourceStore& store);

}  // namespace playhead
