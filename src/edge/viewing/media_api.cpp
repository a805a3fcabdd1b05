#include "edge/viewing/media_api.hpp"

#include "core/exponential_backoff.hpp"
#include "edge/links/byte_ranges.hpp"
#include "edge/links/link_playlists.hpp"
#include "edge/links/link_translation.hpp"
#include "edge/links/segment_names.hpp"
#include "edge/links/stock_players.hpp"
#include "media/dash_manifest.hpp"
#include "media/dash_subtitles.hpp"
#include "media/link_variants.hpp"
#include "media/mp4_fragment.hpp"
#include "media/silent_segment.hpp"

namespace playhead {
namespace {

/// For how long a rendition must lack capacity before a player is made to choose another. The owner retries twice.
constexpr Duration switch_refusal_delay = 1s;

const char* get_content_type(RenditionKind kind) {
  if (kind == RenditionKind::subtitles) {
    return "text/vtt; charset=utf-8";
  }
  return kind == RenditionKind::audio ? "audio/mp4" : "video/mp4";
}

/// See FilmInfo::find_rendition() for a SubtitledVideo.
const Rendition& get_requested_rendition(const ApiRequest& request, const ViewingClaims& claims, const FilmInfo& info) {
  const RenditionId id(request.path_parameters.at("rendition"));
  const Rendition* rendition = info.find_rendition(id);
  const RenditionId claimed = claims.plain_rendition.value_or(auto_rendition);
  if (rendition == nullptr ||
      (rendition->kind == RenditionKind::video && claimed != auto_rendition && claimed != rendition->id)) {
    throw Error(ErrorCode::not_found, fmt::format("the viewing has no rendition '{:.100}'", id));
  }
  return *rendition;
}

Generation parse_generation(const ApiRequest& request) {
  const std::optional<std::int64_t> generation = request.find_query_integer("generation");
  if (!generation) {
    throw Error(ErrorCode::bad_request, "the query parameter generation is missing");
  }
  return Generation(*generation);
}

HttpResponse make_streamed_response(const char* content_type, BodyStream body) {
  // nginx would hold back each fragment until its buffer is full.
  return {.headers = {{"Content-Type", content_type},
                      {"Cache-Control", "no-store"},
                      {"Playhead-Streamed", "true"},
                      {"X-Accel-Buffering", "no"}},
          .stream = std::move(body)};
}

HttpResponse make_segment_response(const HttpRequest& request, const char* content_type, SegmentBody body) {
  if (const Bytes* bytes = std::get_if<Bytes>(&body)) {
    return make_media_response(request, content_type, *bytes);
  }
  if (DeferredBytes* deferred = std::get_if<DeferredBytes>(&body)) {
    HttpResponse response =
        make_range_response(request, content_type, static_cast<std::int64_t>(deferred->size)).response;
    response.deferred_body = std::move(*deferred);
    return response;
  }
  auto& stream = std::get<BodyStream>(body);
  if (!stream.size) {
    return make_streamed_response(content_type, std::move(stream));
  }
  HttpResponse response = make_range_response(request, content_type, *stream.size).response;
  response.stream = std::move(stream);
  return response;
}

SourceFormat choose_format(const ApiRequest& request, const SegmentRequest& segment, PlainSegmentName name,
                           TimePoint now) {
  const PlayerTraits player = identify_player(request.http);
  const RenditionKind kind = segment.film->info.get_rendition(segment.key.track.rendition).kind;
  const std::string& text = request.path_parameters.at("segment");
  const bool is_interval = text.starts_with(interval_name_prefix) ||
                           (text.starts_with(span_name_prefix) && segment.key.track.rendition == source_rendition);
  const bool can_switch =
      kind == RenditionKind::video && segment.id.claims.plain_rendition == auto_rendition && player.can_switch;
  const RenditionId& rendition = segment.key.track.rendition;
  std::vector<RenditionId> fallbacks =
      can_switch ? list_fallback_videos(player, segment.film->info, rendition) : std::vector<RenditionId>();
  const bool is_lowest_transcode = can_switch && rendition != source_rendition && fallbacks.empty();
  return {.needs_positive_offsets = kind == RenditionKind::video && is_interval && player.is_libavformat,
          .all_frames_lead = segment.key.track.rendition == source_rendition ? player.all_frames_lead : std::nullopt,
          .hidden = name.hidden,
          .fills_damaged_audio = kind == RenditionKind::audio && name.range.size() > 1,
          .clips_cues = kind == RenditionKind::subtitles && player.needs_clipped_cues,
          .switch_refusal_time = can_switch ? now + switch_refusal_delay : no_deadline,
          .fallback_videos = std::move(fallbacks),
          .can_return_to_source = is_lowest_transcode && player.survives_refusal_of_lowest_variant};
}

/// Returns the redirect by which a plain link's player continues after `error` for segment `index`, or throws `error`.
HttpResponse redirect_after_error(const ApiRequest& request, const Error& error, RenditionKind kind,
                                  const SegmentRequest& segment) {
  const SegmentIndex index = segment.key.index;
  const bool is_damaged = error.get_code() == ErrorCode::source_damaged;
  if (kind == RenditionKind::audio && is_damaged) {
    // Without the audio, players stall or end the picture too.
    return make_retry_redirect(error, fmt::format("../gap.m4s?audio_index={}", index));
  }
  if (is_damaged && identify_player(request.http).ends_track_after_refusals) {
    return make_retry_redirect(error, fmt::format("../gap.{}", get_segment_extension(kind)));
  }
  // A transcode conceals damage that cannot be remuxed.
  const bool has_alternative = is_damaged && segment.key.track.rendition == source_rendition &&
                               segment.id.claims.plain_rendition == auto_rendition;
  if (has_alternative || is_probe_refusal(error) || error.get_code() == ErrorCode::over_capacity) {
    HttpResponse response = refuse_request(error);
    response.status = identify_player(request.http).switch_status;
    return response;
  }
  if (!is_end_of_hold(error)) {
    throw Error(error);
  }
  return make_retry_redirect(error, get_last_name(request.http.target));
}

}  // namespace

std::string get_last_name(std::string_view target) {
  return std::string(target.substr(target.rfind('/', target.find('?')) + 1));
}

HttpResponse make_temporary_redirect(const std::string& location) {
  return {307, {{"Location", location}, {"Cache-Control", "no-store"}}};
}

HttpResponse make_retry_redirect(const Error& error, const std::string& segment_name) {
  HttpResponse response = refuse_request(error);
  response.status = 307;
  response.headers["Location"] = segment_name;
  return response;
}

Task<HttpResponse> MediaApi::get_master_playlist(const ApiRequest& request) {
  const auto [id, film] = co_await viewing_api_.resolve_viewing(request);
  if (!id.claims.plain_rendition) {
    co_return make_playlist_response(request, playlist_type,
                                     format_master_playlist(apply_track_choice(request, film->info)));
  }
  const PlayerTraits player = identify_player(request.http);
  const PlainListing listing = make_plain_listing(request, film->info, *id.claims.plain_rendition);
  if ((listing.start_s > 0 && player.start_method == StartMethod::link_file) ||
      (request.get_query("selected") != "true" && !format_subtitle_option(request, film->info).empty())) {
    co_return co_await get_link_file(request);
  }
  const bool begins_later = listing.start_s > 0 && player.start_method == StartMethod::shortened_playlists;
  if (listing.has_intervals && !begins_later) {
    plain_links_.record_opening(id);
  }
  const RenditionId& claimed = *id.claims.plain_rendition;
  const FilmInfo playable = omit_unplayable_renditions(player, film->info, claimed);
  LinkOffer offer = make_link_offer(
      request, playable, claimed,
      claimed == auto_rendition ? co_await rendition_filter_.list_unsustainable(film) : std::set<RenditionId>());
  if (player.has_content_steering) {
    offer.pathways = content_steering_.list_pathways(id);
  }
  if (player.needs_dash) {
    const FilmInfo info = apply_track_choice(request, (co_await load_timeline(request, film))->info);
    const RenditionId& video = offer.videos.front();
    // libavformat resolves the URLs of a manifest against the URL from before a redirect.
    const std::string base_url = request.get_query("redirected") == "true" ? viewing_api_.make_link_url(id, "", 0) : "";
    co_return make_playlist_response(
        request, "application/dash+xml",
        format_dash_manifest(info, video, make_plain_listing(request, info, video), base_url));
  }
  if (begins_later) {
    offer.start_ms = co_await find_playable_start_ms(request, film, listing);
  }
  std::string playlist = format_master_playlist(apply_track_choice(request, playable), offer);
  if (listing.start_s > 0 && !begins_later) {
    playlist += fmt::format("#EXT-X-START:TIME-OFFSET={:.3f},PRECISE=YES\n", listing.start_s);
  }
  co_return make_playlist_response(request, playlist_type, std::move(playlist));
}

Task<HttpResponse> MediaApi::get_link_file(const ApiRequest& request) {
  const auto [id, film] = co_await viewing_api_.resolve_viewing(request);
  const PlainListing listing =
      make_plain_listing(request, film->info, id.claims.plain_rendition.value_or(RenditionId()));
  const PlayerTraits player = identify_player(request.http);
  const bool states_start = listing.start_s > 0 && player.reads_start_from_link_file;
  std::string entry = append_track_choice(
      request, viewing_api_.make_link_url(id, "master.m3u8", states_start ? 0 : get_start_ms(request)));
  if (const std::string option = format_subtitle_option(request, film->info); !option.empty()) {
    // Without the parameter, the master playlist would be this file again.
    entry = option + append_query_parameter(entry, "selected", "true");
  }
  const std::int64_t start_ms = states_start ? co_await find_playable_start_ms(request, film, listing) : 0;
  co_return make_link_file_response(
      film->title,
      format_link_file(film->title, entry, static_cast<double>(start_ms) / 1000, film->info.timeline.get_duration_s()));
}

Task<std::int64_t> MediaApi::find_playable_start_ms(const ApiRequest& request, std::shared_ptr<const FilmRecord> film,
                                                    PlainListing listing) {
  if (listing.has_intervals) {
    // VLC drops the frames of a pre-roll at its start as late, so it begins at a real keyframe.
    const auto complete = co_await load_timeline(request, std::move(film));
    if (const std::optional<double> earlier_s = co_await plain_links_.find_earlier_start_s(complete, listing.start_s)) {
      co_return std::llround(std::ceil(*earlier_s * 1000));
    }
  }
  co_return get_start_ms(request);
}

Task<HttpResponse> MediaApi::get_media_playlist(const ApiRequest& request) {
  const auto [id, film] = co_await viewing_api_.resolve_viewing(request);
  const Rendition& rendition = get_requested_rendition(request, id.claims, film->info);
  const PlainListing listing =
      make_plain_listing(request, film->info, id.claims.plain_rendition.value_or(RenditionId()));
  const bool has_only_keyframes = request.target.query.contains("keyframes");
  if (has_only_keyframes && (rendition.kind != RenditionKind::video || !id.claims.plain_rendition)) {
    throw Error(ErrorCode::not_found, "only the video of a plain link has an I-frame playlist");
  }
  const auto complete = co_await load_timeline(request, film);
  const Timeline& timeline = complete->info.timeline;
  co_return make_playlist_response(request, playlist_type,
                                   has_only_keyframes ? format_keyframe_playlist(timeline, rendition, listing)
                                                      : format_media_playlist(timeline, rendition, listing));
}

Task<HttpResponse> MediaApi::get_init_segment(const ApiRequest& request) {
  const PlayerTraits player = identify_player(request.http);
  const TimePoint deadline = loop_.now() + std::min(hold_timeout_, player.max_hold);
  const auto [id, film] = co_await viewing_api_.resolve_viewing(request);
  const Rendition& rendition = get_requested_rendition(request, id.claims, film->info);
  if (rendition.kind == RenditionKind::subtitles) {
    throw Error(ErrorCode::not_found, "subtitles have no init segment");
  }
  const TrackKey track = film->make_track(rendition.id);
  for (ExponentialBackoff backoff(100ms, 1s);; co_await backoff.wait(loop_, request.disconnected)) {
    const auto loaded = start_task(loop_, indexes_.load_init_segment(track, request.disconnected));
    try {
      const Bytes bytes = co_await loaded.get(deadline);
      co_return make_media_response(request.http, get_content_type(rendition.kind),
                                    apply_link_timescale(id.claims, film->info, rendition.id, bytes));
    } catch (const Error& cause) {
      const Error error = convert_hold_error(cause, "the init segment is being made again");
      // A stock player that is refused an init segment gives up.
      if (!id.claims.plain_rendition || !is_retryable(error.get_code()) || !player.follows_media_redirects) {
        throw Error(error);
      }
      if (loop_.now() >= deadline) {
        co_return make_retry_redirect(error, "init.mp4");
      }
    }
  }
}

Task<HttpResponse> MediaApi::get_segment(const ApiRequest& request) {
  const TimePoint deadline = request.received_at + std::min(hold_timeout_, identify_player(request.http).max_hold);
  const auto [id, film] = co_await viewing_api_.resolve_viewing_locally(request);
  const Generation generation = id.claims.plain_rendition ? first_generation : parse_generation(request);
  const Rendition& rendition = get_requested_rendition(request, id.claims, film->info);
  const std::string& name = request.path_parameters.at("segment");
  SegmentRequest segment{id,         film,     {film->make_track(RenditionId(request.path_parameters.at("rendition")))},
                         generation, deadline, request.disconnected};
  segment.admit_bytes = request.http.admit_bytes;
  if (id.claims.plain_rendition) {
    co_return co_await get_plain_segment(request, std::move(segment), rendition.kind);
  }
  segment.key.index = parse_segment_name(name, film->info.timeline.get_segment_count(), rendition.kind);
  const double send_rate = delivery_.get_send_rate(segment);
  const char* content_type = get_content_type(rendition.kind);
  SegmentBody body;
  if (request.http.headers.contains("range")) {
    body = co_await delivery_.deliver_segment(segment);
  } else {
    body = co_await delivery_.deliver_body(std::move(segment), request.http.accepts_deferred_body,
                                           request.get_query("stream") == "true");
  }
  HttpResponse response = make_segment_response(request.http, content_type, std::move(body));
  response.max_bytes_per_second = send_rate;
  co_return response;
}

Task<HttpResponse> MediaApi::get_plain_segment(const ApiRequest& request, SegmentRequest segment, RenditionKind kind) {
  const std::string& name = request.path_parameters.at("segment");
  try {
    segment.film = co_await wait_for_timeline(request, segment);
    const Timeline& timeline = segment.film->info.timeline;
    if (kind == RenditionKind::video && name.starts_with(keyframe_name_prefix)) {
      co_return co_await get_keyframe(request, segment);
    }
    if (kind == RenditionKind::subtitles && name.starts_with(dash_subtitles_prefix)) {
      co_return co_await get_dash_subtitles(request, segment);
    }
    std::string marker = co_await load_time_marker(request, segment);
    if (!marker.empty() && name == marker_name) {
      co_return make_media_response(request.http, get_content_type(kind),
                                    apply_link_timescale(segment.id.claims, segment.film->info,
                                                         segment.key.track.rendition, Bytes(std::move(marker))));
    }
    const PlayerTraits player = identify_player(request.http);
    const auto [range, hidden] = parse_plain_segment_name(name, timeline, kind);
    if (kind == RenditionKind::subtitles && range.size() > 1) {
      co_return co_await get_subtitle_span(request, segment, range);
    }
    SourceFormat format = choose_format(request, segment, {range, hidden}, loop_.now());
    format.parameter_sets = co_await load_parameter_sets(segment, name);
    format.prefix = std::move(marker);
    format.prefixed_index = range.begin;
    if (!hidden.empty() && (!format.needs_positive_offsets || segment.key.track.rendition != source_rendition)) {
      throw Error(ErrorCode::not_found, fmt::format("'{:.100}' exists only in source for FFmpeg and mpv", name));
    }
    if (segment.key.track.rendition == source_rendition && std::ranges::count(name, '-') == 1) {
      if (const Preroll preroll =
              co_await plain_links_.find_preroll(segment, range.begin, format.needs_positive_offsets);
          preroll.decoding_start != range.begin) {
        co_return make_temporary_redirect(format_preroll_name(timeline, preroll, range.begin));
      }
    }
    if (kind == RenditionKind::audio && !name.starts_with(span_name_prefix)) {
      segment.key.index = range.end - 1;
      // libavformat seeks each track by itself, and mpv's keyframe seek would play the picture without sound until
      // then.
      if (co_await plain_links_.record_audio_request(segment, player.is_mpv) < range.begin) {
        co_return make_temporary_redirect(fmt::format("{}{}.m4s", audio_preroll_prefix, segment.key.index));
      }
    }
    co_return co_await make_entry_response(request, segment, range, std::move(format));
  } catch (const Error& error) {
    co_return redirect_after_error(request, error, kind, segment);
  }
}

Task<HttpResponse> MediaApi::make_entry_response(const ApiRequest& request, SegmentRequest& segment, SegmentRange range,
                                                 SourceFormat format) {
  const char* content_type = get_content_type(segment.film->info.get_rendition(segment.key.track.rendition).kind);
  // Any other range needs the interval's size.
  const std::string_view byte_range = get_header(request.http.headers, "range");
  if (range.size() > 1 && identify_player(request.http).is_mpv && (byte_range.empty() || byte_range == "bytes=0-")) {
    HttpResponse response{200, {{"Content-Type", content_type}, {"Cache-Control", "no-store"}}};
    response.stream = co_await plain_links_.stream_range(segment, range, format, hold_timeout_);
    co_return co_await plain_links_.begin_response(segment, std::move(response));
  }
  if (range.size() > 1) {
    MeasuredRange measured = co_await plain_links_.measure_range(segment, range, format);
    auto [response, selected] = make_range_response(request.http, content_type, measured.total_size);
    if (selected) {
      response.stream = plain_links_.open_range(std::move(measured), *selected);
    }
    co_return co_await plain_links_.begin_response(segment, std::move(response));
  }
  segment.key.index = range.begin;
  const Bytes bytes = co_await plain_links_.deliver_segment(segment, format);
  if (bytes.empty()) {
    co_return make_temporary_redirect("../gap.vtt");
  }
  co_return co_await plain_links_.begin_response(segment, make_media_response(request.http, content_type, bytes));
}

Task<std::shared_ptr<const FilmRecord>> MediaApi::wait_for_timeline(const ApiRequest& request,
                                                                    const SegmentRequest& segment) {
  ExponentialBackoff backoff(100ms, 400ms);
  do {
    try {
      co_return co_await indexes_.load_timeline(segment.film, segment.deadline, request.disconnected);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::over_capacity) {
        throw;
      }
    }
    co_await backoff.wait(loop_, request.disconnected);
    co_await viewing_api_.resolve_viewing_locally(request);
  } while (loop_.now() < segment.deadline);
  throw Error(ErrorCode::hold_timeout, "the film's index is lost, and the film has yet to move to another profile");
}

