#pragma once

#include "edge/api_request.hpp"
#include "edge/edge_context.hpp"

namespace playhead {

/// Waits while the film is being indexed. Throws ErrorCode::hold_timeout, ErrorCode::not_found, or the error with which
/// indexing failed.
Task<std::shared_ptr<const FilmRecord>> wait_for_ready_film(EdgeContext& context, FilmId id, std::stop_token stop);

/// Throws ErrorCode::bad_request unless `name` is one of the film's video renditions.
RenditionId parse_video_rendition(const FilmInfo& info, const std::string& name);

// The handlers of /v1/films and /v1/catalogue.
Task<HttpResponse> add_film(EdgeContext& context, const ApiRequest& request);
Task<HttpResponse> list_films(EdgeContext& context, const ApiRequest& request);
Task<HttpResponse> get_film(EdgeContext& context, const ApiRequest& request);
Task<HttpResponse> remove_film(EdgeContext& context, const ApiRequest& request);
Task<HttpResponse> get_film_activity(EdgeContext& context, const ApiRequest& request);
Task<HttpResponse> prepare_film(EdgeContext& context, const ApiRequest& request);
Task<HttpResponse> set_film_profile(EdgeContext& context, const ApiRequest& request);
Task<HttpResponse> export_catalogue(EdgeContext& context, const ApiRequest& request);
Task<HttpResponse> restore_catalogue(EdgeContext& context, const ApiRequest& request);

}  // namespace playhead
