#pragma once

#include <memory>

#include "core/interval_set.hpp"

namespace playhead {

using PieceIndex = StrongInteger<struct PieceIndexTag>;
using PieceRange = Interval<PieceIndex>;
using PieceSet = IntervalSet<PieceIndex>;

/// The largest request that peers serve, and the size of a leaf of a v2 hash tree.
inline constexpr std::int64_t block_size = 16 * 1024;

/// The position of a file in its torrent, or of all files together. Offsets count from the start of the first file.
struct TorrentLayout {
  std::int64_t piece_size = 0;
  ByteRange file;
  /// The end of the file's last piece, which in a v1 torrent includes the start of the next file.
  std::int64_t data_end = 0;
  /// The padding between the files of a v2 or hybrid torrent, which is no part of any piece. May be null.
  std::shared_ptr<const ByteSet> padding;
  /// Whether blocks can be verified one by one.
  bool has_hash_trees = false;

  PieceIndex find_piece(std::int64_t offset) const { return PieceIndex(offset / piece_size); }

  /// Returns the pieces that overlap `range`.
  PieceRange find_pieces(ByteRange range) const {
    return range.empty() ? PieceRange{} : PieceRange{find_piece(range.begin), find_piece(range.end - 1) + 1};
  }

  ByteRange get_range(PieceRange pieces) const {
    return {pieces.begin.value * piece_size, std::min(pieces.end.value * piece_size, data_end)};
  }
  ByteRange get_range(PieceIndex piece) const {
    const ByteRange range = get_range({piece, piece + 1});
    return padding && padding->contains(range.end - 1) ? padding->find_gaps(range).at(0) : range;
  }

  /// Returns the block that contains `offset`. Blocks count from the start of their piece.
  ByteRange find_block(std::int64_t offset) const {
    return get_range(find_piece(offset)).intersect(find_padded_block(offset));
  }
  /// Like find_block(), but with the padding, which is part of the piece for a v1 peer.
  ByteRange find_padded_block(std::int64_t offset) const {
    const std::int64_t begin = offset - offset % piece_size % block_size;
    return get_range({find_piece(offset), find_piece(offset) + 1}).intersect({begin, begin + block_size});
  }

  /// Both conversions drop the parts outside the file.
  ByteRange to_torrent_range(ByteRange file_range) const {
    const auto convert = [this](std::int64_t offset) { return file.begin + std::clamp(offset, {}, file.size()); };
    return {convert(file_range.begin), convert(file_range.end)};
  }
  ByteRange to_file_range(ByteRange torrent_range) const {
    const ByteRange clipped = torrent_range.intersect(file);
    return {clipped.begin - file.begin, clipped.end - file.begin};
  }
};

}  // namespace playhead
