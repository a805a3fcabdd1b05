#include "edge/viewing/media_api.hpp"

#include <boost/algorithm/string/replace.hpp>

#include "edge/links/byte_ranges.hpp"
#include "edge/links/stock_players.hpp"
#include "media/playlist.hpp"
#include "media/silent_segment.hpp"

namespace playhead {
namespace {

constexpr const char* playlist_type = "application/vnd.apple.mpegurl";
constexpr std::string_view first_shown_separator = "-from-";
constexpr std::string_view audio_preroll_prefix = "interval-to-";

const char* get_content_type(RenditionKind kind) {
  if (kind == RenditionKind::subtitles) {
    return "text/vtt; charset=utf-8";
  }
  return kind == RenditionKind::audio ? "audio/mp4" : "video/mp4";
}

const Rendition& get_requested_rendition(const ApiRequest& request, const ViewingClaims& claims, const FilmInfo& info) {
  const RenditionId id(request.path_parameters.at("rendition"));
  const Rendition* rendition = info.find_rendition(id);
  if (rendition == nullptr || (rendition->kind == RenditionKind::video && claims.plain_rendition.value_or(id) != id)) {
    throw Error(ErrorCode::not_found, fmt::format("the viewing has no rendition '{:.100}'", id));
  }
  return *rendition;
}

SegmentIndex parse_segment_name(const std::string& name, std::int64_t segment_count, RenditionKind kind) {
  const std::string stem = name.substr(0, name.find('.'));
  const std::optional<std::int64_t> index = parse_unsigned(stem);
  const bool has_extension = name == stem + ".m4s" || name == fmt::format("{}.{}", stem, get_segment_extension(kind));
  if (!index || !has_extension || *index >= segment_count) {
    throw Error(ErrorCode::not_found,
                fmt::format("the film has no segment '{:.100}'; the last index is {}", name, segment_count - 1));
  }
  return SegmentIndex(*index);
}

Generation parse_generation(const ApiRequest& request) {
  const std::optional<std::int64_t> generation = request.find_query_integer("generation");
  if (!generation) {
    throw Error(ErrorCode::bad_request, "the query parameter generation is missing");
  }
  return Generation(*generation);
}

std::int64_t get_start_ms(const ApiRequest& request) { return request.find_query_integer("start_ms").value_or(0); }

PlainListing make_listing(const ApiRequest& request, const ViewingClaims& claims) {
  return {claims.plain_rendition.value_or(RenditionId()), static_cast<double>(get_start_ms(request)) / 1000};
}

/// Returns the master playlist, without the other audio tracks if the query names one.
std::string format_requested_master_playlist(const ApiRequest& request, const ViewingClaims& claims,
                                             const FilmInfo& info) {
  const auto audio = request.target.query.find("audio");
  if (audio == request.target.query.end()) {
    return format_master_playlist(info, claims.plain_rendition);
  }
  const Rendition* track = info.find_rendition(RenditionId(audio->second));
  if (track == nullptr || track->kind != RenditionKind::audio) {
    throw Error(ErrorCode::not_found, fmt::format("the film has no audio track '{:.100}'", audio->second));
  }
  FilmInfo listed = info;
  std::erase_if(listed.renditions, [](const Rendition& rendition) { return rendition.kind == RenditionKind::audio; });
  listed.renditions.emplace_back(*track).is_default = true;
  return format_master_playlist(listed, claims.plain_rendition);
}

/// In a plain link, `name` stands for one segment, for those of a keyframe interval, or as in "interval-3-5.m4s" for
/// those of an interval and of the earlier ones that decoding it needs. In audio, "interval-to-84.m4s" stands for
/// segment 84 and the earlier ones of its interval.
SegmentRange parse_plain_name(const std::string& name, const Timeline& timeline, RenditionKind kind) {
  if (kind == RenditionKind::audio && name.starts_with(audio_preroll_prefix)) {
    const SegmentIndex last =
        parse_segment_name(name.substr(audio_preroll_prefix.size()), timeline.get_segment_count(), kind);
    const SegmentIndex earliest =
        timeline.find_segment(std::max(timeline.get_segment_start_s(last) - max_link_preroll_s, 0.0));
    return {std::max(timeline.find_preceding_seek_point(last), earliest), last + 1};
  }
  if (kind != RenditionKind::video || !name.starts_with(interval_name_prefix)) {
    const SegmentIndex index = parse_segment_name(name, timeline.get_segment_count(), kind);
    return {index, index + 1};
  }
  const std::span<const SegmentIndex> points = timeline.get_seek_points();
  const std::string numbers = name.substr(interval_name_prefix.size());
  const std::size_t dash = numbers.find('-');
  const std::string last_name = dash == std::string::npos ? numbers : numbers.substr(dash + 1);
  const std::int64_t last = parse_segment_name(last_name, std::ssize(points), kind).value;
  const std::int64_t first =
      dash == std::string::npos ? last : parse_segment_name(numbers.substr(0, dash) + ".m4s", last, kind).value;
  if (timeline.get_segment_start_s(points[first]) < timeline.get_segment_start_s(points[last]) - max_link_preroll_s) {
    throw Error(ErrorCode::not_found, fmt::format("'{:.100}' has over {} s of pre-roll", name, max_link_preroll_s));
  }
  return {points[first], last + 1 < std::ssize(points) ? points[last + 1] : timeline.get_end()};
}

/// Returns the segments of `name`, and those of them that it hides: in "interval-3-5-from-41.m4s", all before 41.
std::pair<SegmentRange, SegmentRange> parse_preroll_name(const std::string& name, const Timeline& timeline,
                                                         RenditionKind kind) {
  const std::size_t offset = name.find(first_shown_separator);
  if (offset == std::string::npos) {
    return {parse_plain_name(name, timeline, kind), {}};
  }
  const SegmentRange range = parse_plain_name(name.substr(0, offset) + ".m4s", timeline, kind);
  return {range,
          {range.begin, parse_segment_name(name.substr(offset + first_shown_separator.size()), range.end.value, kind)}};
}

std::string format_preroll_name(const Timeline& timeline, Preroll preroll, SegmentIndex point) {
  const std::span<const SegmentIndex> points = timeline.get_seek_points();
  const bool hides_segments = preroll.first_shown != preroll.decoding_start;
  return fmt::format("{}{}-{}{}.m4s", interval_name_prefix,
                     std::ranges::lower_bound(points, preroll.decoding_start) - points.begin(),
                     std::ranges::lower_bound(points, point) - points.begin(),
                     hides_segments ? fmt::format("{}{}", first_shown_separator, preroll.first_shown) : "");
}

HttpResponse make_temporary_redirect(const std::string& location) {
  return {307, {{"Location", location}, {"Cache-Control", "no-store"}}};
}

HttpResponse make_media_response(const ApiRequest& request, const std::string& content_type, const Bytes& body) {
  auto [response, range] = make_range_response(request.http, content_type, std::ssize(body));
  if (range) {
    response.body = body.slice(range->begin, range->size());
  }
  return response;
}

/// Returns the redirect by which a plain link's player continues after `error` for segment `index`, or throws `error`.
HttpResponse redirect_after_error(const ApiRequest& request, const Error& error, RenditionKind kind,
                                  SegmentIndex index) {
  const bool is_damaged = error.get_code() == ErrorCode::source_damaged;
  if (kind == RenditionKind::audio && is_damaged) {
    // Without the audio, players stall or end the picture too.
    return make_retry_redirect(error, fmt::format("../gap.m4s?audio_index={}", index));
  }
  if (is_damaged && identify_player(request.http).ends_track_after_refusals) {
    return make_retry_redirect(error, fmt::format("../gap.{}", get_segment_extension(kind)));
  }
  if (!is_end_of_hold(error)) {
    throw Error(error);
  }
  return make_retry_redirect(error, request.path_parameters.at("segment"));
}

}  // namespace

HttpResponse make_retry_redirect(const Error& error, const std::string& segment_name) {
  HttpResponse response = refuse_request(error);
  response.status = 307;
  response.headers["Location"] = segment_name;
  return response;
}

Task<HttpResponse> MediaApi::get_master_playlist(const ApiRequest& request) {
  const auto [id, film] = co_await viewing_api_.resolve_viewing(request);
  const PlayerTraits player = identify_player(request.http);
  const PlainListing listing = make_listing(request, id.claims);
  if (listing.has_intervals() && (listing.start_s == 0 || !player.ignores_start_tag)) {
    plain_links_.record_opening(id);
  }
  if (id.claims.plain_rendition && player.needs_dash) {
    co_return make_media_response(request, "application/dash+xml",
                                  Bytes(format_dash_manifest((co_await load_timeline(request, film))->info, listing)));
  }
  std::string playlist = format_requested_master_playlist(request, id.claims, film->info);
  if (listing.start_s > 0 && player.ignores_start_tag) {
    std::int64_t start_ms = get_start_ms(request);
    if (listing.has_intervals()) {
      // VLC drops the frames of a pre-roll at its start as late, so all playlists begin at a real keyframe.
      const auto complete = co_await load_timeline(request, film);
      if (const std::optional<double> earlier_s =
              co_await plain_links_.find_earlier_start_s(complete, listing.start_s)) {
        start_ms = std::llround(std::ceil(*earlier_s * 1000));
      }
    }
    boost::replace_all(playlist, "/index.m3u8", fmt::format("/index.m3u8?start_ms={}", start_ms));
  } else if (listing.start_s > 0) {
    playlist += fmt::format("#EXT-X-START:TIME-OFFSET={:.3f},PRECISE=YES\n", listing.start_s);
  }
  co_return make_media_response(request, playlist_type, Bytes(std::move(playlist)));
}

Task<HttpResponse> MediaApi::get_link_file(const ApiRequest& request) {
  const auto [id, film] = co_await viewing_api_.resolve_viewing(request);
  const std::string url = viewing_api_.make_link_url(id, "master.m3u8", get_start_ms(request));
  co_return make_link_file_response(film->title, format_link_file(film->title, url));
}

Task<HttpResponse> MediaApi::get_media_playlist(const ApiRequest& request) {
  const auto [id, film] = co_await viewing_api_.resolve_viewing(request);
  const RenditionKind kind = get_requested_rendition(request, id.claims, film->info).kind;
  const auto complete = co_await load_timeline(request, film);
  co_return make_media_response(
      request, playlist_type,
      Bytes(format_media_playlist(complete->info.timeline, kind, make_listing(request, id.claims))));
}

Task<HttpResponse> MediaApi::get_init_segment(const ApiRequest& request) {
  const TimePoint deadline = loop_.now() + hold_timeout_;
  const auto [id, film] = co_await viewing_api_.resolve_viewing(request);
  const Rendition& rendition = get_requested_rendition(request, id.claims, film->info);
  if (rendition.kind == RenditionKind::subtitles) {
    throw Error(ErrorCode::not_found, "subtitles have no init segment");
  }
  const auto loaded =
      start_task(loop_, indexes_.load_init_segment(film->make_track(rendition.id), request.disconnected));
  try {
    co_return make_media_response(request, get_content_type(rendition.kind), co_await loaded.get(deadline));
  } catch (const Error& error) {
    throw loaded.is_ready() ? error : Error(ErrorCode::hold_timeout, "the init segment is being made again");
  }
}

Task<HttpResponse> MediaApi::get_segment(const ApiRequest& request) {
  const TimePoint deadline = loop_.now() + std::min(hold_timeout_, identify_player(request.http).max_hold);
  const auto [id, film] = co_await viewing_api_.resolve_viewing_locally(request);
  const Generation generation = id.claims.plain_rendition ? first_generation : parse_generation(request);
  const Rendition& rendition = get_requested_rendition(request, id.claims, film->info);
  const std::string& name = request.path_parameters.at("segment");
  SegmentRequest segment{id, film, {film->make_track(rendition.id)}, generation, deadline, request.disconnected};
  if (id.claims.plain_rendition) {
    co_return co_await get_plain_segment(request, std::move(segment), rendition.kind);
  }
  segment.key.index = parse_segment_name(name, film->info.timeline.get_segment_count(), rendition.kind);
  const double send_rate = delivery_.get_send_rate(segment);
  HttpResponse response =
      make_media_response(request, get_content_type(rendition.kind), co_await delivery_.deliver_segment(segment));
  response.max_bytes_per_second = send_rate;
  co_return response;
}

Task<HttpResponse> MediaApi::get_plain_segment(const ApiRequest& request, SegmentRequest segment, RenditionKind kind) {
  const std::string& name = request.path_parameters.at("segment");
  try {
    segment.film = co_await indexes_.load_timeline(segment.film, segment.deadline, request.disconnected);
    const Timeline& timeline = segment.film->info.timeline;
    const auto [range, hidden] = parse_preroll_name(name, timeline, kind);
    const SourceFormat format{kind == RenditionKind::video && name.starts_with(interval_name_prefix) &&
                                  identify_player(request.http).needs_positive_offsets,
                              hidden, kind == RenditionKind::audio && range.size() > 1};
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
    if (kind == RenditionKind::audio) {
      segment.key.index = range.end - 1;
      // libavformat seeks each track by itself, and mpv's keyframe seek would play the picture without sound until
      // then.
      if (plain_links_.record_audio_request(segment) < range.begin && identify_player(request.http).is_mpv) {
        co_return make_temporary_redirect(fmt::format("{}{}.m4s", audio_preroll_prefix, segment.key.index));
      }
    }
    // Any other range needs the interval's size.
    const std::string_view byte_range = get_header(request.http.headers, "range");
    if (range.size() > 1 && identify_player(request.http).is_mpv && (byte_range.empty() || byte_range == "bytes=0-")) {
      HttpResponse response{200, {{"Content-Type", get_content_type(kind)}, {"Cache-Control", "no-store"}}};
      response.stream = co_await plain_links_.stream_range(segment, range, format);
      co_return co_await plain_links_.begin_response(segment, std::move(response));
    }
    if (range.size() > 1) {
      MeasuredRange measured = co_await plain_links_.measure_range(segment, range, format);
      auto [response, selected] = make_range_response(request.http, get_content_type(kind), measured.total_size);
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
    co_return co_await plain_links_.begin_response(segment,
                                                   make_media_response(request, get_content_type(kind), bytes));
  } catch (const Error& error) {
    co_return redirect_after_error(request, error, kind, segment.key.index);
  }
}

Task<HttpResponse> MediaApi::get_subtitle_gap(const ApiRequest& request) {
  co_await viewing_api_.resolve_viewing(request);
  co_return make_media_response(request, get_content_type(RenditionKind::subtitles),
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
    co_return make_media_response(request, get_content_type(RenditionKind::audio),
                                  make_silent_segment(timeline, checked_index));
  }
  // An empty box of free space.
  co_return make_media_response(request, get_content_type(RenditionKind::video), Bytes("\0\0\0\10free"s));
}

Task<HttpResponse> MediaApi::explain_wait(const ApiRequest& request) {
  const auto [id, film] = co_await viewing_api_.resolve_viewing(request);
  const auto complete = co_await load_timeline(request, film);
  co_return make_json_response(co_await delivery_.explain_wait(id, complete->info.timeline));
}

}  // namespace playhead
