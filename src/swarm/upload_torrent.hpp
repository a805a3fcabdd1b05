#pragma once

#include <map>
#include <string>
#include <vector>

#include "core/bytes.hpp"

// The torrent of uploaded files. It is a v1 torrent in which padding follows every file, so a file's hashes depend
// neither on its name nor on the other files. It is private and has no tracker, so no host announces it.
namespace playhead {

inline constexpr std::int64_t upload_piece_size = 4 << 20;
inline constexpr std::size_t piece_hash_size = 20;

struct HashedFile {
  /// Relative, with '/' as the separator.
  std::string path;
  std::int64_t size = 0;
  /// The concatenated results of hash_upload_piece().
  std::string piece_hashes;
};

/// Returns the SHA-1 of `piece` followed by zeros up to `upload_piece_size`.
std::string hash_upload_piece(std::string_view piece);

/// The first of `files` has the index 0. Throws ErrorCode::bad_request if a file is empty or lacks hashes.
Bytes make_upload_metainfo(const std::string& name, const std::vector<HashedFile>& files);

/// The inverse of make_upload_metainfo(), but a path is only a name. The keys are the files' indexes in the torrent.
std::map<int, HashedFile> list_upload_files(const Bytes& metainfo);

/// Returns the FilmRecord::upload_digest of a video.
std::string compute_upload_digest(const HashedFile& video);

}  // namespace playhead
