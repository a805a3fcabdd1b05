#include "cli/transfer/shared_pieces.hpp"

#include "cli/transfer/local_file.hpp"
#include "swarm/torrent_contents.hpp"

namespace playhead {

void require_shared_pieces(const TorrentDescription& torrent, const FileExtent& file,
                           const decltype(UploadSource::find_file)& find_file) {
  const TorrentPieces pieces(torrent);
  const ReleaseFiles files = inspect_torrent(torrent).files;
  const PieceRange range = pieces.find_pieces(file);
  for (const PieceIndex piece : {range.begin, range.end - 1}) {
    const std::vector<FileExtent> extents = pieces.list_extents({piece, piece + 1});
    if (extents.size() == 1 || !pieces.has_hash(piece)) {
      continue;
    }
    std::string content;
    for (const FileExtent& extent : extents) {
      const ReleaseFile& needed = *std::ranges::find(files, extent.file_index, &ReleaseFile::index);
      const std::optional<std::filesystem::path> path = find_file(needed);
      if (!path) {
        throw MissingFileError(needed.path.string());
      }
      LocalFile(*path).read_range(extent.offset, extent.size, content);
    }
    if (!pieces.check_piece(piece, content)) {
      throw Error(ErrorCode::source_damaged, "a piece that it shares with another file does not match the torrent");
    }
  }
}

}  // namespace playhead