Task<std::string> MediaApi::load_parameter_sets(const SegmentRequest& segment, const std::string& name) {
  if (!name.starts_with(span_name_prefix) ||
      !segment.film->info.get_rendition(segment.key.track.rendition).is_transcode()) {
    co_return "";
  }
  co_return extract_parameter_sets((co_await load_init_segment(segment)).view());
}

Task<std::string> MediaApi::load_time_marker(const ApiRequest& request, const SegmentRequest& segment) {
  const std::optional<std::int64_t> time_ms = request.find_query_integer(marker_parameter);
  if (!time_ms || segment.film->info.get_rendition(segment.key.track.rendition).kind == RenditionKind::subtitles) {
    co_return "";
  }
  co_return make_time_marker((co_await load_init_segment(segment)).view(), static_cast<double>(*time_ms) / 1000);
}

Task<Bytes> MediaApi::load_init_segment(const SegmentRequest& segment) {
  // A SubtitledVideo has the init segment of its plain transcode.
  const RenditionId& plain = segment.film->info.get_rendition(segment.key.track.rendition).id;
  return indexes_.load_init_segment(segment.film->make_track(plain), segment.disconnected);
}

Task<HttpResponse> MediaApi::get_subtitle_span(const ApiRequest& request, SegmentRequest segment, SegmentRange range) {
  std::string text(empty_webvtt_segment);
  for (segment.key.index = range.begin; segment.key.index < range.end; ++segment.key.index) {
    const Bytes part = co_await plain_links_.deliver_segment(segment, {});
    text += part.view().substr(std::min(part.size(), empty_webvtt_segment.size()));
  }
  co_return make_media_response(request.http, get_content_type(RenditionKind::subtitles), Bytes(std::move(text)));
}

