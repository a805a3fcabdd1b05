#pragma once

#include "edge/admin/film_api.hpp"

// The handlers that list removed films and bring them back.
namespace playhead {

Task<HttpResponse> list_removed_films(FilmApiContext& context, const ApiRequest& request);
Task<HttpResponse> undelete_film(FilmApiContext& context, const ApiRequest& request);

}  // namespace playhead
