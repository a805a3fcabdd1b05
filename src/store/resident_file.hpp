#pragma once

#include <optional>

#include "core/bytes.hpp"
#include "core/file.hpp"

namespace playhead {

/// A file that is wholly in the page cache. Neither opening nor reading it waits for the disk, so threads that must not
/// block may do both.
class ResidentFile {
 public:
  /// Returns whether the file system of `directory` answers from the kernel's caches, unlike NFS or FUSE. It blocks.
  static bool is_supported(const std::filesystem::path& directory);
  /// Returns nullopt unless the kernel has cached `path` and its `size` bytes. Linux before 5.12 cannot tell.
  static std::optional<ResidentFile> try_open(const std::string& path, std::size_t size);

  /// Returns a private copy, or nullopt if a page has been evicted since, or the file has another size.
  std::optional<Bytes> try_read() const;

 private:
  ResidentFile(FileDescriptor file, std::size_t size) : file_(std::move(file)), size_(size) {}

  FileDescriptor file_;
  std::size_t size_;
};

}  // namespace playhead
