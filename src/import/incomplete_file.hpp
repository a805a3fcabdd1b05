#pragma once

#include <optional>
#include <span>

#include "core/error.hpp"
#include "swarm/upload_torrent.hpp"

// A download or a copy that has allocated its file leaves zeros where it has not written. No encoder writes
// `upload_piece_size` of them in a row.
namespace playhead {

/// The numbers of zeros with which a piece begins and ends.
struct ZeroMargins {
  std::int64_t leading_count = 0;
  std::int64_t trailing_count = 0;
};

ZeroMargins measure_zero_margins(std::string_view piece);
/// Returns the offset of the first run of `upload_piece_size` zeros in the file that has these pieces.
std::optional<std::int64_t> find_zero_run(std::span<const ZeroMargins> pieces);

Error make_incomplete_file_error(const std::string& path, const std::string& cause);
/// Throws that error if there is an `offset`, unless the file is uncompressed audio, whose silence is zeros.
void require_no_zero_run(const std::string& path, std::optional<std::int64_t> offset);
/// The same for the zeros that hashes reveal: a whole piece, or a whole file.
void require_no_zero_piece(const HashedFile& file);

}  // namespace playhead
