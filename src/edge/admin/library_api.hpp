#pragma once

#include "edge/admin/film_api.hpp"

namespace playhead {

/// Returns the array of `films` as /v1/films lists them to `role`.
Task<Json> describe_films(FilmApiContext& context, Role role, std::vector<std::shared_ptr<const FilmRecord>> films);

// The handlers of /v1/films that build and browse the library.
Task<HttpResponse> add_film(FilmApiContext& context, const ApiRequest& request);
Task<HttpResponse> list_films(FilmApiContext& context, const ApiRequest& request);
Task<HttpResponse> get_film(FilmApiContext& context, const ApiRequest& request);
Task<HttpResponse> edit_film(FilmApiContext& context, const ApiRequest& request);
Task<HttpResponse> list_film_videos(FilmApiContext& context, const ApiRequest& request);
Task<HttpResponse> get_film_poster(FilmApiContext& context, const ApiRequest& request);

}  // namespace playhead
