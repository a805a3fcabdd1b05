#include "edge/admin/library_api.hpp"

#include <ranges>

#include "catalogue/film_metadata_view.hpp"
#include "coordination/ownership.hpp"
#include "core/future.hpp"
#include "core/log.hpp"
#include "core/unicode.hpp"
#include "edge/admin/poster_api.hpp"
#include "edge/admin/thumbnail_api.hpp"
#include "indexing/film_importer.hpp"
#include "indexing/indexing_status.hpp"
#include "indexing/move_indexer.hpp"
#include "jobs/job_protocol.hpp"
#include "media/language.hpp"
#include "media/release/metadata_patch.hpp"
#include "media/release/release_format.hpp"
#include "media/track_labels.hpp"
#include "swarm/torrent_validation.hpp"

namespace playhead {
namespace {

constexpr std::int64_t default_library_page_size = 100;
constexpr std::int64_t max_library_page_size = 1000;
constexpr std::int64_t max_title_character_count = 200;

Json describe_film_record(const FilmRecord& film) {
  Json description = {{"film_id", film.id}, {"state", film.state}, {"title", film.title}, {"profile", film.profile}};
  description.update(get_film_metadata(film));
  if (film.preparation) {
    description["preparation"] = {{"renditions", film.preparation->renditions}, {"failure", film.preparation->failure}};
  }
  if (film.state == FilmState::failed) {
    description["failure"] = film.failure;
  }
  if (film.state == FilmState::ready) {
    description.update({{"duration_s", film.info.timeline.get_duration_s()},
                        {"segment_duration_s", film.info.timeline.get_nominal_duration_s()},
                        {"segment_count", film.info.timeline.get_segment_count()},
                        {"renditions", Json::array()},
                        {"tracks", Json::array()},
                        {"alternate_audio", film.info.alternate_audio},
                        {"chapters", film.info.chapters},
                        {"release", describe_release(film.info)}});
    const char* unchanged_state = film.is_scanned() ? "confirmed" : "sampled";
    description["index_state"] = film.index_corrections.empty() ? unchanged_state : "corrected";
    description["poster_url"] =
        fmt::format("/v1/films/{}/poster{}{}", film.id, film.poster_digest.empty() ? "" : "?v=", film.poster_digest);
    if (Json thumbnails = describe_thumbnails(film); !thumbnails.is_null()) {
      description["thumbnails"] = std::move(thumbnails);
    }
    const std::map<RenditionId, std::string> labels = make_track_labels(film.info);
    for (const Rendition& rendition : film.info.renditions) {
      Json entry = rendition;
      if (rendition.kind != RenditionKind::video) {
        entry.update({{"label", labels.at(rendition.id)}, {"language_tag", find_language_tag(rendition.language)}});
      }
      description[rendition.kind == RenditionKind::video ? "renditions" : "tracks"].push_back(std::move(entry));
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

std::optional<FilmState> parse_state_filter(const ApiRequest& request) {
  if (request.get_query("state").empty()) {
    return std::nullopt;
  }
  const Json name = request.get_query("state");
  if (Json(name.get<FilmState>()) != name) {
    throw Error(ErrorCode::bad_request, "the query parameter state must be indexing, ready or failed");
  }
  return name.get<FilmState>();
}

std::string_view fold_title(FilmApiContext& context, const std::string& title) {
  // Removed and renamed films leave their titles behind.
  if (context.folded_titles.size() > 2 * context.catalogue.get_films().size()) {
    context.folded_titles.clear();
  }
  const auto [entry, is_new] = context.folded_titles.try_emplace(title);
  if (is_new) {
    entry->second = fold_searched_text(title);
  }
  return entry->second;
}

std::string parse_title(const RequestBody& body) {
  std::string title = make_label(body.get_string("title"), SIZE_MAX);
  const auto is_first_byte = [](char byte) { return (static_cast<unsigned char>(byte) & 0xC0U) != 0x80; };
  if (const auto count = std::ranges::count_if(title, is_first_byte); count == 0 || count > max_title_character_count) {
    throw Error(ErrorCode::bad_request,
                fmt::format("title has {} characters; it must have 1 to {}", count, max_title_character_count));
  }
  return title;
}

FilmImporter make_importer(const FilmApiContext& context) {
  return {context.loop, context.catalogue, context.segments, context.local_profile};
}

/// `owner` makes a lost poster again only if the film is kept, or it is in the film's swarm anyway.
Task<> request_poster(FilmApiContext& context, std::shared_ptr<const FilmRecord> film, HostId owner, SegmentKey key) {
  const ProfileId profile = get_encoder_profile(key.track.profile);
  try {
    if (profile != film->profile &&
        !co_await context.segments.fetch(make_media_index_key(film->id, key.track.profile), {})) {
      const MoveIndexRequest request{*film};
      if (!co_await poll_move_target(context.rpc, context.membership, request, profile, context.options.hold_timeout,
                                     {})) {
        co_return;
      }
    }
    co_await request_backfill(context.rpc, owner, {key});
  } catch (const Error& error) {
    log_debug("poster_not_made", {{"film", film->id}, {"reason", error.what()}});
  }
}

/// Sets `failure` after a miss, unless each replica host has answered that it lacks the poster.
Task<std::optional<Bytes>> fetch_poster(SegmentService& segments, SegmentKey key, std::optional<Error>& failure) {
  try {
    co_return co_await segments.fetch(std::move(key), {.is_exhaustive = true, .requires_certain_miss = true});
  } catch (const Error& error) {
    failure = error;
  }
  co_return std::nullopt;
}

}  // namespace

Task<Json> describe_films(FilmApiContext& context, Role role, std::vector<std::shared_ptr<const FilmRecord>> films) {
  const auto ids = std::views::transform(films, &FilmRecord::id);
  const auto fetching_sources =
      start_task(context.loop, context.library.fetch_statuses(role == Role::admin ? std::vector(ids.begin(), ids.end())
                                                                                  : std::vector<FilmId>()));
  const auto statuses = co_await fetch_indexing_statuses(context.rpc, context.membership, films);
  const std::map<FilmId, SourceStatus> sources = co_await fetching_sources.get();
  // 100 films take 5 ms.
  Json descriptions = co_await run_blocking(context.loop, [&films] {
    Json records = Json::array();
    std::ranges::for_each(films, [&records](const auto& film) { records.push_back(describe_film_record(*film)); });
    return records;
  });
  for (std::size_t index = 0; const auto& film : films) {
    Json& description = descriptions[index++];
    if (role == Role::admin) {
      description.update({{"source", sources.contains(film->id) ? Json(sources.at(film->id)) : Json()},
                          {"prepared_renditions", film->prepared_renditions},
                          {"is_released", film->keep == false},
                          {"is_upload", !film->upload_digest.empty()}});
    }
    if (statuses.contains(film->id)) {
      description["indexing"] = statuses.at(film->id);
      if (role != Role::admin) {
        // It names trackers and private addresses.
        description["indexing"]["detail"] = "";
      }
    }
  }
  co_return descriptions;
}

Task<HttpResponse> add_film(FilmApiContext& context, const ApiRequest& request) {
  FilmImporter importer = make_importer(context);
  const TorrentDescription torrent = parse_torrent_description(context.options, request);
  co_await run_blocking(context.loop, [&torrent] { validate_new_metainfo(torrent.metainfo); });
  const FilmId film = co_await importer.add_torrent(torrent);
  const std::vector<TorrentVideo> videos = co_await importer.list_videos(film);
  co_return make_json_response({{"film_id", film}, {"videos", videos}, {"added_film_ids", importer.get_added_films()}});
}

Task<HttpResponse> list_films(FilmApiContext& context, const ApiRequest& request) {
  co_await request.wait_until_current();
  PageSelector page(request, default_library_page_size, max_library_page_size);
  const std::optional<FilmState> state = parse_state_filter(request);
  std::vector<std::shared_ptr<const FilmRecord>> films;
  // Without a filter it reads only the films of the page.
  const auto select_film = [&](const std::shared_ptr<const FilmSummary>& film) {
    if ((!request.claims.film || request.claims.film == film->id) && (!state || state == film->state) &&
        page.select_folded_item(page.has_query() ? fold_title(context, film->title) : "")) {
      films.push_back(context.catalogue.find_film(film->id));
    }
  };
  if (request.target.query.contains("after")) {
    const Catalogue::Films& all_films = context.catalogue.get_films();
    page.ignore_offset();
    std::ranges::for_each(all_films.upper_bound(FilmId(request.get_query("after"))), all_films.end(), select_film,
                          &Catalogue::Films::value_type::second);
  } else {
    std::ranges::for_each(context.catalogue.get_films_by_title(), select_film);
  }
  Json descriptions = co_await describe_films(context, request.claims.role, std::move(films));
  co_return co_await run_blocking(context.loop, [&] {
    return make_json_response({{"films", std::move(descriptions)}, {"total_count", page.get_match_count()}});
  });
}

Task<HttpResponse> get_film(FilmApiContext& context, const ApiRequest& request) {
  const std::vector films{co_await fetch_requested_film(context, request)};
  co_return make_json_response((co_await describe_films(context, request.claims.role, films)).front());
}

Task<HttpResponse> edit_film(FilmApiContext& context, const ApiRequest& request) {
  const RequestBody body(request.http.body);
  Json patch = body.get_json();
  const bool has_title = patch.erase("title") > 0 || patch.empty();
  const std::string title = has_title ? parse_title(body) : "";
  if (!patch.empty()) {
    require_metadata_support(context.membership);
  }
  const auto edit = [&](FilmRecord& record) {
    FilmMetadata metadata = get_film_metadata(record);
    if (has_title) {
      // What the new title does not state is preserved.
      Json members = metadata;
      members.update(parse_title_metadata(title));
      members.get_to(metadata);
      record.set_custom_title(title);
    }
    if (metadata = apply_metadata_patch(metadata, patch); !patch.empty() || metadata != get_film_metadata(record)) {
      record.metadata = std::move(metadata);
    }
    return true;
  };
  const auto film = co_await fetch_requested_film(context, request);
  co_await context.catalogue.modify_film(film->id, edit, std::nullopt);
  co_return co_await get_film(context, request);
}

Task<HttpResponse> list_film_videos(FilmApiContext& context, const ApiRequest& request) {
  const auto film = co_await fetch_requested_film(context, request);
  FilmImporter importer = make_importer(context);
  const std::vector<TorrentVideo> videos = co_await importer.list_videos(film->id);
  co_return make_json_response({{"videos", videos}});
}

Task<HttpResponse> get_film_poster(FilmApiContext& context, const ApiRequest& request) {
  const auto film = co_await fetch_requested_film(context, request);
  if (std::optional<HttpResponse> replaced = co_await fetch_replaced_poster(context, film)) {
    co_return *std::move(replaced);
  }
  SegmentKey key = make_poster_key(film->id, film->get_track_profile());
  std::optional<Error> failure;
  std::optional<Bytes> poster = co_await fetch_poster(context.segments, key, failure);
  if (!poster && film->state == FilmState::ready) {
    // If no host has the film's profile, the owner makes a poster under its own. The film does not move for that.
    const HostId owner = find_film_owner(context.membership, *film);
    const ProfileId profile = context.membership.get_hosts().at(owner).profile;
    key = make_poster_key(film->id, film->get_track_profile(profile));
    if (profile != film->profile) {
      poster = co_await fetch_poster(context.segments, key, failure);
    }
    if (!poster && (profile == film->profile || film->was_kept)) {
      context.loop.spawn(request_poster(context, film, owner, key));
    }
  }
  if (poster) {
    const char* caching = film->poster_digest.empty() ? "private, max-age=86400" : "no-store";
    co_return HttpResponse{200, {{"Content-Type", "image/jpeg"}, {"Cache-Control", caching}}, *poster};
  }
  if (failure && film->state == FilmState::ready) {
    throw Error(*failure);
  }
  throw Error(ErrorCode::not_found, fmt::format("film {} has no poster", film->id));
}

}  // namespace playhead
