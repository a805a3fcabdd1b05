#pragma once

#include <string>

#include "media/source_reader.hpp"
#include "sim/workload/workload.hpp"

namespace playhead::sim {

/// The largest request that peers serve, and the size of a v2 Merkle leaf.
inline constexpr std::int64_t block_size = 16 * 1024;
inline constexpr std::size_t sha1_size = 20;
inline constexpr std::size_t sha256_size = 32;

/// Returns how many units of `unit_size` cover `size` bytes.
constexpr std::int64_t count_units(std::int64_t size, std::int64_t unit_size) {
  return (size + unit_size - 1) / unit_size;
}

/// Concatenated digests. A member is empty if the torrent version does not use it.
struct ContentHashes {
  std::string piece_sha1;
  std::string block_sha256;

  bool operator==(const ContentHashes&) const = default;
};

/// Reads `content` from one thread per allowed core.
ContentHashes compute_content_hashes(SourceReader& content, const TorrentSpec& spec);

/// Like compute_content_hashes(), through a cache in $XDG_CACHE_HOME/playhead-sim that processes may share.
/// `fingerprint` identifies the bytes of `content`. A damaged entry is computed again.
ContentHashes load_or_compute_content_hashes(SourceReader& content, const TorrentSpec& spec,
                                             std::string_view fingerprint);

}  // namespace playhead::sim
