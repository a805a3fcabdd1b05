#pragma once

#include <unordered_map>

#include "catalogue/catalogue.hpp"
#include "cluster/membership.hpp"
#include "coordination/owner_client.hpp"
#include "edge/api_request.hpp"
#include "edge/edge_options.hpp"
#include "library/library.hpp"
#include "net/rpc/rpc.hpp"
#include "replication/segment_service.hpp"

namespace playhead {

class FilmTransfer;
class PosterStore;

struct FilmApiContext {
  EventLoop& loop;
  Rpc& rpc;
  Membership& membership;
  Catalogue& catalogue;
  SegmentService& segments;
  Library& library;
  OwnerClient& owners;
  const EdgeOptions& options;
  /// The encoder profile of this host.
  ProfileId local_profile;
  PosterStore* posters = nullptr;
  /// The results of fold_searched_text(). Folding 10,000 titles would block the loop for 25 ms at each search.
  std::unordered_map<std::string, std::string> folded_titles;
};

/// Waits while the film is being indexed. Throws ErrorCode::hold_timeout, ErrorCode::not_found, or the error with which
/// indexing failed.
Task<std::shared_ptr<const FilmRecord>> wait_for_ready_film(EventLoop& loop, Catalogue& catalogue, FilmId id,
                                                            Duration hold_timeout, std::stop_token stop);

/// Returns the film in the request's path. Throws ErrorCode::forbidden or ErrorCode::not_found.
Task<std::shared_ptr<const FilmRecord>> fetch_requested_film(FilmApiContext& context, const ApiRequest& request);

/// Returns the reply to a command that has changed `film`. It names the other films of its torrent.
HttpResponse acknowledge_change(const Catalogue& catalogue, const FilmId& film);

/// Throws ErrorCode::bad_request unless `name` is one of the film's video renditions.
RenditionId parse_video_rendition(const FilmInfo& info, const std::string& name);

// The handlers of /v1/catalogue, and those of /v1/films that operate on a film.
Task<HttpResponse> remove_film(FilmApiContext& context, const ApiRequest& request);
Task<HttpResponse> get_film_activity(FilmApiContext& context, const ApiRequest& request);
/// PUT keeps the film, and DELETE releases it.
Task<HttpResponse> keep_or_release_film(FilmApiContext& context, const ApiRequest& request);
Task<HttpResponse> set_film_profile(FilmApiContext& context, const ApiRequest& request);
Task<HttpResponse> export_catalogue(FilmApiContext& context, const ApiRequest& request);
Task<HttpResponse> restore_catalogue(FilmApiContext& context, const ApiRequest& request);

}  // namespace playhead
