#include "edge/browse/browse_api.hpp"

#include "edge/admin/library_api.hpp"
#include "edge/devices/device_registry.hpp"

namespace playhead {
namespace {

using Film = TitleIndex::Film;
using Series = TitleIndex::Series;

constexpr std::int64_t default_page_size = 100;
constexpr std::int64_t max_page_size = 1000;
constexpr std::int64_t max_writes_per_second = 50;
/// The catalogue parses a record on the event loop, so other work gets a turn after this many.
constexpr std::size_t records_per_turn = 4;
const MemberProgress no_progress;

/// Returns whether the query parameter `name` is `second` rather than `first`, or nullopt if it is absent.
std::optional<bool> parse_choice(const ApiRequest& request, const std::string& name, std::string_view first,
                                 std::string_view second) {
  const std::string value = request.get_query(name);
  if (!value.empty() && value != first && value != second) {
    throw Error(ErrorCode::bad_request, fmt::format("the query parameter {} must be {} or {}", name, first, second));
  }
  return value.empty() ? std::nullopt : std::optional(value == second);
}

Json describe_series(const Series& series, const MemberProgress& progress) {
  const auto is_watched = [&progress](const Film* film) { return progress.is_watched(film->id); };
  const Film* first = std::ranges::max(series.episodes, {}, &Film::is_ready);
  return {{"kind", "series"},
          {"series_id", series.id},
          {"title", series.title},
          {"poster_film_id", first->id},
          {"added_at_s", series.added_at / 1000},
          {"episode_count", series.episodes.size()},
          {"watched_count", std::ranges::count_if(series.episodes, is_watched)}};
}

Json describe_progress(const Film& film, const FilmRecord& record, const MemberProgress& progress) {
  Json description = {{"kind", "film"},
                      {"added_at_s", film.added_at / 1000},
                      {"position_s", progress.get_position_s(film.id)},
                      {"is_watched", progress.is_watched(film.id)},
                      {"audio_track", progress.choose_track(record, RenditionKind::audio)},
                      {"subtitle_track", progress.choose_track(record, RenditionKind::subtitles)}};
  if (film.series != nullptr) {
    description.update({{"series_id", film.series->id},
                        {"series_title", film.series->title},
                        {"season", film.season},
                        {"episode", film.episode}});
  }
  return description;
}

FieldValues parse_progress(const RequestBody& body, const FilmRecord& film) {
  FieldValues values;
  if (body.contains("is_watched")) {
    values = make_watched_fields(film.id, body.get_boolean("is_watched"));
  }
  if (body.contains("position_s")) {
    const double max_position_s = film.info.timeline.get_duration_s() + heartbeat_tolerance_s;
    values.merge(make_position_fields(film, body.get_number("position_s", 0, max_position_s)));
  }
  for (const auto& [name, kind] :
       {std::pair("audio_track", RenditionKind::audio), std::pair("subtitle_track", RenditionKind::subtitles)}) {
    if (body.contains(name)) {
      values.merge(make_track_fields(film.id, film.info, kind, body.get_string(name)));
    }
  }
  if (values.empty()) {
    throw Error(ErrorCode::bad_request, "the body must have position_s, is_watched, audio_track or subtitle_track");
  }
  return values;
}

}  // namespace

Task<HttpResponse> BrowseApi::list_titles(const ApiRequest& request) {
  co_await request.wait_until_current();
  const bool is_by_time = parse_choice(request, "order", "title", "added").value_or(false);
  const TitleIndex::Selection selection{SearchQuery(request.get_query("query")),
                                        is_by_time ? TitleIndex::Order::added : TitleIndex::Order::title,
                                        parse_choice(request, "kind", "film", "series")};
  const auto index = co_await browser_.load_index();
  const std::optional<MemberProgress> progress = co_await browser_.try_read_progress(request.claims);
  Titles titles;
  if (!request.claims.film) {
    titles = co_await browser_.run_listing(request.disconnected, [&] { return index->select_titles(selection); });
  } else if (const Film* film = index->find_film(*request.claims.film);
             film != nullptr && selection.query.matches(film->folded_title) && selection.is_series != true) {
    titles.push_back(film);
  }
  co_return co_await make_response(request, co_await describe_page(request, std::move(titles), progress));
}

Task<HttpResponse> BrowseApi::get_series(const ApiRequest& request) {
  const auto index = co_await browser_.load_index();
  const std::string& id = request.path_parameters.at("series_id");
  const Series* series = index->find_series(id);
  if (series == nullptr || request.claims.film) {
    throw Error(ErrorCode::not_found, fmt::format("series '{:.100}' is not in the catalogue", id));
  }
  const std::optional<MemberProgress> progress = co_await browser_.try_read_progress(request.claims);
  Json page = co_await describe_page(request, Titles(series->episodes.begin(), series->episodes.end()), progress);
  co_await browser_.run_listing(request.disconnected, [&] {
    page.update(describe_series(*series, progress ? *progress : no_progress));
    page["next_film_id"] = index->choose_episode(*series, progress ? *progress : no_progress).id;
  });
  co_return co_await make_response(request, std::move(page));
}

Task<HttpResponse> BrowseApi::list_unfinished_films(const ApiRequest& request) {
  const auto index = co_await browser_.load_index();
  const std::optional<MemberProgress> progress = co_await browser_.read_progress(request.claims);
  std::vector<const Film*> films =
      co_await browser_.run_listing(request.disconnected, [&] { return index->list_unfinished_films(*progress); });
  std::erase_if(films, [&](const Film* film) { return request.claims.film.value_or(film->id) != film->id; });
  co_return co_await make_response(request,
                                   co_await describe_page(request, Titles(films.begin(), films.end()), progress));
}

Task<HttpResponse> BrowseApi::get_member(const ApiRequest& request) {
  const std::string& name = require_member_name(request.claims);
  const MemberProgress progress = co_await browser_.read_progress(request.claims);
  const Json body = {{"member", name},
                     {"device_id", request.claims.device.empty() ? Json() : Json(request.claims.device)},
                     {"audio_language", progress.get_language(RenditionKind::audio)},
                     {"subtitle_language", progress.get_language(RenditionKind::subtitles)}};
  co_return make_json_response(body);
}

Task<HttpResponse> BrowseApi::get_film_progress(const ApiRequest& request) {
  const auto record = co_await fetch_requested_film(films_, request);
  const std::optional<MemberProgress> progress = co_await browser_.try_read_progress(request.claims);
  auto index = co_await browser_.load_index();
  if (!index->is_current(record->id, record.get())) {
    index = co_await browser_.load_current_index();
  }
  const Film* film = index->find_film(record->id);
  Titles titles;
  if (film != nullptr) {
    titles.push_back(film);
    if (const Film* next = TitleIndex::find_next_episode(*film); next != nullptr && !request.claims.film) {
      titles.push_back(next);
    }
  }
  Json items = co_await describe_titles(request, titles, progress ? *progress : no_progress);
  if (items.empty() || items[0].at("film_id") != record->id.value) {
    throw make_missing_film_error(record->id);
  }
  items[0]["next_episode"] = items.size() > 1 ? items[1] : Json();
  items[0]["is_progress_known"] = progress.has_value();
  co_return make_json_response(items[0]);
}

Task<HttpResponse> BrowseApi::set_film_progress(const ApiRequest& request) {
  require_member_name(request.claims);
  const Timestamp received_at = members_.make_timestamp();
  const AccountId member = identify_member(request.claims, "");
  const auto counter = write_counters_.find(member).value_or(std::make_shared<RateCounter>());
  write_counters_.insert(member, counter, 1);
  if (counter->count_event(films_.loop.now()) > max_writes_per_second) {
    throw Error(ErrorCode::limit_exceeded,
                fmt::format("the member has changed {} films within a second", max_writes_per_second));
  }
  const RequestBody body(request.http.body);
  const FilmId id = (co_await fetch_requested_film(films_, request))->id;
  const auto film = co_await wait_for_ready_film(films_.loop, films_.catalogue, id, films_.options.hold_timeout,
                                                 request.disconnected);
  const bool is_fallback = body.contains("only_if_absent") && body.get_boolean("only_if_absent");
  co_await members_.write_record(member.value, parse_progress(body, *film),
                                 is_fallback ? MemberStore::earliest_timestamp : received_at, request.disconnected);
  co_return co_await get_film_progress(request);
}

Task<Json> BrowseApi::describe_page(const ApiRequest& request, Titles titles,
                                    const std::optional<MemberProgress>& progress) {
  PageSelector page(request, default_page_size, max_page_size);
  std::erase_if(titles, [&page](const TitleIndex::Title* /*title*/) { return !page.select_match(); });
  Json body = {{"total_count", page.get_match_count()}, {"is_progress_known", progress.has_value()}};
  body["items"] = co_await describe_titles(request, titles, progress ? *progress : no_progress);
  co_return body;
}

/// Leaves out a film that has been removed since the index was made.
Task<Json> BrowseApi::describe_titles(const ApiRequest& request, const Titles& titles, const MemberProgress& progress) {
  std::vector<std::shared_ptr<const FilmRecord>> records;
  for (const TitleIndex::Title* title : titles) {
    if (auto record = title->is_series ? nullptr : films_.catalogue.find_film(static_cast<const Film*>(title)->id)) {
      records.push_back(std::move(record));
      if (records.size() % records_per_turn == 0) {
        co_await films_.loop.sleep_for({});
      }
    }
  }
  Json films = co_await describe_films(films_, Role::viewer, records);
  co_return co_await browser_.run_listing(request.disconnected, [&] {
    Json items = Json::array();
    for (std::size_t next = 0; const TitleIndex::Title* title : titles) {
      if (title->is_series) {
        items.push_back(describe_series(*static_cast<const Series*>(title), progress));
      } else if (const auto* film = static_cast<const Film*>(title);
                 next < records.size() && records[next]->id == film->id) {
        films[next].update(describe_progress(*film, *records[next], progress));
        items.push_back(std::move(films[next++]));
      }
    }
    return items;
  });
}

Task<HttpResponse> BrowseApi::make_response(const ApiRequest& request, Json body) {
  co_return co_await browser_.run_listing(request.disconnected,
                                          [&body] { return make_json_response(std::exchange(body, {})); });
}

}  // namespace playhead
