#include "media/file_source_reader.hpp"

#include <fcntl.h>
#include <unistd.h>

#include "media/release/sidecar_files.hpp"

namespace playhead {

FileSourceReader::FileSourceReader(const std::filesystem::path& path)
    : file_(open_file(path, O_RDONLY)),
      film_{-1, std::filesystem::absolute(path), static_cast<std::int64_t>(std::filesystem::file_size(path))} {}

std::size_t FileSourceReader::read(std::int64_t offset, std::span<char> buffer) {
  return check_system_call(::pread(file_.get(), buffer.data(), buffer.size(), offset), "read the source file");
}

void FileSourceReader::scan_directory() {
  using Iterator = std::filesystem::recursive_directory_iterator;
  for (Iterator entry(film_.path.parent_path(), std::filesystem::directory_options::skip_permission_denied);
       entry != Iterator(); ++entry) {
    if (entry.depth() == maximum_sidecar_depth) {
      entry.disable_recursion_pending();
    }
    // The size of anything but a regular file is -1.
    std::error_code ignored;
    if (const auto size = static_cast<std::int64_t>(entry->file_size(ignored)); size > 0) {
      files_.push_back({static_cast<int>(files_.size()), entry->path(), size});
    }
  }
}

std::vector<Sidecar> FileSourceReader::list_sidecars() { return find_sidecars(files_, film_); }

Bytes FileSourceReader::load_file(int file_index) { return Bytes(read_file(files_.at(file_index).path)); }

}  // namespace playhead
