#pragma once

#include "edge/admin/film_api.hpp"

namespace playhead {

// The handlers of /v1/films/{film_id}/prepare. They change only the film's record; its owner's PreparationRunner does
// the work.
Task<HttpResponse> start_preparation(FilmApiContext& context, const ApiRequest& request);
Task<HttpResponse> get_preparation(FilmApiContext& context, const ApiRequest& request);
Task<HttpResponse> cancel_preparation(FilmApiContext& context, const ApiRequest& request);

}  // namespace playhead
