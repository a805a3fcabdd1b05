#pragma once

#include <optional>

#include "core/bytes.hpp"
#include "store/disk.hpp"

namespace playhead {

/// Content with a checksum that also covers its name, so that it cannot be mistaken for other content.
struct ChecksummedBytes {
  Bytes bytes;
  std::uint64_t checksum = 0;
};

ChecksummedBytes attach_checksum(std::string_view name, Bytes bytes);

/// Writes a versioned header and `content` with write_file_durably().
void write_checksummed_file(Disk& disk, const std::filesystem::path& durable_directory,
                            const std::filesystem::path& path, const ChecksummedBytes& content);

/// Returns a verified private copy, which later damage to the file cannot change. Returns nullopt if the file is
/// missing, unreadable, damaged, of another version or written under another `name`. Throws std::system_error for
/// failures that say nothing about the file, such as a lack of descriptors.
std::optional<ChecksummedBytes> read_checksummed_file(const std::filesystem::path& path, std::string_view name);

/// Returns the size of the file that holds `content`.
std::int64_t get_file_size(const ChecksummedBytes& content);

}  // namespace playhead
