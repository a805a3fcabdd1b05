#include "edge/links/link_upgrader.hpp"

#include "coordination/ownership.hpp"
#include "edge/admin/film_api.hpp"
#include "edge/links/link_playlists.hpp"
#include "edge/links/segment_names.hpp"
#include "edge/links/stock_players.hpp"
#include "edge/viewing/media_api.hpp"
#include "indexing/move_indexer.hpp"
#include "media/link_variants.hpp"
#include "media/mp4_fragment.hpp"
#include "planner/original_file.hpp"

namespace playhead {
namespace {

constexpr Duration move_timeout = 3s;
constexpr Duration index_timeout = 4s;

bool has_playlists(const ViewingClaims& claims) {
  return claims.is_link() && claims.plain_rendition != original_rendition;
}

/// See FilmRecord::get_track_profile().
bool has_index_corrections(const ProfileId& profile) { return profile.value.find('~') != std::string::npos; }

}  // namespace

Task<HttpResponse> LinkUpgrader::upgrade_or_handle(Handler handler, const ApiRequest& request) {
  try {
    co_return co_await handler(request);
  } catch (const Error& error) {
    if (!is_profile_change(error) || !has_playlists(request.viewing.value().claims)) {
      throw;
    }
  }
  try {
    co_return co_await redirect_to_successor(request);
  } catch (const Error& error) {
    if (!is_retryable(error.get_code())) {
      throw;
    }
    co_return make_retry_redirect(error, get_last_name(request.http.target));
  }
}

Task<HttpResponse> LinkUpgrader::move_and_upgrade_or_handle(Handler handler, const ApiRequest& request) {
  const ViewingClaims claims = ViewingApi::authenticate_viewing(request).claims;
  if (const auto film = catalogue_.find_film(claims.film);
      has_playlists(claims) && film && film->get_track_profile() == claims.profile) {
    co_await move_if_incomplete(film, *claims.plain_rendition, request.disconnected);
  }
  co_return co_await upgrade_or_handle(std::move(handler), request);
}

Task<HttpResponse> LinkUpgrader::redirect_to_successor(const ApiRequest& request) {
  const ViewingId& id = request.viewing.value();
  const auto film =
      co_await wait_for_ready_film(loop_, catalogue_, id.claims.film, index_timeout, request.disconnected);
  ViewingClaims claims = id.claims;
  claims.profile = film->get_track_profile();
  claims.inherited_key = id.key;
  if (claims.plain_rendition != auto_rendition && film->info.find_rendition(*claims.plain_rendition) == nullptr) {
    claims.plain_rendition = film->info.renditions.front().id;
  }
  if (get_source_tag(claims.profile) != get_source_tag(id.claims.profile)) {
    throw make_profile_change_error();
  }
  if (!request.path_parameters.contains("rendition")) {
    claims.video_timescale = 0;
    co_return make_temporary_redirect(
        fmt::format("../{}/{}", sign_viewing_id(secrets_, claims).text, get_last_name(request.http.target)));
  }
  const auto previous = co_await load_previous_info(id.claims.profile, film, request.disconnected);
  if (const int timescale = get_video_timescale(previous->timeline);
      claims.video_timescale == 0 && timescale != get_video_timescale(film->info.timeline)) {
    claims.video_timescale = timescale;
  }
  const std::optional<std::string> path = co_await translate_track_path(request, previous, film);
  if (!path) {
    co_return refuse_request(Error(ErrorCode::not_planned,
                                   "the film has moved to other cuts, and a later entry has the frames of this one"));
  }
  co_return make_temporary_redirect(fmt::format("../../{}/{}", sign_viewing_id(secrets_, claims).text, *path));
}

Task<std::optional<std::string>> LinkUpgrader::translate_track_path(const ApiRequest& request,
                                                                    std::shared_ptr<const FilmInfo> previous,
                                                                    std::shared_ptr<const FilmRecord> film) {
  const ViewingClaims& claims = request.viewing.value().claims;
  const RenditionId rendition(request.path_parameters.at("rendition"));
  const std::optional<RenditionId> successor = translate_rendition(*previous, film->info, rendition);
  const auto segment = request.path_parameters.find("segment");
  if (!successor) {
    if (segment != request.path_parameters.end() && segment->second.ends_with(".vtt")) {
      co_return "gap.vtt";
    }
    throw make_profile_change_error();
  }
  if (segment == request.path_parameters.end()) {
    co_return fmt::format("{}/{}", *successor, get_last_name(request.http.target));
  }
  film = co_await indexes_.load_timeline(film, loop_.now() + index_timeout, request.disconnected);
  const Rendition& track = film->info.get_rendition(*successor);
  // A SubtitledVideo has the init segment of its plain transcode.
  const TrackKey previous_track{film->id, claims.profile, previous->get_rendition(rendition).id};
  const PlayerTraits player = identify_player(request.http);
  const TranslationOptions options{
      track.is_transcode() && !co_await has_same_init_segment(previous_track, film->make_track(track.id)),
      player.empty_entry_reply == EmptyEntryReply::repetition ||
          (player.empty_entry_reply == EmptyEntryReply::time_marker && track.kind == RenditionKind::video)};
  const std::optional<std::string> path =
      translate_segment_path(*previous, film->info.timeline, rendition, *successor, segment->second, options);
  if (player.empty_entry_reply == EmptyEntryReply::time_marker &&
      (!path || get_last_name(*path).starts_with(span_name_prefix))) {
    const SegmentIndex first = parse_plain_segment_name(segment->second, previous->timeline, track.kind).range.begin;
    const std::int64_t time_ms = std::llround(1000 * previous->timeline.get_segment_start_s(first));
    co_return append_query_parameter(path.value_or(fmt::format("{}/{}", *successor, marker_name)), marker_parameter,
                                     std::to_string(time_ms));
  }
  if (!path) {
    co_return player.empty_entry_reply == EmptyEntryReply::gap ? std::optional<std::string>("gap.m4s") : std::nullopt;
  }
  co_return request.get_query("default") == "false" ? append_query_parameter(*path, "default", "false") : *path;
}

Task<std::shared_ptr<const FilmInfo>> LinkUpgrader::load_previous_info(ProfileId profile,
                                                                       std::shared_ptr<const FilmRecord> film,
                                                                       std::stop_token stop) {
  const SegmentKey key = make_media_index_key(film->id, profile);
  if (const auto cached = previous_infos_.find(key)) {
    co_return *cached;
  }
  std::shared_ptr<const MediaIndex> index;
  try {
    index = co_await indexes_.load_media_index(film->id, profile, stop);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::not_found) {
      throw;
    }
  }
  if (!index) {
    index = co_await indexes_.load_media_index(film->id, co_await rebuild_index(profile, film, stop), stop);
  }
  const auto info = std::make_shared<const FilmInfo>(index->info);
  previous_infos_.insert(key, info, 1);
  co_return info;
}

