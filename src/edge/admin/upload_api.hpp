#pragma once

#include "edge/admin/film_api.hpp"
#include "edge/admin/import_pacer.hpp"
#include "edge/router.hpp"

namespace playhead {

/// Returns the routes that move a film's files into and out of the library: /v1/uploads, and `upload`, `files` and
/// `torrent` below /v1/films/{film_id}. `transfer` may be null, for a host without a library.
std::vector<Route> list_upload_routes(FilmApiContext& context, FilmTransfer* transfer, ImportPacer& pacer);

}  // namespace playhead
