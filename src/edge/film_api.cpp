#include "edge/film_api.hpp"

#include <ranges>

#include "cluster/catalogue/catalogue_maintenance.hpp"
#include "core/future.hpp"
#include "core/log.hpp"

namespace playhead {
namespace {

Task<std::shared_ptr<const FilmRecord>> fetch_existing_film(Catalogue& catalogue, FilmId id) {
  std::shared_ptr<const FilmRecord> film = co_await catalogue.fetch_film(id);
  if (!film) {
    throw make_missing_film_error(id);
  }
  co_return film;
}

bool erase_preparation(FilmRecord& film) { return std::exchange(film.preparation, std::nullopt).has_value(); }

/// Returns whether the film's preparation lacked one of `renditions`.
bool extend_preparation(const std::vector<RenditionId>& renditions, FilmRecord& film) {
  if (!film.preparation) {
    film.preparation = {renditions};
    return true;
  }
  std::vector<RenditionId>& current = film.preparation->renditions;
  std::set<RenditionId> merged;
  if (!current.empty() && !renditions.empty()) {
    merged.insert(current.begin(), current.end());
    merged.insert(renditions.begin(), renditions.end());
  }
  return std::exchange(current, {merged.begin(), merged.end()}).size() != merged.size();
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

Task<std::shared_ptr<const FilmRecord>> fetch_requested_film(FilmApiContext& context, const ApiRequest& request) {
  const FilmId id(request.path_parameters.at("film_id"));
  request.require_film_access(id);
  return fetch_existing_film(context.catalogue, id);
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
  if (film->preparation && !film->preparation->failure.is_null()) {
    co_await context.catalogue.modify_film(film->id, &erase_preparation, std::nullopt);
    throw Error::from_json(film->preparation->failure);
  }
  const Json progress = co_await context.owners.prepare_film(film->id, renditions);
  FilmRecord known = *film;
  if (progress.at("saved_count") != progress.at("total_count") && extend_preparation(renditions, known)) {
    co_await context.catalogue.modify_film(film->id, std::bind_front(&extend_preparation, renditions), std::nullopt);
  }
  co_return make_json_response(progress);
}

Task<HttpResponse> cancel_preparation(FilmApiContext& context, const ApiRequest& request) {
  const auto film = co_await fetch_requested_film(context, request);
  co_await context.catalogue.modify_film(film->id, &erase_preparation, std::nullopt);
  co_return make_json_response({{"film_id", film->id}});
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
