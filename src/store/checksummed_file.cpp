#include "store/checksummed_file.hpp"

#include <array>
#include <fstream>

#include <boost/endian/arithmetic.hpp>

#include "core/error.hpp"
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

/// Returns the header of a file of `file_size` bytes that begins with `prefix`, or throws if it is of a later version.
///
/// Only the magic and the version keep their offsets in every version. The next version, which no single flipped bit
/// gives, may also keep this header. Those after it must move the size, so with the size in place they are damage.
Header parse_header(const std::filesystem::path& path, std::string_view prefix, std::size_t file_size) {
  Header header({});
  const auto magic = header.magic;
  prefix.copy(reinterpret_cast<char*>(&header), sizeof header);
  const bool has_version = prefix.size() >= sizeof magic + sizeof header.version && header.magic == magic;
  const bool has_size = prefix.size() >= sizeof header && header.size == file_size - sizeof header;
  if (has_version && header.version > format_version &&
      header.version <= (has_size ? format_version + 1 : maximum_future_version)) {
    throw UnknownVersionError(path, header.version);
  }
  return header;
}

}  // namespace

UnknownVersionError::UnknownVersionError(const std::filesystem::path& path, std::uint32_t version)
    : Error(ErrorCode::internal,
            fmt::format("{} has format version {}, and this release reads version {}; run the release that wrote it",
                        (path.parent_path().filename() / path.filename()).string(), version, format_version)),
      path_(path) {}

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
  try {
    return read_checksummed_file(get_system_disk(), path, name);
  } catch (const std::system_error& error) {
    if (is_resource_shortage(error) || error.code() == std::errc::permission_denied) {
      throw;
    }
  }
  return std::nullopt;
}

std::optional<ChecksummedBytes> read_checksummed_file(Disk& disk, const std::filesystem::path& path,
                                                      std::string_view name) {
  const Bytes file = disk.read_file(path);
  Header header = parse_header(path, file.view(), file.size());
  if (file.size() < sizeof(Header)) {
    return std::nullopt;
  }
  ChecksummedBytes content = attach_checksum(name, file.slice(sizeof(Header)));
  content.has_damaged_version = std::exchange(header.version, format_version) != format_version;
  return header.view() == Header(content).view() ? std::optional(content) : std::nullopt;
}

std::optional<Bytes> extract_intact_bytes(const Bytes& file, std::string_view name) {
  const ChecksummedBytes content = attach_checksum(name, file.slice(std::min(file.size(), sizeof(Header))));
  return file.view().starts_with(Header(content).view()) ? std::optional(content.bytes) : std::nullopt;
}

void require_known_version(const std::filesystem::path& path) {
  std::array<char, sizeof(Header)> prefix{};
  if (std::ifstream file(path, std::ios::binary); file) {
    std::error_code error;
    parse_header(path, std::string_view(prefix.data(), file.read(prefix.data(), prefix.size()).gcount()),
                 std::filesystem::file_size(path, error));
  }
}

std::int64_t get_file_size(const ChecksummedBytes& content) {
  return static_cast<std::int64_t>(sizeof(Header) + content.bytes.size());
}

}  // namespace playhead
