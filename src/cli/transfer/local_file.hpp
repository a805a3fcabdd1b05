#pragma once

#include <filesystem>
#include <functional>
#include <span>

#include <sys/stat.h>

#include "core/file.hpp"
#include "swarm/torrent_pieces.hpp"

// Each function throws std::system_error, with the path in its message.
namespace playhead {

/// Receives the number of bytes that have been processed. It may be called on any thread.
using ProgressCallback = std::function<void(std::int64_t)>;

/// A regular file that is open for reading. Threads may share it.
class LocalFile {
 public:
  explicit LocalFile(std::filesystem::path path);

  std::int64_t get_size() const { return size_; }
  /// Appends `size` bytes to `output`. It also throws if the file has fewer.
  void read_range(std::int64_t offset, std::int64_t size, std::string& output) const;
  /// Returns whether the file has been written to since it was opened.
  bool has_changed() const { return query_version() != version_; }
  bool has_grown() const { return query_status().st_size > size_; }

  struct PieceHashes {
    /// See HashedFile::piece_hashes.
    std::string hashes;
    /// Where the first run of `upload_piece_size` zeros begins, at any alignment.
    std::optional<std::int64_t> zero_run_offset;
  };
  /// The result for a large file is cached below $XDG_CACHE_HOME until its status changes, so that a repeated import
  /// does not read it again.
  PieceHashes hash_pieces(const ProgressCallback& on_progress) const;
  /// Returns that of the first `size` bytes, in hexadecimal.
  std::string compute_sha256(std::int64_t size, const ProgressCallback& on_progress) const;

  struct Comparison {
    /// The bytes of this file that have passed a hash.
    ByteSet matching_bytes;
    bool has_mismatch = false;
  };
  /// Compares the pieces that lie wholly within the torrent's file `file_index`, which has this file's size.
  Comparison compare_pieces(const TorrentPieces& pieces, int file_index, const ProgressCallback& on_progress) const;

 private:
  void read_exactly(std::int64_t offset, std::span<char> output) const;
  /// The result is valid until this thread's next call.
  std::string_view read_into_buffer(std::int64_t offset, std::int64_t size) const;
  struct stat query_status() const;
  /// Returns the size and the times of the last changes.
  std::string query_version() const;

  std::filesystem::path path_;
  FileDescriptor descriptor_;
  std::string version_ = query_version();
  std::int64_t size_ = 0;
  /// The device and the inode.
  std::string identity_;
  /// A further change could have the same timestamp.
  bool has_recent_change_ = false;
};

}  // namespace playhead
