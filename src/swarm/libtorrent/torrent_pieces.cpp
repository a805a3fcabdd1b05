#include "swarm/torrent_pieces.hpp"

#include "swarm/libtorrent/metainfo.hpp"
#include "swarm/verification/torrent_hashes.hpp"

namespace playhead {
namespace {

std::vector<lt::file_slice> list_slices(const lt::file_storage& files, PieceRange pieces) {
  const std::int64_t end = std::min(pieces.end.value * files.piece_length(), files.total_size());
  const std::int64_t size = end - pieces.begin.value * files.piece_length();
  return size > 0 ? files.map_block(lt::piece_index_t(static_cast<int>(pieces.begin.value)), 0, size)
                  : std::vector<lt::file_slice>();
}

}  // namespace

struct TorrentPieces::State {
  lt::add_torrent_params params;
  TorrentHashes hashes{params};

  const lt::file_storage& get_files() const { return params.ti->files(); }
};

TorrentPieces::TorrentPieces(const TorrentDescription& torrent)
    : state_(std::make_shared<const State>(parse_torrent(torrent))) {}

std::int64_t TorrentPieces::get_piece_size() const { return state_->get_files().piece_length(); }

PieceRange TorrentPieces::find_pieces(const FileExtent& extent) const {
  const std::int64_t begin = state_->get_files().file_offset(extent.file_index) + extent.offset;
  return TorrentLayout{get_piece_size()}.find_pieces({begin, begin + extent.size});
}

std::vector<FileExtent> TorrentPieces::list_extents(PieceRange pieces) const {
  std::vector<FileExtent> extents;
  for (const lt::file_slice& slice : list_slices(state_->get_files(), pieces)) {
    if (slice.size > 0 && !state_->get_files().pad_file_at(slice.file_index)) {
      extents.push_back({static_cast<int>(slice.file_index), slice.offset, slice.size});
    }
  }
  return extents;
}

bool TorrentPieces::has_hash(PieceIndex piece) const { return state_->hashes.has_piece_hash(piece); }

bool TorrentPieces::check_piece(PieceIndex piece, std::string_view content) const {
  // TorrentHashes appends the padding at the end of a piece, but a v1 torrent may also have some before a file.
  std::string padded;
  std::int64_t offset = 0;
  for (const lt::file_slice& slice : list_slices(state_->get_files(), {piece, piece + 1})) {
    if (state_->get_files().pad_file_at(slice.file_index) && offset < std::ssize(content)) {
      padded = std::string(content).insert(offset, slice.size, 0);
      content = padded;
    }
    offset += slice.size;
  }
  return state_->hashes.check_piece(piece, content);
}

}  // namespace playhead
