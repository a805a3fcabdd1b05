#pragma once

#include "library/film_copies.hpp"
#include "media/release/release_file.hpp"
#include "swarm/torrent_pieces.hpp"

namespace playhead {

/// The unit of an upload: consecutive chunks of one of the files that the library stores.
struct UploadPart {
  /// An index of FilmLayout::get_stored_files().
  std::size_t stored_file = 0;
  SegmentRange chunks;
};

/// Which bytes the body of a part has besides those of its chunks.
enum class PartScope {
  /// All of each piece that overlaps them, so every byte is verified.
  whole_pieces,
  /// Only those of the stored file. A piece that it shares with another file is not verified, so this is for a sender
  /// that has a checksum of its own, as a backup does.
  own_file,
};

/// Relates the files of a film's torrent to the chunks in which the library stores them. It does no I/O and is
/// immutable, so threads may share it.
class FilmLayout {
 public:
  /// `torrent` must have its metainfo and the film's choice of files. Throws ErrorCode::invalid_torrent.
  FilmLayout(const FilmId& film, const TorrentDescription& torrent);

  const TorrentPieces& get_pieces() const { return pieces_; }
  /// The film's source, and then the files beside it.
  const std::vector<SourceFile>& get_stored_files() const { return stored_files_; }
  /// Returns the torrent's files that are concatenated in a stored file.
  const ReleaseFiles& get_members(std::size_t stored_file) const { return members_.at(stored_file); }
  const ReleaseFile& get_file(int file_index) const;

  /// Returns the parts that contain `missing_chunks`. Those that indexing reads first come first.
  std::vector<UploadPart> list_parts(const CopyChunks& missing_chunks) const;
  /// Returns the part that begins with `first_chunk`. Throws ErrorCode::not_found.
  UploadPart get_part(std::size_t stored_file, SegmentIndex first_chunk) const;
  /// Returns what the body of `part` is a concatenation of.
  std::vector<FileExtent> list_body_extents(const UploadPart& part, PartScope scope) const;
  /// Verifies `body`, and returns the content of each chunk of `part`. Throws ErrorCode::bad_request for a wrong size,
  /// ErrorCode::source_damaged for wrong content, and ErrorCode::conflict if the torrent lacks a hash.
  std::vector<Bytes> extract_chunks(const UploadPart& part, PartScope scope, const Bytes& body) const;

 private:
  std::vector<FileExtent> list_extents(std::size_t stored_file, SegmentRange chunks) const;
  PieceSet find_pieces(const UploadPart& part) const;

  TorrentPieces pieces_;
  ReleaseFiles files_;
  std::vector<SourceFile> stored_files_;
  std::vector<ReleaseFiles> members_;
  std::int64_t chunks_per_part_;
};

}  // namespace playhead
