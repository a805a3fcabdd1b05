#pragma once

#include "core/bytes.hpp"
#include "core/file.hpp"
#include "core/interval_set.hpp"
#include "core/segment_key.hpp"

namespace playhead {

inline SegmentKey make_test_key(std::int64_t index, const std::string& film = "film") {
  return {{FilmId(film), ProfileId("profile"), RenditionId("720p")}, SegmentIndex(index)};
}

/// Returns 1,000 bytes that differ for each key.
inline Bytes make_test_bytes(const SegmentKey& key) { return Bytes(fmt::format("{:.<1000}", dump_json(key))); }

inline SegmentRange make_segment_range(std::int64_t begin, std::int64_t end) {
  return {SegmentIndex(begin), SegmentIndex(end)};
}

inline void flip_file_byte(const std::filesystem::path& path, std::size_t offset) {
  std::string content = read_file(path);
  content.at(offset) ^= 1;
  write_file(path, content);
}

inline void set_file_version(const std::filesystem::path& path, char version) {
  std::string content = read_file(path);
  content.at(4) = version;
  write_file(path, content);
}

}  // namespace playhead
