#pragma once

#include <optional>

#include "core/bytes.hpp"
#include "core/error.hpp"
#include "store/disk.hpp"

namespace playhead {

/// Content with a checksum that also covers its name, so that it cannot be mistaken for other content.
struct ChecksummedBytes {
  Bytes bytes;
  std::uint64_t checksum = 0;
  /// The content comes from a file that is intact but for its version field, and should be written again.
  bool has_damaged_version = false;
};

ChecksummedBytes attach_checksum(std::string_view name, Bytes bytes);

/// A later release wrote the file. The functions below throw this instead of reading or replacing it. The message
/// names only the file and its directory, because a viewer may be told it.
class UnknownVersionError : public Error {
 public:
  UnknownVersionError(const std::filesystem::path& path, std::uint32_t version);

  const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

/// Writes a versioned header and `content` with write_file_durably().
void write_checksummed_file(Disk& disk, const std::filesystem::path& durable_directory,
                            const std::filesystem::path& path, const ChecksummedBytes& content);

/// Returns a verified private copy, which later damage to the file cannot change. Returns nullopt if the file is
/// missing, unreadable, damaged or written under another `name`. Throws std::system_error for
/// failures that say nothing about the file, such as a lack of descriptors.
std::optional<ChecksummedBytes> read_checksummed_file(const std::filesystem::path& path, std::string_view name);
/// Returns nullopt only for proven damage: the whole file has been read, and fails its checksum. Throws
/// std::system_error if it is missing or cannot be read.
std::optional<ChecksummedBytes> read_checksummed_file(Disk& disk, const std::filesystem::path& path,
                                                      std::string_view name);

/// Returns the bytes after the header of `file`, or nullopt unless all of it is intact and of this release's version.
std::optional<Bytes> extract_intact_bytes(const Bytes& file, std::string_view name);

/// Reads only the header, if there is one. Call it before removing a file that has not been read.
void require_known_version(const std::filesystem::path& path);

/// Returns the size of the file that holds `content`.
std::int64_t get_file_size(const ChecksummedBytes& content);

}  // namespace playhead
