#pragma once

#include <string>

namespace playhead {

/// Returns the .torrent file at an http or https `url`, or the magnet link to which it redirects. Throws an Error that
/// names only the server, because the rest of the URL may hold a passkey.
std::string download_torrent(std::string url);

}  // namespace playhead