Task<HttpResponse> MediaApi::get_dash_subtitles(const ApiRequest& request, SegmentRequest segment) {
  const Timeline& timeline = segment.film->info.timeline;
  const std::string name = request.path_parameters.at("segment").substr(dash_subtitles_prefix.size());
  segment.key.index = parse_segment_name(name, timeline.get_segment_count(), RenditionKind::subtitles);
  const Bytes cues = co_await plain_links_.deliver_segment(segment, {});
  co_return make_media_response(
      request.http, dash_subtitles_type,
      Bytes(format_dash_subtitles(cues.view(), timeline, segment.key.index, request.get_query("default") != "false")));
}

Task<HttpResponse> MediaApi::get_keyframe(const ApiRequest& request, SegmentRequest segment) {
  const Timeline& timeline = segment.film->info.timeline;
  const RenditionId& rendition = segment.key.track.rendition;
  const std::string& name = request.path_parameters.at("segment");
  const SegmentIndex index =
      parse_segment_name(name.substr(keyframe_name_prefix.size()), timeline.get_segment_count(), RenditionKind::video);
  if (timeline.find_decoding_start(rendition, index) != index) {
    throw Error(ErrorCode::not_found, fmt::format("segment {} of source does not begin with a keyframe", index));
  }
  segment.key.index = index;
  const LinkRequest entry = describe_link_request(segment.film->info, rendition, index, false);
  const std::int64_t duration = std::llround((entry.entry_end_s - entry.entry_start_s) * get_video_timescale(timeline));
  const Bytes bytes = co_await plain_links_.deliver_preview(segment);
  co_return make_media_response(request.http, get_content_type(RenditionKind::video),
                                apply_link_timescale(segment.id.claims, segment.film->info, rendition,
                                                     Bytes(extract_first_sample(bytes.view(), duration))));
}

