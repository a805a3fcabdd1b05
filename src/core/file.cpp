#include "core/file.hpp"

#include <array>

#include <fcntl.h>
#include <unistd.h>

#include "core/error.hpp"

namespace playhead {

FileDescriptor::~FileDescriptor() {
  if (descriptor_ >= 0) {
    ::close(descriptor_);
  }
}

FileDescriptor open_file(const std::filesystem::path& path, int flags, unsigned mode) {
  const int descriptor = ::open(path.c_str(), flags | O_CLOEXEC, mode);
  if (const int error = errno; descriptor < 0) {
    throw std::system_error(error, std::generic_category(), "cannot open " + path.string());
  }
  return FileDescriptor(descriptor);
}

void write_all(int descriptor, std::string_view content) {
  while (!content.empty()) {
    content.remove_prefix(
        check_system_call(TEMP_FAILURE_RETRY(::write(descriptor, content.data(), content.size())), "write"));
  }
}

std::string read_file(const std::filesystem::path& path) {
  const FileDescriptor file = open_file(path, O_RDONLY);
  const std::string operation = "cannot read " + path.string();
  std::string content;
  std::array<char, 65536> buffer{};
  while (const ssize_t size = check_system_call(::read(file.get(), buffer.data(), buffer.size()), operation)) {
    content.append(buffer.data(), size);
  }
  return content;
}

void write_file(const std::filesystem::path& path, std::string_view content) {
  write_all(open_file(path, O_WRONLY | O_CREAT | O_TRUNC).get(), content);
}

std::filesystem::path get_executable_directory() {
  return std::filesystem::read_symlink("/proc/self/exe").parent_path();
}

}  // namespace playhead
