#pragma once

#include <optional>
#include <string>

#include "core/bytes.hpp"
#include "core/ids.hpp"

namespace playhead {

/// What a host needs to join a film's swarm.
struct TorrentDescription {
  /// The .torrent file; empty until the metadata of `magnet` has been fetched.
  Bytes metainfo;
  std::string magnet;
  /// The chosen file of a multi-file torrent; the main video if absent.
  std::optional<int> file_index;
};

struct TorrentIdentity {
  FilmId film;
  /// Valid UTF-8.
  std::string title;
};

/// Validates `torrent` without I/O. A magnet link and its .torrent file give the same film. Throws
/// ErrorCode::invalid_torrent with the cause.
TorrentIdentity identify_torrent(const TorrentDescription& torrent);

}  // namespace playhead
