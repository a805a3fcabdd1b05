#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/bytes.hpp"
#include "core/ids.hpp"

namespace playhead {

/// What a host needs to join a film's swarm.
struct TorrentDescription {
  /// The .torrent file; empty until the metadata of `magnet` has been fetched.
  Bytes metainfo;
  std::string magnet;
  /// The chosen file of a multi-file torrent; if absent, the largest with a common video extension.
  std::optional<int> file_index;
  /// The files that follow that one in the film's source: the other parts of a DVD title, and audio files. They are
  /// chosen once, with the film's file, because stored chunks and indexes depend on the source's size.
  std::vector<int> appended_file_indexes;
};

/// Validates `torrent` without I/O. A magnet link and its .torrent file give the same film. Throws
/// ErrorCode::invalid_torrent with the cause.
FilmId identify_torrent(const TorrentDescription& torrent);

}  // namespace playhead
