#pragma once

#include <string>

namespace playhead {

/// Returns an .m3u file with one entry. `title` cannot add lines to it.
std::string format_link_file(std::string title, const std::string& playlist_url);

}  // namespace playhead