Task<HttpResponse> MediaApi::get_subtitle_gap(const ApiRequest& request) {
  co_await viewing_api_.resolve_viewing(request);
  co_return make_media_response(request.http, get_content_type(RenditionKind::subtitles),
                                Bytes(std::string(empty_webvtt_segment)));
}

Task<HttpResponse> MediaApi::get_media_gap(const ApiRequest& request) {
  using namespace std::string_literals;
  const auto [id, film] = co_await viewing_api_.resolve_viewing(request);
  if (const std::optional<std::int64_t> index = request.find_query_integer("audio_index")) {
    const auto complete = co_await load_timeline(request, film);
    const Timeline& timeline = complete->info.timeline;
    const SegmentIndex checked_index =
        parse_segment_name(fmt::format("{}.m4s", *index), timeline.get_segment_count(), RenditionKind::audio);
    co_return make_media_response(request.http, get_content_type(RenditionKind::audio),
                                  make_silent_segment(timeline, checked_index));
  }
  // An empty box of free space.
  co_return make_media_response(request.http, get_content_type(RenditionKind::video), Bytes("\0\0\0\10free"s));
}

Task<HttpResponse> MediaApi::explain_wait(const ApiRequest& request) {
  const auto [id, film] = co_await viewing_api_.resolve_viewing(request);
  const auto complete = co_await load_timeline(request, film);
  co_return make_json_response(co_await delivery_.explain_wait(id, complete->info.timeline));
}

}  // namespace playhead
