#pragma once

#include <fcntl.h>
#include <unistd.h>

#include "core/error.hpp"
#include "core/file.hpp"
#include "media/source_reader.hpp"

namespace playhead {

/// A complete source file on disk. It is thread-safe.
class FileSourceReader final : public SourceReader {
 public:
  explicit FileSourceReader(const std::filesystem::path& path)
      : file_(open_file(path, O_RDONLY)), size_(static_cast<std::int64_t>(std::filesystem::file_size(path))) {}

  std::int64_t get_size() const override { return size_; }
  std::size_t read(std::int64_t offset, std::span<char> buffer) override {
    return check_system_call(::pread(file_.get(), buffer.data(), buffer.size(), offset), "read the source file");
  }

 private:
  FileDescriptor file_;
  std::int64_t size_;
};

}  // namespace playhead
