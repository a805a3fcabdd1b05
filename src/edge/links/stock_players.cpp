#include "edge/links/stock_players.hpp"

#include <algorithm>

#include <fmt/format.h>

#include "net/url.hpp"

namespace playhead {
namespace {

std::string replace_control_characters(std::string text) {
  std::ranges::replace_if(text, [](unsigned char character) { return character < ' '; }, ' ');
  return text;
}

/// An application can replace libavformat's User-Agent, but rarely changes its other headers.
bool has_libavformat_headers(const HttpHeaders& headers) {
  return get_header(headers, "icy-metadata") == "1" && get_header(headers, "accept") == "*/*" &&
         headers.contains("connection") && !headers.contains("accept-encoding");
}

}  // namespace

PlayerTraits identify_player(const HttpRequest& request) {
  using enum StartMethod;
  const std::string_view user_agent = get_header(request.headers, "user-agent");
  if (user_agent.starts_with("AppleCoreMedia/")) {
    // It gives up on a segment after about one target duration, which is at least 6 s.
    return {.survives_refusal_of_lowest_variant = false,
            .follows_media_redirects = false,
            .needs_single_video_codec = false,
            .has_content_steering = true,
            .max_hold = 5s};
  }
  if (user_agent.starts_with("VLC/")) {
    return {.start_method = link_file,
            .reads_start_from_link_file = true,
            .can_switch = false,
            .follows_redirect_after_seek = false,
            .ends_track_after_refusals = true,
            .all_frames_lead = DecodingLead::none,
            .needs_aligned_variants = true,
            .reads_subtitles_from_link_file = true,
            .empty_entry_reply = EmptyEntryReply::gap};
  }
  if (user_agent.starts_with("GStreamer ")) {
    return {.start_method = shortened_playlists,
            .can_switch = false,
            .all_frames_lead = DecodingLead::minimal,
            .needs_clipped_cues = true,
            .empty_entry_reply = EmptyEntryReply::time_marker};
  }
  const bool is_mpv = user_agent.starts_with("libmpv") || user_agent.starts_with("mpv ");
  const bool is_ffmpeg = user_agent.starts_with("Lavf/");
  const bool is_kodi = user_agent.starts_with("Kodi");
  if (is_mpv || is_ffmpeg || is_kodi || has_libavformat_headers(request.headers)) {
    // Kodi's own builds of FFmpeg lack the DASH demuxer. Debian's package, which Ubuntu shares, uses the system's.
    return {.is_libavformat = true,
            .needs_dash = is_mpv || is_ffmpeg || user_agent.starts_with("KodifromDebian/"),
            .start_method = shortened_playlists,
            .reads_start_from_link_file = is_kodi,
            .can_switch = false,
            .is_mpv = is_mpv,
            .resumes_file = !is_ffmpeg,
            .empty_entry_reply = EmptyEntryReply::refusal};
  }
  const bool is_chromium = user_agent.find("Chrome/") != std::string_view::npos;
  // A script, such as hls.js, cannot set Accept-Encoding. Chromium's own player sets it only for playlists, and
  // requests each segment as a range.
  if (is_chromium && (get_header(request.headers, "accept-encoding").ends_with("identity;q=1, *;q=0") ||
                      get_header(request.headers, "range") == "bytes=0-")) {
    return {.start_method = shortened_playlists,
            .can_switch = false,
            .is_chromium = true,
            .needs_aligned_variants = true,
            .needs_early_body = true,
            .empty_entry_reply = EmptyEntryReply::gap};
  }
  if (user_agent.starts_with("Mozilla/")) {
    // hls.js retries a 503 for half a minute before it switches.
    return {.switch_status = 429,
            .is_chromium = is_chromium,
            .needs_single_video_codec = false,
            .has_content_steering = true,
            .needs_early_body = true};
  }
  return {.is_chromium = is_chromium};
}

std::string format_link_file(std::string title, const std::string& url, double start_s, double duration_s) {
  std::string text = fmt::format("#EXTM3U\n#EXTINF:-1,{}\n", replace_control_characters(std::move(title)));
  if (start_s > 0) {
    text += fmt::format("#EXTVLCOPT:start-time={:.3f}\n", start_s);
  }
  if (start_s > 0 && duration_s > 0) {
    text += fmt::format("#KODIPROP:StartPercent={:.5f}\n", 100 * start_s / duration_s);
  }
  return text + url + "\n";
}

HttpResponse make_link_file_response(const std::string& title, std::string link_file) {
  return {200,
          {{"Content-Type", "audio/x-mpegurl"},
           {"Cache-Control", "no-store"},
           {"Content-Disposition", fmt::format("attachment; filename*=UTF-8''{}.m3u", encode_url_component(title))}},
          Bytes(std::move(link_file))};
}

}  // namespace playhead
