#pragma once

#include "cli/transfer/local_file.hpp"

// What `playhead add` demands of a local file.
namespace playhead {

/// Throws ErrorCode::conflict if the file has been written to since it was opened.
void require_unchanged(const LocalFile& file);
bool is_media_file(const std::filesystem::path& path);
/// Throws make_incomplete_file_error() if the file is truncated or has unwritten ranges. `path` names it.
void require_complete(const std::string& path, const LocalFile& file, const LocalFile::PieceHashes& hashes);

}  // namespace playhead
