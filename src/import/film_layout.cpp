#include "import/film_layout.hpp"

#include <numeric>

#include "swarm/torrent_contents.hpp"

namespace playhead {
namespace {

constexpr std::int64_t minimum_part_size = 8 << 20;
/// With the largest pieces, a body then has two of them, which `http.max_upload_bytes` allows by default.
constexpr std::int64_t maximum_part_size = 32 << 20;
/// A body can have one piece more than its part.
constexpr std::int64_t pieces_per_part = 2;

/// A concatenation of extents.
class Body {
 public:
  Body(std::vector<FileExtent> extents, std::string_view content) : extents_(std::move(extents)), content_(content) {
    const std::int64_t size =
        std::transform_reduce(extents_.begin(), extents_.end(), 0L, std::plus(), std::mem_fn(&FileExtent::size));
    if (size != std::ssize(content)) {
      throw Error(ErrorCode::bad_request, fmt::format("the body has {} bytes; expected {}", content.size(), size));
    }
  }

  /// Returns an empty view if the body lacks a part of `extent`.
  std::string_view find_content(const FileExtent& extent) const {
    for (std::int64_t position = 0; const FileExtent& own : extents_) {
      if (own.file_index == extent.file_index && own.offset <= extent.offset &&
          extent.offset + extent.size <= own.offset + own.size) {
        return content_.substr(position + extent.offset - own.offset, extent.size);
      }
      position += own.size;
    }
    return {};
  }

  /// The same for consecutive extents of the torrent, which are consecutive in the body too.
  std::string_view find_content(const std::vector<FileExtent>& extents) const {
    if (std::ranges::any_of(extents, [this](const FileExtent& extent) { return find_content(extent).empty(); })) {
      return {};
    }
    return {find_content(extents.front()).begin(), find_content(extents.back()).end()};
  }

 private:
  std::vector<FileExtent> extents_;
  std::string_view content_;
};

}  // namespace

FilmLayout::FilmLayout(const FilmId& film, const TorrentDescription& torrent)
    : pieces_(torrent),
      stored_files_(list_film_files(film, torrent)),
      chunks_per_part_(std::clamp(pieces_per_part * pieces_.get_piece_size(), minimum_part_size, maximum_part_size) /
                       source_chunk_size) {
  TorrentContents contents = inspect_torrent(torrent);
  files_ = std::move(contents.files);
  for (const SourceFile& file : stored_files_) {
    members_.push_back({file.index ? get_file(*file.index) : contents.source_file.value()});
  }
  for (const int index : torrent.appended_file_indexes) {
    members_.front().push_back(get_file(index));
  }
}

const ReleaseFile& FilmLayout::get_file(int file_index) const {
  const auto found = std::ranges::lower_bound(files_, file_index, {}, &ReleaseFile::index);
  if (found == files_.end() || found->index != file_index) {
    throw Error(ErrorCode::not_found, fmt::format("the torrent has no file with index {}", file_index));
  }
  return *found;
}

std::vector<UploadPart> FilmLayout::list_parts(const CopyChunks& missing_chunks) const {
  std::vector<UploadPart> parts;
  for (std::size_t index = 0; index < stored_files_.size(); ++index) {
    const auto missing = missing_chunks.find(stored_files_[index].get_name());
    const SegmentIndex end = missing == missing_chunks.end() ? SegmentIndex() : stored_files_[index].get_chunks().end;
    for (SegmentIndex first_chunk; first_chunk < end; first_chunk = first_chunk + chunks_per_part_) {
      if (const UploadPart part = get_part(index, first_chunk);
          missing->second.find_gaps(part.chunks) != std::vector{part.chunks}) {
        parts.push_back(part);
      }
    }
  }
  std::ranges::sort(parts, {}, [this](const UploadPart& part) {
    const bool is_inner = part.chunks.begin.value > 0 && part.chunks.end < stored_files_.front().get_chunks().end;
    return std::tuple(part.stored_file == 0, is_inner && part.stored_file == 0, part.stored_file, part.chunks.begin);
  });
  return parts;
}

UploadPart FilmLayout::get_part(std::size_t stored_file, SegmentIndex first_chunk) const {
  if (stored_file >= stored_files_.size() || !stored_files_[stored_file].get_chunks().contains(first_chunk) ||
      first_chunk.value % chunks_per_part_ != 0) {
    throw Error(ErrorCode::not_found, fmt::format("the film has no part {}-{}", stored_file, first_chunk));
  }
  return {stored_file,
          stored_files_[stored_file].get_chunks().intersect({first_chunk, first_chunk + chunks_per_part_})};
}

std::vector<FileExtent> FilmLayout::list_extents(std::size_t stored_file, SegmentRange chunks) const {
  const ByteRange range = get_source_chunk_range(chunks, stored_files_.at(stored_file).size);
  std::vector<FileExtent> extents;
  for (std::int64_t position = 0; const ReleaseFile& member : members_.at(stored_file)) {
    if (const ByteRange overlap = range.intersect({position, position + member.size}); !overlap.empty()) {
      extents.push_back({member.index, overlap.begin - position, overlap.size()});
    }
    position += member.size;
  }
  return extents;
}

PieceSet FilmLayout::find_pieces(const UploadPart& part) const {
  PieceSet pieces;
  for (const FileExtent& extent : list_extents(part.stored_file, part.chunks)) {
    pieces.insert(pieces_.find_pieces(extent));
  }
  return pieces;
}

std::vector<FileExtent> FilmLayout::list_body_extents(const UploadPart& part, PartScope scope) const {
  const auto is_in_scope = [&](const FileExtent& extent) {
    return scope == PartScope::whole_pieces ||
           std::ranges::count(members_.at(part.stored_file), extent.file_index, &ReleaseFile::index) > 0;
  };
  std::vector<FileExtent> extents;
  for (const PieceRange pieces : find_pieces(part)) {
    std::ranges::copy_if(pieces_.list_extents(pieces), std::back_inserter(extents), is_in_scope);
  }
  return extents;
}

std::vector<Bytes> FilmLayout::extract_chunks(const UploadPart& part, PartScope scope, const Bytes& body) const {
  const Body received(list_body_extents(part, scope), body.view());
  for (const PieceRange pieces : find_pieces(part)) {
    for (PieceIndex piece = pieces.begin; piece < pieces.end; ++piece) {
      const std::vector<FileExtent> extents = pieces_.list_extents({piece, piece + 1});
      const std::string_view content = received.find_content(extents);
      if (!pieces_.has_hash(piece) && scope == PartScope::whole_pieces) {
        throw Error(ErrorCode::conflict, "the film's torrent has no piece hashes; add its .torrent file first");
      }
      if (pieces_.has_hash(piece) && !content.empty() && !pieces_.check_piece(piece, content)) {
        throw Error(ErrorCode::source_damaged,
                    fmt::format("the {} bytes from offset {} of {} do not match the torrent's hash", content.size(),
                                extents.front().offset, get_file(extents.front().file_index).path.string()));
      }
    }
  }
  std::vector<Bytes> chunks;
  for (SegmentIndex chunk = part.chunks.begin; chunk < part.chunks.end; ++chunk) {
    const std::vector<FileExtent> extents = list_extents(part.stored_file, {chunk, chunk + 1});
    if (extents.size() == 1) {
      chunks.push_back(body.slice(received.find_content(extents.front()).data() - body.data(), extents.front().size));
      continue;
    }
    std::string content;
    for (const FileExtent& extent : extents) {
      content += received.find_content(extent);
    }
    chunks.emplace_back(std::move(content));
  }
  return chunks;
}

}  // namespace playhead
