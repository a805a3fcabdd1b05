#include "edge/admin/film_api.hpp"

#include <ranges>

#include "catalogue/catalogue_maintenance.hpp"
#include "core/future.hpp"
#include "core/info_hash.hpp"
#include "core/log.hpp"
#include "indexing/film_importer.hpp"
#include "indexing/profile_mover.hpp"
#include "migration/catalogue_export.hpp"

namespace playhead {
namespace {

Task<std::shared_ptr<const FilmRecord>> fetch_existing_film(Catalogue& catalogue, FilmId id) {
  std::shared_ptr<const FilmRecord> film = co_await catalogue.fetch_film(id);
  if (!film) {
    throw make_missing_film_error(id);
  }
  co_return film;
}

std::vector<FilmId> list_sibling_films(const Catalogue& catalogue, const FilmId& film) {
  const std::string info_hash = get_info_hash(film);
  std::vector<FilmId> siblings;
  for (auto next = catalogue.get_films().lower_bound(FilmId(info_hash));
       next != catalogue.get_films().end() && next->first.value.starts_with(info_hash); ++next) {
    if (next->first != film) {
      siblings.push_back(next->first);
    }
  }
  return siblings;
}

/// Throws ErrorCode::hold_timeout while the work continues, and ErrorCode::conflict if the film's source prevents it.
Task<FilmRecord> wait_for_move_target(FilmApiContext& context, MoveIndexRequest request, ProfileId profile,
                                      std::stop_token stop) {
  try {
    if (auto target = co_await poll_move_target(context.rpc, context.membership, request, profile,
                                                context.options.hold_timeout, std::move(stop))) {
      co_return *std::move(target);
    }
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::swarm_unavailable && error.get_origin() != FailureOrigin::source) {
      throw;
    }
    log_warning("film_not_moved", {{"film", request.film.id}, {"reason", error.what()}});
    throw Error(ErrorCode::conflict,
                fmt::format("film {} keeps its profile, because it could not play after a move: {}", request.film.id,
                            error.what()));
  }
  throw Error(ErrorCode::hold_timeout,
              fmt::format("film {} is being indexed under profile {}; repeat the request to move it", request.film.id,
                          profile));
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

HttpResponse acknowledge_change(const Catalogue& catalogue, const FilmId& film) {
  return make_json_response({{"film_id", film}, {"sibling_film_ids", list_sibling_films(catalogue, film)}});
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
  const FilmId id(request.path_parameters.at("film_id"));
  request.require_film_access(id);
  const std::shared_ptr<const FilmRecord> film = co_await context.catalogue.fetch_film(id);
  RemovalOptions options{.should_purge = request.get_query("purge") == "true",
                         .ends_episodes = request.get_query("cancel_episodes") == "true"};
  if (const std::optional<double> removed_at_s = request.find_query_number("purge_removed_at_s")) {
    options.should_purge = true;
    options.expected_removed_at = std::llround(*removed_at_s * 1000);
  }
  const bool is_found = film || (options.should_purge && context.catalogue.find_entry(id));
  if (film && !options.ends_episodes && !options.expected_removed_at) {
    FilmImporter importer(context.loop, context.catalogue, context.segments, context.local_profile);
    co_await importer.complete_episodes(*film);
  }
  if (is_found || options.ends_episodes) {
    co_await context.catalogue.remove_film(id, options);
  }
  if (!is_found) {
    throw make_missing_film_error(id);
  }
  log_info("film_removed", {{"film", id}, {"operator", request.claims.subject}, {"is_purged", options.should_purge}});
  co_return acknowledge_change(context.catalogue, id);
}

Task<HttpResponse> get_film_activity(FilmApiContext& context, const ApiRequest& request) {
  const auto film = co_await fetch_requested_film(context, request);
  co_return make_json_response(co_await context.owners.describe_film(film->id));
}

Task<HttpResponse> keep_or_release_film(FilmApiContext& context, const ApiRequest& request) {
  const bool should_keep = request.http.method == "PUT";
  const auto film = co_await fetch_requested_film(context, request);
  if (!should_keep && !film->upload_digest.empty()) {
    throw Error(ErrorCode::conflict,
                fmt::format("film {} was uploaded and has no swarm to play from, so it can only be removed", film->id));
  }
  const bool should_purge = !should_keep && request.get_query("purge") == "true";
  if (should_purge) {
    // During a rolling upgrade the catalogue accepts a release and refuses a purge, so it must refuse first.
    co_await context.catalogue.purge_released_pins(film->id);
  }
  co_await context.catalogue.modify_film(
      film->id, [should_keep](FilmRecord& record) { return record.set_keep(should_keep); }, std::nullopt);
  if (should_purge) {
    co_await context.catalogue.purge_released_pins(film->id);
  }
  log_info(should_keep ? "film_keep_requested" : "film_released",
           {{"film", film->id}, {"operator", request.claims.subject}});
  co_return acknowledge_change(context.catalogue, film->id);
}

Task<HttpResponse> set_film_profile(FilmApiContext& context, const ApiRequest& request) {
  const RequestBody body(request.http.body);
  const auto film = co_await fetch_requested_film(context, request);
  const ProfileId profile = body.contains("profile") ? ProfileId(body.get_string("profile")) : context.local_profile;
  if (!context.membership.get_summary().get_profile_counts().contains(profile)) {
    throw Error(ErrorCode::profile_mismatch, fmt::format("no host has the profile '{:.100}'", profile));
  }
  SavedRenditions saved;
  const bool is_forced = body.contains("force") && body.get_boolean("force");
  const bool needs_index = film->profile != profile && film->state == FilmState::ready;
  if (needs_index) {
    try {
      saved = co_await list_saved_renditions(context.segments, film);
    } catch (const Error& error) {
      if (!is_forced) {
        throw;
      }
      log_warning("saved_renditions_unknown", {{"film", film->id}, {"reason", error.what()}});
    }
  }
  if (!is_forced && !saved.mostly_saved.empty()) {
    const SourceState state = (co_await context.library.fetch_statuses({film->id}))[film->id].state;
    if (state != SourceState::kept && state != SourceState::degraded) {
      throw Error(ErrorCode::conflict,
                  fmt::format("film {} has {} saved, but the library lacks its source, so a move could lose it; "
                              "keep the film first, or force the move",
                              film->id, fmt::join(saved.mostly_saved, ", ")));
    }
  }
  FilmRecord target{{.profile = profile}};
  if (needs_index) {
    const MoveIndexRequest index_request{*film,
                                         is_forced ? SourceCheck::none : saved.choose_source_check(SourceCheck::none)};
    target = co_await wait_for_move_target(context, index_request, profile, request.disconnected);
  }
  co_await move_film_to_profile(context.catalogue, *film, target, saved.mostly_saved);
  co_return make_json_response({{"film_id", film->id}, {"profile", profile}});
}

Task<HttpResponse> export_catalogue(FilmApiContext& context, const ApiRequest& request) {
  const bool skips_failures = request.get_query("skip_failures") == "true";
  const FilmId after(request.get_query("after"));
  bool is_current = true;
  try {
    if (after.value.empty()) {
      co_await request.wait_until_current();
    }
  } catch (const Error&) {
    // The last host of a fleet cannot catch up without etcd, and may have the only copy of the catalogue.
    if (!skips_failures || context.catalogue.get_films().empty()) {
      throw;
    }
    is_current = false;
  }
  Json page = co_await export_catalogue_page(context.catalogue, after, skips_failures);
  if (!is_current) {
    page["failures"].push_back("this host has not caught up with etcd or another host, so it may lack later changes");
  }
  co_return make_json_response(page);
}

Task<HttpResponse> restore_catalogue(FilmApiContext& context, const ApiRequest& request) {
  const RequestBody body = co_await run_blocking(context.loop, [&] { return RequestBody(request.http.body); });
  co_return make_json_response(co_await restore_catalogue_entry(context.catalogue, body.get_json()));
}

}  // namespace playhead
