#pragma once

#include "cluster/catalogue.hpp"
#include "cluster/membership.hpp"
#include "coordination/owner_client.hpp"
#include "edge/api_request.hpp"
#include "edge/edge_options.hpp"

namespace playhead {

struct FilmApiContext {
  EventLoop& loop;
  Membership& membership;
  Catalogue& catalogue;
  OwnerClient& owners;
  const EdgeOptions& options;
  /// The encoder profile of this host.
  ProfileId local_profile;
};

/// Waits while the film is being indexed. Throws ErrorCode::hold_timeout, ErrorCode::not_found, or the error with which
/// indexing failed.
Task<std::shared_ptr<const FilmRecord>> wait_for_ready_film(EventLoop& loop, Catalogue& catalogue, FilmId id,
                                                            Duration hold_timeout, std::stop_token stop);

/// Throws ErrorCode::bad_request unless `name` is one of the film's video renditions.
RenditionId parse_video_rendition(const FilmInfo& info, const std::string& name);

// The handlers of /v1/films and /v1/catalogue.
Task<HttpResponse> add_film(FilmApiContext& context, const ApiRequest& request);
Task<HttpResponse> list_films(FilmApiContext& context, const ApiRequest& request);
Task<HttpResponse> get_film(FilmApiContext& context, const ApiRequest& request);
Task<HttpResponse> remove_film(FilmApiContext& context, const ApiRequest& request);
Task<HttpResponse> get_film_activity(FilmApiContext& context, const ApiRequest& request);
Task<HttpResponse> prepare_film(FilmApiContext& context, const ApiRequest& request);
Task<HttpResponse> set_film_profile(FilmApiContext& context, const ApiRequest& request);
Task<HttpResponse> export_catalogue(FilmApiContext& context, const ApiRequest& request);
Task<HttpResponse> restore_catalogue(FilmApiContext& context, const ApiRequest& request);

}  // namespace playhead
