#include "cli/transfer/file_checks.hpp"

#include "cli/transfer/declared_size.hpp"
#include "import/incomplete_file.hpp"
#include "media/release/release_file.hpp"

namespace playhead {

void require_unchanged(const LocalFile& file) {
  if (file.has_changed()) {
    throw Error(ErrorCode::conflict, "it is being written to");
  }
}

bool is_media_file(const std::filesystem::path& path) {
  const FileKind kind = guess_file_kind({.path = path});
  // A video that is given by its name may have any extension.
  return kind == FileKind::video || kind == FileKind::audio || kind == FileKind::unknown;
}

void require_complete(const std::string& path, const LocalFile& file, const LocalFile::PieceHashes& hashes) {
  if (const std::int64_t size = is_media_file(path) ? read_declared_size(file) : 0; size > file.get_size()) {
    throw make_incomplete_file_error(path,
                                     fmt::format("it has {} bytes, and its header declares {}", file.get_size(), size));
  }
  require_no_zero_run(path, hashes.zero_run_offset);
}

}  // namespace playhead
