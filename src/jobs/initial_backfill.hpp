#pragma once

#include "catalogue/catalogue.hpp"
#include "net/rpc/rpc.hpp"
#include "source/film_source_manager.hpp"

namespace playhead {

/// While the result lives, each film that this host has just indexed gets its poster and its first subtitle segments,
/// which also fetches the subtitle files beside it before a viewer needs them.
Subscription backfill_indexed_films(Rpc& rpc, Catalogue& catalogue, FilmSourceManager& source_manager);

}  // namespace playhead
