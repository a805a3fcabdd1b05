#include "media/file_source_reader.hpp"

#include <fcntl.h>
#include <unistd.h>

#include "media/release/sidecar_files.hpp"

namespace playhead {

FileSourceReader::FileSourceReader(const std::filesystem::path& path)
    : files_{{0, std::filesystem::absolute(path), static_cast<std::int64_t>(std::filesystem::file_size(path))}} {
  append_part(files_.front());
}

std::size_t FileSourceReader::read(std::int64_t offset, std::span<char> buffer) {
  const auto part =
      std::ranges::upper_bound(parts_, offset, {}, [](const Part& candidate) { return candidate.range.end; });
  return part == parts_.end()
             ? 0
             : check_system_call(::pread(part->file.get(), buffer.data(), buffer.size(), offset - part->range.begin),
                                 "read the source file");
}

void FileSourceReader::scan_directory() {
  using Iterator = std::filesystem::recursive_directory_iterator;
  const ReleaseFile film = files_.front();
  for (Iterator entry(film.path.parent_path(), std::filesystem::directory_options::skip_permission_denied);
       entry != Iterator(); ++entry) {
    if (entry.depth() == maximum_sidecar_depth) {
      entry.disable_recursion_pending();
    }
    // The size of anything but a regular file is -1.
    std::error_code ignored;
    if (const auto size = static_cast<std::int64_t>(entry->file_size(ignored));
        size > 0 && entry->path() != film.path) {
      files_.push_back({static_cast<int>(files_.size()), entry->path(), size});
    }
  }
  const std::vector<int> appended_indexes = list_appended_file_indexes(files_, film);
  for (const int index : appended_indexes) {
    append_part(files_[index]);
  }
  sidecars_ = find_sidecars(files_, film, appended_indexes);
}

void FileSourceReader::append_part(const ReleaseFile& file) {
  const std::int64_t offset = parts_.empty() ? 0 : get_size();
  parts_.push_back({open_file(file.path, O_RDONLY), {offset, offset + file.size}});
}

Bytes FileSourceReader::load_file(int file_index) { return Bytes(read_file(files_.at(file_index).path)); }

}  // namespace playhead
