#pragma once

#include <string>

namespace playhead {

/// The digests of a torrent's info dictionary. At least one is known.
struct InfoHashes {
  static constexpr std::size_t wire_size = 20;

  /// SHA-1; empty for a v2 torrent.
  std::string v1;
  /// SHA-256; empty for a v1 torrent.
  std::string v2;

  /// Returns the hash under which the host announces the torrent and greets peers.
  std::string get_primary() const { return v1.empty() ? get_truncated_v2() : v1; }
  std::string get_truncated_v2() const { return v2.substr(0, wire_size); }
};

}  // namespace playhead