Task<ProfileId> LinkUpgrader::rebuild_index(ProfileId profile, std::shared_ptr<const FilmRecord> film,
                                            std::stop_token stop) {
  if (has_index_corrections(profile) || film->index_corrections.empty()) {
    co_return film->get_track_profile();
  }
  const MoveIndexRequest request{.film = *film, .index_corrections = Json::object().dump()};
  const auto target = co_await poll_move_target(rpc_, membership_, request, film->profile, index_timeout, stop);
  if (!target) {
    throw Error(ErrorCode::hold_timeout, "the link's index is being made again");
  }
  co_return target->get_track_profile();
}

Task<bool> LinkUpgrader::has_same_init_segment(TrackKey previous, TrackKey current) {
  const std::optional<Bytes> previous_init = co_await segments_.fetch({std::move(previous), init_segment_index}, {});
  const std::optional<Bytes> current_init = co_await segments_.fetch({std::move(current), init_segment_index}, {});
  co_return previous_init && current_init && previous_init->view() == current_init->view();
}

Task<> LinkUpgrader::move_if_incomplete(std::shared_ptr<const FilmRecord> film, RenditionId rendition,
                                        std::stop_token stop) {
  if (film->state != FilmState::ready || has_profile_host(membership_, film->profile)) {
    co_return;
  }
  const SegmentRange all_segments{SegmentIndex(0), SegmentIndex(film->info.timeline.get_segment_count())};
  std::optional<SegmentKey> missing;
  for (const RenditionId& video : rendition == auto_rendition ? list_link_videos(film->info) : std::vector{rendition}) {
    const TrackKey track = film->make_track(video);
    const SegmentIndex index =
        (co_await segments_.list_saved(track, all_segments)).find_first_missing(all_segments.begin);
    if (index < all_segments.end) {
      missing = {track, index};
      break;
    }
  }
  if (!missing) {
    co_return;
  }
  indexes_.request_profile_move(*missing);
  const Condition changed(loop_);
  const Subscription subscription = catalogue_.subscribe([&changed](const FilmId&) { changed.notify_all(); });
  const TimePoint deadline = loop_.now() + move_timeout;
  while (catalogue_.find_film(film->id) == film && co_await changed.wait(deadline, stop)) {
  }
}

}  // namespace playhead
