#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <utility>

namespace playhead {

/// Owns a file descriptor.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept : descriptor_(other.release()) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~FileDescriptor();

  int get() const { return descriptor_; }
  int release() { return std::exchange(descriptor_, -1); }

 private:
  int descriptor_ = -1;
};

// Each function throws std::system_error, with the path in its message where there is one.

/// Calls open(2) with `flags` and O_CLOEXEC.
FileDescriptor open_file(const std::filesystem::path& path, int flags, unsigned mode = 0644);
void write_all(int descriptor, std::string_view content);
std::string read_file(const std::filesystem::path& path);
/// Creates or truncates `path`. The write is neither atomic nor durable.
void write_file(const std::filesystem::path& path, std::string_view content);

std::filesystem::path get_executable_directory();

}  // namespace playhead
