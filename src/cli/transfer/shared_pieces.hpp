#pragma once

#include "cli/transfer/fleet_client.hpp"

namespace playhead {

/// Verifies the pieces that `file` shares with its neighbours in a v1 torrent, from the local files that `find_file`
/// returns. Throws MissingFileError, ErrorCode::source_damaged or std::system_error.
void require_shared_pieces(const TorrentDescription& torrent, const FileExtent& file,
                           const decltype(UploadSource::find_file)& find_file);

}  // namespace playhead
