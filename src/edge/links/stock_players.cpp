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

}  // namespace

PlayerTraits identify_player(const HttpRequest& request) {
  const std::string_view user_agent = get_header(request.headers, "user-agent");
  if (user_agent.starts_with("AppleCoreMedia/")) {
    // It gives up on a segment after about one target duration, which is at least 6 s.
    return {.max_hold = 5s};
  }
  if (const bool is_mpv = user_agent.starts_with("libmpv") || user_agent.starts_with("mpv ");
      is_mpv || user_agent.starts_with("Lavf/")) {
    return {.needs_dash = true,
            .ignores_start_tag = true,
            .needs_positive_offsets = true,
            .is_mpv = is_mpv,
            .resumes_file = is_mpv};
  }
  const bool is_vlc = user_agent.starts_with("VLC/");
  // A script, such as hls.js, cannot set Accept-Encoding.
  const bool is_chromium_player = user_agent.find("Chrome/") != std::string_view::npos &&
                                  get_header(request.headers, "accept-encoding").ends_with("identity;q=1, *;q=0");
  return {.ignores_start_tag = is_vlc || is_chromium_player || user_agent.starts_with("Kodi/"),
          .follows_redirect_after_seek = !is_vlc,
          .ends_track_after_refusals = is_vlc};
}

std::string format_link_file(std::string title, const std::string& url, double start_s) {
  std::string text = fmt::format("#EXTM3U\n#EXTINF:-1,{}\n", replace_control_characters(std::move(title)));
  if (start_s > 0) {
    text += fmt::format("#EXTVLCOPT:start-time={:.3f}\n", start_s);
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
