#include "edge/film_api.hpp"

#include <ranges>

#include "cluster/catalogue/catalogue_maintenance.hpp"
#include "core/future.hpp"
#include "core/log.hpp"

namespace playhead {
namespace {

constexpr std::int64_t default_page_size = 100;
constexpr std::int64_t max_page_size = 1000;

Task<std::shared_ptr<const FilmRecord>> fetch_existing_film(Catalogue& catalogue, FilmId id) {
  std::shared_ptr<const FilmRecord> film = co_await catalogue.fetch_film(id);
  if (!film) {
    throw make_missing_film_error(id);
  }
  co_return film;
}

Task<std::shared_ptr<const FilmRecord>> fetch_requested_film(FilmApiContext& context, const ApiRequest& request) {
  const FilmId id(request.path_parameters.at("film_id"));
  request.require_film_access(id);
  return fetch_existing_film(context.catalogue, id);
}

Json describe_film_record(const FilmRecord& film) {
  Json description = {{"film_id", film.id}, {"state", film.state}, {"title", film.title}, {"profile", film.profile}};
  if (film.state == FilmState::failed) {
    description["failure"] = film.failure;
  }
  if (film.state == FilmState::ready) {
    description.update({{"duration_s", film.info.timeline.get_duration_s()},
                        {"segment_duration_s", film.info.timeline.get_nominal_duration_s()},
                        {"segment_count", film.info.timeline.get_segment_count()},
                        {"renditions", Json::array()},
                        {"tracks", Json::array()},
                        {"chapters", film.info.chapters}});
    for (const Rendition& rendition : film.info.renditions) {
      description[rendition.kind == RenditionKind::video ? "renditions" : "tracks"].push_back(rendition);
    }
  }
  return description;
}

TorrentDescription parse_torrent_description(const EdgeOptions& options, const ApiRequest& request) {
  const std::string& content = request.http.body;
  if (std::ssize(content) > options.max_torrent_bytes) {
    throw Error(ErrorCode::payload_too_large, fmt::format("the torrent has {} bytes; edge.max_torrent_bytes is {}",
                                                          content.size(), options.max_torrent_bytes));
  }
  TorrentDescription torrent{.file_index = request.find_query_integer("file_index", std::numeric_limits<int>::max())};
  const std::string_view content_type = get_header(request.http.headers, "content-type");
  // A bencoded dictionary starts with 'd', which no JSON text does.
  if (content_type.starts_with("application/x-bittorrent") || content.starts_with('d')) {
    torrent.metainfo = Bytes(content);
  } else {
    torrent.magnet = RequestBody(content).get_string("magnet");
  }
  return torrent;
}

}  // namespace

Task<std::shared_ptr<const FilmRecord>> wait_for_ready_film(EventLoop& loop, Catalogue& catalogue, FilmId id,
                                                            Duration hold_timeout, std::stop_token stop) {
  const TimePoint deadline = loop.now() + hold_timeout;
  while (true) {
    const Future<> changed(loop);
    const Subscription subscription = catalogue.subscribe([&](const FilmId& changed_id) {
      if (changed_id == id) {
        changed.set_value();
      }
    });
    std::shared_ptr<const FilmRecord> film = co_await fetch_existing_film(catalogue, id);
    if (film->state == FilmState::ready) {
      co_return film;
    }
    if (film->state == FilmState::failed) {
      throw Error::from_json(film->failure);
    }
    try {
      co_await changed.get(deadline, stop);
    } catch (const Error&) {
      throw Error(ErrorCode::hold_timeout, fmt::format("film {} is still being indexed", id));
    }
  }
}

RenditionId parse_video_rendition(const FilmInfo& info, const std::string& name) {
  std::vector<RenditionId> choices;
  for (const Rendition& rendition : info.renditions) {
    if (rendition.kind == RenditionKind::video) {
      choices.push_back(rendition.id);
    }
  }
  if (std::ranges::count(choices, RenditionId(name)) == 0) {
    throw Error(ErrorCode::bad_request,
                fmt::format("unknown rendition '{:.100}'; the film has {}", name, fmt::join(choices, ", ")));
  }
  return RenditionId(name);
}

Task<HttpResponse> add_film(FilmApiContext& context, const ApiRequest& request) {
  const TorrentDescription torrent = parse_torrent_description(context.options, request);
  const TorrentIdentity identity = co_await run_blocking(context.loop, [&] { return identify_torrent(torrent); });
  const FilmRecord record{.id = identity.film, .title = identity.title, .profile = context.local_profile};
  co_await context.catalogue.add_film(record, torrent);
  log_info("film_added", {{"film", identity.film}});
  co_return make_json_response({{"film_id", identity.film}});
}

Task<HttpResponse> list_films(FilmApiContext& context, const ApiRequest& request) {
  PageSelector page(request, default_page_size, max_page_size);
  Json films = Json::array();
  for (const auto& film : context.catalogue.get_films_by_title()) {
    if ((!request.claims.film || request.claims.film == film->id) && page.select_item(film->title)) {
      films.push_back(describe_film_record(*film));
    }
  }
  co_return make_json_response({{"films", std::move(films)}, {"total_count", page.get_match_count()}});
}

Task<HttpResponse> get_film(FilmApiContext& context, const ApiRequest& request) {
  co_return make_json_response(describe_film_record(*co_await fetch_requested_film(context, request)));
}

Task<HttpResponse> remove_film(FilmApiContext& context, const ApiRequest& request) {
  const auto film = co_await fetch_requested_film(context, request);
  co_await context.catalogue.remove_film(film->id);
  log_info("film_removed", {{"film", film->id}});
  co_return make_json_response({{"film_id", film->id}});
}

Task<HttpResponse> get_film_activity(FilmApiContext& context, const ApiRequest& request) {
  const auto film = co_await fetch_requested_film(context, request);
  co_return make_json_response(co_await context.owners.describe_film(film->id));
}

Task<HttpResponse> prepare_film(FilmApiContext& context, const ApiRequest& request) {
  const RequestBody body(request.http.body);
  const auto film =
      co_await wait_for_ready_film(context.loop, context.catalogue, FilmId(request.path_parameters.at("film_id")),
                                   context.options.hold_timeout, request.disconnected);
  std::vector<RenditionId> renditions;
  if (body.contains("renditions")) {
    for (const std::string& name : body.get_strings("renditions")) {
      renditions.push_back(parse_video_rendition(film->info, name));
    }
  }
  co_return make_json_response(co_await context.owners.prepare_film(film->id, renditions));
}

Task<HttpResponse> set_film_profile(FilmApiContext& context, const ApiRequest& request) {
  const RequestBody body(request.http.body);
  const auto film = co_await fetch_requested_film(context, request);
  const ProfileId profile = body.contains("profile") ? ProfileId(body.get_string("profile")) : context.local_profile;
  if (std::ranges::count(context.membership.get_hosts() | std::views::values, profile, &HostInfo::profile) == 0) {
    throw Error(ErrorCode::profile_mismatch, fmt::format("no host has the profile '{:.100}'", profile));
  }
  co_await move_film_to_profile(context.catalogue, film->id, profile);
  co_return make_json_response({{"film_id", film->id}, {"profile", profile}});
}

Task<HttpResponse> export_catalogue(FilmApiContext& context, const ApiRequest& request) {
  co_return make_json_response(co_await export_catalogue_page(context.catalogue, FilmId(request.get_query("after"))));
}

Task<HttpResponse> restore_catalogue(FilmApiContext& context, const ApiRequest& request) {
  const RequestBody body = co_await run_blocking(context.loop, [&] { return RequestBody(request.http.body); });
  co_return make_json_response(co_await restore_catalogue_entry(context.catalogue, body.get_json()));
}

}  // namespace playhead
