#include "store/checksummed_file.hpp"

#include <array>

#include <boost/endian/arithmetic.hpp>
#include <fcntl.h>
#include <unistd.h>

#include "core/error.hpp"
#include "core/file.hpp"
#include "core/hash.hpp"

namespace playhead {
namespace {

struct Header {
  explicit Header(const ChecksummedBytes& content) : size(content.bytes.size()), checksum(content.checksum) {}

  std::string_view view() const { return {reinterpret_cast<const char*>(this), sizeof(Header)}; }

  std::array<char, 4> magic{'P', 'L', 'H', 'D'};
  boost::endian::little_uint32_t version = 1;
  boost::endian::little_uint64_t size;
  boost::endian::little_uint64_t checksum;
};

/// Unlike read_file(), this copies each byte once: it is on the path of every warm request.
Bytes read_regular_file(const std::filesystem::path& path) {
  const FileDescriptor file = open_file(path, O_RDONLY);
  const auto size = static_cast<std::size_t>(check_system_call(::lseek(file.get(), 0, SEEK_END), "lseek"));
  const auto buffer = std::make_shared_for_overwrite<char[]>(size);  // NOLINT(modernize-avoid-c-arrays)
  const ssize_t read_size = check_system_call(::pread(file.get(), buffer.get(), size, 0), "pread");
  return {buffer, std::string_view(buffer.get(), read_size)};
}

}  // namespace

ChecksummedBytes attach_checksum(std::string_view name, Bytes bytes) {
  const std::uint64_t checksum = compute_checksum(bytes.view(), compute_checksum(name));
  return {std::move(bytes), checksum};
}

void write_checksummed_file(Disk& disk, const std::filesystem::path& durable_directory,
                            const std::filesystem::path& path, const ChecksummedBytes& content) {
  write_file_durably(disk, durable_directory, path, {Header(content).view(), content.bytes.view()});
}

std::optional<ChecksummedBytes> read_checksummed_file(const std::filesystem::path& path, std::string_view name) {
  Bytes file;
  try {
    file = read_regular_file(path);
  } catch (const std::system_error& error) {
    if (error.code().value() != ENOENT && error.code().value() != EIO) {
      throw;
    }
  }
  if (file.size() < sizeof(Header)) {
    return std::nullopt;
  }
  const ChecksummedBytes content = attach_checksum(name, file.slice(sizeof(Header)));
  return file.view().starts_with(Header(content).view()) ? std::optional(content) : std::nullopt;
}

std::int64_t get_file_size(const ChecksummedBytes& content) {
  return static_cast<std::int64_t>(sizeof(Header) + content.bytes.size());
}

}  // namespace playhead
