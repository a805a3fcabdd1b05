#pragma once

#include "core/file.hpp"
#include "media/release/release_file.hpp"
#include "media/source_reader.hpp"

namespace playhead {

/// A complete film on disk, whose directory stands for its torrent. read() is thread-safe.
class FileSourceReader final : public SourceReader {
 public:
  explicit FileSourceReader(const std::filesystem::path& path);

  std::int64_t get_size() const override { return parts_.back().range.end; }
  std::size_t read(std::int64_t offset, std::span<char> buffer) override;

  /// Finds the files beside the film: it appends some to the source, and the two functions below return the others.
  void scan_directory();
  std::vector<Sidecar> list_sidecars() override { return sidecars_; }
  Bytes load_file(int file_index) override;

 private:
  struct Part {
    FileDescriptor file;
    ByteRange range;
  };

  void append_part(const ReleaseFile& file);

  /// The film is the first.
  ReleaseFiles files_;
  std::vector<Part> parts_;
  std::vector<Sidecar> sidecars_;
};

}  // namespace playhead
