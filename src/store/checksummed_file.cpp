#include "store/checksummed_file.hpp"

#include <array>
#include <fstream>

#include <boost/endian/arithmetic.hpp>
#include <fcntl.h>
#include <unistd.h>

#include "core/error.hpp"
#include "core/file.hpp"
#include "core/hash.hpp"

namespace playhead {
namespace {

constexpr std::uint32_t format_version = 1;
/// A higher number in the version field is damage.
constexpr std::uint32_t maximum_future_version = 1000;

struct Header {
  explicit Header(const ChecksummedBytes& content) : size(content.bytes.size()), checksum(content.checksum) {}

  std::string_view view() const { return {reinterpret_cast<const char*>(this), sizeof(Header)}; }

  std::array<char, 4> magic{'P', 'L', 'H', 'D'};
  boost::endian::little_uint32_t version = format_version;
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

/// `content` is a prefix of the file. Only the magic and the version keep their offsets in every version.
void require_known_version(const std::filesystem::path& path, std::string_view content) {
  Header header({});
  const auto magic = header.magic;
  if (content.size() >= sizeof magic + sizeof header.version) {
    content.copy(reinterpret_cast<char*>(&header), sizeof header);
    if (header.magic == magic && header.version > format_version && header.version <= maximum_future_version) {
      throw UnknownVersionError(path, header.version);
    }
  }
}

}  // namespace

UnknownVersionError::UnknownVersionError(const std::filesystem::path& path, std::uint32_t version)
    : Error(ErrorCode::internal,
            fmt::format("{} has format version {}, and this release reads version {}; run the release that wrote it",
                        path.string(), version, format_version)) {}

ChecksummedBytes attach_checksum(std::string_view name, Bytes bytes) {
  const std::uint64_t checksum = compute_checksum(bytes.view(), compute_checksum(name));
  return {std::move(bytes), checksum};
}

void write_checksummed_file(Disk& disk, const std::filesystem::path& durable_directory,
                            const std::filesystem::path& path, const ChecksummedBytes& content) {
  require_known_version(path);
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
  require_known_version(path, file.view());
  if (file.size() < sizeof(Header)) {
    return std::nullopt;
  }
  const ChecksummedBytes content = attach_checksum(name, file.slice(sizeof(Header)));
  return file.view().starts_with(Header(content).view()) ? std::optional(content) : std::nullopt;
}

void require_known_version(const std::filesystem::path& path) {
  std::array<char, sizeof(Header)> content{};
  std::ifstream file(path, std::ios::binary);
  require_known_version(path, std::string_view(content.data(), file.read(content.data(), content.size()).gcount()));
}

std::int64_t get_file_size(const ChecksummedBytes& content) {
  return static_cast<std::int64_t>(sizeof(Header) + content.bytes.size());
}

}  // namespace playhead
