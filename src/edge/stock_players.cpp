#include "edge/stock_players.hpp"

#include <algorithm>

#include <fmt/format.h>

namespace playhead {

PlayerTraits identify_player(const HttpRequest& request) {
  const std::string_view user_agent = get_header(request.headers, "user-agent");
  if (user_agent.starts_with("AppleCoreMedia/")) {
    // It gives up on a segment after about one target duration, which is at least 6 s.
    return {.max_hold = 5s};
  }
  if (user_agent.starts_with("Lavf/") || user_agent.starts_with("libmpv") || user_agent.starts_with("mpv ")) {
    return {.needs_dash = true, .ignores_start_tag = true, .needs_positive_offsets = true};
  }
  return {.ignores_start_tag = user_agent.starts_with("VLC/") || user_agent.starts_with("Kodi/")};
}

std::string format_link_file(std::string title, const std::string& playlist_url) {
  std::ranges::replace_if(title, [](unsigned char character) { return character < ' '; }, ' ');
  return fmt::format("#EXTM3U\n#EXTINF:-1,{}\n{}\n", title, playlist_url);
}

}  // namespace playhead
