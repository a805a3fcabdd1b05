#pragma once

#include "edge/admin/film_api.hpp"
#include "edge/viewing/viewing_api.hpp"

namespace playhead {

/// Serves the fonts of the viewing's film. The request is held while the film's owner collects them.
Task<HttpResponse> get_viewing_fonts(FilmApiContext& context, const ViewingApi& viewing_api, const ApiRequest& request);

}  // namespace playhead
