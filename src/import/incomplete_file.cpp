#include "import/incomplete_file.hpp"

#include <fmt/format.h>

#include "media/release/release_file.hpp"

namespace playhead {

ZeroMargins measure_zero_margins(std::string_view piece) {
  const std::size_t first = piece.find_first_not_of('\0');
  if (first == std::string_view::npos) {
    return {std::ssize(piece), std::ssize(piece)};
  }
  return {static_cast<std::int64_t>(first), static_cast<std::int64_t>(piece.size() - 1 - piece.find_last_not_of('\0'))};
}

std::optional<std::int64_t> find_zero_run(std::span<const ZeroMargins> pieces) {
  std::int64_t preceding_count = 0;
  for (std::int64_t offset = 0; const ZeroMargins& piece : pieces) {
    if (preceding_count + piece.leading_count >= upload_piece_size) {
      return offset - preceding_count;
    }
    preceding_count = piece.trailing_count;
    offset += upload_piece_size;
  }
  return std::nullopt;
}

Error make_incomplete_file_error(const std::string& path, const std::string& cause) {
  return {ErrorCode::source_damaged, fmt::format("{} is incomplete: {}", path, cause), {{"reason", "incomplete_file"}}};
}

void require_no_zero_run(const std::string& path, std::optional<std::int64_t> offset) {
  if (offset && get_extension({.path = path}) != "wav") {
    throw make_incomplete_file_error(
        path, fmt::format("{} MiB from offset {} are zeros, as in an unfinished download or copy",
                          upload_piece_size >> 20, *offset));
  }
}

void require_no_zero_piece(const HashedFile& file) {
  static const std::string zero_hash = hash_upload_piece("");
  if (file.piece_hashes == zero_hash) {
    throw make_incomplete_file_error(file.path, "all its bytes are zeros, as in an unfinished download or copy");
  }
  for (std::int64_t index = 0; index < file.size / upload_piece_size; ++index) {
    if (file.piece_hashes.compare(index * piece_hash_size, piece_hash_size, zero_hash) == 0) {
      require_no_zero_run(file.path, index * upload_piece_size);
    }
  }
}

}  // namespace playhead
