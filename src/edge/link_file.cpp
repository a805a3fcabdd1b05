#include "edge/link_file.hpp"

#include <algorithm>

#include <fmt/format.h>

namespace playhead {

std::string format_link_file(std::string title, const std::string& playlist_url) {
  std::ranges::replace_if(title, [](unsigned char character) { return character < ' '; }, ' ');
  return fmt::format("#EXTM3U\n#EXTINF:-1,{}\n{}\n", title, playlist_url);
}

}  // namespace playhead
