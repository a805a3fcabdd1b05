#include "edge/devices/stremio_addon.hpp"

#include <ranges>

#include <fmt/chrono.h>

#include "catalogue/film_metadata_view.hpp"
#include "media/link_variants.hpp"
#include "media/release/release_format.hpp"

namespace playhead {
namespace {

using Film = TitleIndex::Film;
using Series = TitleIndex::Series;
using Title = TitleIndex::Title;

constexpr std::string_view id_prefix = "playhead:";
/// Stremio takes a shorter page for the last.
constexpr std::int64_t stremio_page_size = 100;

/// The protocol requires that every origin may read an add-on.
HttpResponse make_addon_response(const Json& body) {
  HttpResponse response = make_json_response(body);
  response.headers["Access-Control-Allow-Origin"] = "*";
  return response;
}

std::string_view remove_json_extension(std::string_view segment) { return segment.substr(0, segment.rfind(".json")); }

std::string make_id(const Title& title) {
  return fmt::format("{}{}", id_prefix,
                     title.is_series ? static_cast<const Series&>(title).id : static_cast<const Film&>(title).id.value);
}

/// Returns null unless `id` is a result of make_id().
const Title* find_title(const TitleIndex& index, std::string_view id) {
  const std::string own_id(id.starts_with(id_prefix) ? id.substr(id_prefix.size()) : "");
  const Title* film = index.find_film(FilmId(own_id));
  return film != nullptr ? film : index.find_series(own_id);
}

const Film& get_first_film(const Title& title) {
  return title.is_series ? *std::ranges::max(static_cast<const Series&>(title).episodes, {}, &Film::is_ready)
                         : static_cast<const Film&>(title);
}

std::string make_poster_url(const DeviceRequest& request, const Film& film) {
  return fmt::format("{}/posters/{}", request.url, film.id);
}

Json describe_preview(const DeviceRequest& request, const Title& title) {
  const Film& film = get_first_film(title);
  Json meta = {{"id", make_id(title)},
               {"type", title.is_series ? "series" : "movie"},
               {"name", title.title},
               {"poster", make_poster_url(request, film)}};
  if (film.year != 0) {
    meta["releaseInfo"] = std::to_string(film.year);
  }
  return meta;
}

/// The last segment of a catalog's path may be a query string, whose values must not be decoded twice.
ApiRequest parse_extra(const ApiRequest& request) {
  const std::string_view path = get_target_path(request.http.target);
  const std::string_view extra =
      request.path_parameters.contains("extra") ? remove_json_extension(path.substr(path.rfind('/') + 1)) : "";
  return {.target = parse_target(fmt::format("/?{}", extra))};
}

std::string format_position(double position_s) {
  const auto seconds = static_cast<int>(position_s);
  return fmt::format("{}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60);
}

void append_streams(Json& streams, const DeviceRequest& request, const FilmRecord& film, double position_s) {
  const auto append_stream = [&](const std::string& kind, const std::string& description, const std::string& url) {
    // Stremio continues a series with the stream that has the same group.
    const Json hints = {{"notWebReady", true}, {"bingeGroup", "playhead-" + kind}};
    streams.push_back({{"name", "Playhead"}, {"description", description}, {"url", url}, {"behaviorHints", hints}});
  };
  const std::string label = describe_release(film.info).get_label();
  const std::string& chosen = request.device.rendition;
  const std::string playlist = chosen == original_rendition.value ? auto_rendition.value : chosen;
  const std::string playlist_url = request.make_play_url(film.id, playlist);
  if (position_s > 0) {
    append_stream(playlist, "Resume at " + format_position(position_s),
                  fmt::format("{}?start_ms={}", playlist_url, std::lround(position_s * 1000)));
  }
  if (chosen == original_rendition.value) {
    append_stream(chosen, "Original file, " + label, request.make_play_url(film.id, chosen));
  }
  append_stream(playlist, playlist == auto_rendition.value ? "Automatic quality, up to " + label : playlist,
                playlist_url);
}

}  // namespace

Task<HttpResponse> StremioAddon::get_manifest(const DeviceRequest& /*request*/) {
  static const Json manifest = Json::parse(R"({
    "id": "org.playhead.library", "version": "1.0.0", "name": "Playhead",
    "description": "The films and series of your Playhead library",
    "types": ["movie", "series"],
    "resources": [
      "catalog",
      {"name": "meta", "types": ["movie", "series"], "idPrefixes": ["playhead:"]},
      {"name": "stream", "types": ["movie", "series"], "idPrefixes": ["playhead:", "tt"]}],
    "catalogs": [
      {"type": "movie", "id": "continue", "name": "Continue watching", "extra": [{"name": "skip"}]},
      {"type": "movie", "id": "recent", "name": "Recently added", "extra": [{"name": "skip"}]},
      {"type": "series", "id": "recent", "name": "Recently added", "extra": [{"name": "skip"}]},
      {"type": "movie", "id": "all", "name": "Playhead", "extra": [{"name": "search"}, {"name": "skip"}]},
      {"type": "series", "id": "all", "name": "Playhead", "extra": [{"name": "search"}, {"name": "skip"}]}]})");
  co_return make_addon_response(manifest);
}

Task<HttpResponse> StremioAddon::list_catalog(const DeviceRequest& request) {
  const std::string& type = request.api.path_parameters.at("type");
  const std::string_view id = remove_json_extension(request.api.path_parameters.at("id"));
  if ((type != "movie" && type != "series") || (id != "all" && id != "recent" && id != "continue")) {
    throw Error(ErrorCode::not_found, fmt::format("the add-on has no catalog '{:.100}' of type '{:.100}'", id, type));
  }
  const ApiRequest extra = parse_extra(request.api);
  const std::int64_t skipped_count = extra.find_query_integer("skip").value_or(0);
  const TitleIndex::Selection selection{SearchQuery(extra.get_query("search")),
                                        id == "recent" ? TitleIndex::Order::added : TitleIndex::Order::title,
                                        type == "series", true};
  const auto index = co_await browser_.load_index();
  MemberProgress progress;
  if (id == "continue") {
    progress = co_await browser_.read_progress(request.api.claims);
  }
  co_return co_await browser_.run_listing(request.api.disconnected, [&] {
    const std::vector<const Film*> unfinished = index->list_unfinished_films(progress);
    const std::vector<const Title*> titles = id == "continue"
                                                 ? std::vector<const Title*>(unfinished.begin(), unfinished.end())
                                                 : index->select_titles(selection);
    Json metas = Json::array();
    for (const Title* title : titles | std::views::drop(skipped_count) | std::views::take(stremio_page_size)) {
      metas.push_back(describe_preview(request, *title));
    }
    return make_addon_response({{"metas", std::move(metas)}});
  });
}

Task<HttpResponse> StremioAddon::get_meta(const DeviceRequest& request) {
  const auto index = co_await browser_.load_index();
  const std::string_view id = remove_json_extension(request.api.path_parameters.at("id"));
  const Title* title = find_title(*index, id);
  const auto record = title != nullptr ? catalogue_.find_film(get_first_film(*title).id) : nullptr;
  if (!record) {
    throw Error(ErrorCode::not_found, fmt::format("the catalogue has no film or series '{:.100}'", id));
  }
  co_return co_await browser_.run_listing(request.api.disconnected, [&] {
    Json meta = describe_preview(request, *title);
    meta["background"] = meta.at("poster");
    if (!title->is_series) {
      meta["description"] = get_film_metadata(*record).synopsis;
      meta["runtime"] = fmt::format("{:.0f} min", std::ceil(record->info.timeline.get_duration_s() / 60));
      return make_addon_response({{"meta", meta}});
    }
    meta["videos"] = Json::array();
    for (const Film* film : static_cast<const Series*>(title)->episodes | std::views::filter(&Film::is_ready)) {
      meta["videos"].push_back({{"id", make_id(*film)},
                                {"title", film->title},
                                {"season", film->season},
                                {"episode", film->episode},
                                {"thumbnail", make_poster_url(request, *film)},
                                {"released", fmt::format("{:%FT%T}.000Z", fmt::gmtime(film->added_at / 1000))}});
    }
    return make_addon_response({{"meta", meta}});
  });
}

Task<HttpResponse> StremioAddon::list_streams(const DeviceRequest& request) {
  const auto index = co_await browser_.load_index();
  const std::string_view id = remove_json_extension(request.api.path_parameters.at("id"));
  const std::vector<FilmId> films = co_await browser_.run_listing(request.api.disconnected, [&] {
    const Title* own = find_title(*index, id);
    // The discs of a film are the episodes of a series here, and one film in Stremio's own catalogue.
    const auto has_imdb_id = [id, is_film = request.api.path_parameters.at("type") == "movie"](const Film& film) {
      return !film.imdb_id.empty() && id.starts_with(film.imdb_id) &&
             id.substr(film.imdb_id.size()) ==
                 (film.series != nullptr && !is_film ? fmt::format(":{}:{}", film.season, film.episode) : "");
    };
    std::vector<FilmId> found;
    for (const Film& film : index->get_films()) {
      if (film.is_ready && (&film == own || has_imdb_id(film))) {
        found.push_back(film.id);
      }
    }
    return found;
  });
  std::optional<MemberProgress> progress;
  if (!films.empty()) {
    progress = co_await browser_.try_read_progress(request.api.claims);
  }
  Json body = {{"streams", Json::array()}};
  for (const FilmId& film : films) {
    if (const auto record = catalogue_.find_film(film); record && record->state == FilmState::ready) {
      append_streams(body["streams"], request, *record, progress ? progress->get_position_s(film) : 0);
    }
  }
  co_return make_addon_response(body);
}

}  // namespace playhead
