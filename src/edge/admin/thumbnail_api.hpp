#pragma once

#include "edge/admin/film_api.hpp"

namespace playhead {

/// Returns the member "thumbnails" of a film's description, or null if the film has none.
Json describe_thumbnails(const FilmRecord& film);

Task<HttpResponse> get_thumbnail_sheet(FilmApiContext& context, const ApiRequest& request);

}  // namespace playhead
