#pragma once

#include "core/file.hpp"
#include "media/release/release_file.hpp"
#include "media/source_reader.hpp"

namespace playhead {

/// A complete source file on disk, whose directory stands for its torrent. read() is thread-safe.
class FileSourceReader final : public SourceReader {
 public:
  explicit FileSourceReader(const std::filesystem::path& path);

  std::int64_t get_size() const override { return film_.size; }
  std::size_t read(std::int64_t offset, std::span<char> buffer) override;

  /// Makes the two functions below find the files beside the film.
  void scan_directory();
  std::vector<Sidecar> list_sidecars() override;
  Bytes load_file(int file_index) override;

 private:
  FileDescriptor file_;
  ReleaseFile film_;
  ReleaseFiles files_;
};

}  // namespace playhead
