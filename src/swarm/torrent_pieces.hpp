#pragma once

#include <memory>

#include "core/interval_set.hpp"
#include "swarm/torrent_description.hpp"
#include "swarm/torrent_layout.hpp"

namespace playhead {

/// A range of one file of a torrent.
struct FileExtent {
  int file_index = 0;
  std::int64_t offset = 0;
  std::int64_t size = 0;

  bool operator==(const FileExtent&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FileExtent, file_index, offset, size)

/// Maps a torrent's files to its pieces, and verifies bytes that come from elsewhere than its swarm. It is immutable,
/// so threads may share it.
class TorrentPieces {
 public:
  /// `torrent` must have its metainfo. Throws ErrorCode::invalid_torrent.
  explicit TorrentPieces(const TorrentDescription& torrent);

  std::int64_t get_piece_size() const;
  /// Returns the pieces that overlap `extent`.
  PieceRange find_pieces(const FileExtent& extent) const;
  /// Returns what `pieces` consist of, without padding.
  std::vector<FileExtent> list_extents(PieceRange pieces) const;
  /// False for a v2 torrent that lacks its piece layers, as one from a magnet link does.
  bool has_hash(PieceIndex piece) const;
  /// `content` is the concatenation of the piece's extents. Requires has_hash().
  bool check_piece(PieceIndex piece, std::string_view content) const;

 private:
  struct State;
  std::shared_ptr<const State> state_;
};

}  // namespace playhead
