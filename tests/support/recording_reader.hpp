#pragma once

#include <functional>

#include "core/interval_set.hpp"
#include "media/source_reader.hpp"

namespace playhead {

inline std::int64_t count_bytes(const auto& ranges) {
  std::int64_t byte_count = 0;
  for (const ByteRange& range : ranges) {
    byte_count += range.size();
  }
  return byte_count;
}

/// Records what is read from another reader.
class RecordingReader final : public SourceReader {
 public:
  explicit RecordingReader(SourceReader& source) : source_(source) {}

  std::int64_t get_size() const override { return source_.get_size(); }
  void prefetch(std::int64_t offset, std::int64_t size) override { requested_bytes.insert({offset, offset + size}); }
  std::vector<Sidecar> list_sidecars() override { return source_.list_sidecars(); }

  std::size_t read(std::int64_t offset, std::span<char> buffer) override {
    const std::size_t count = source_.read(offset, buffer.first(std::min(buffer.size(), get_read_limit())));
    const ByteRange range{offset, offset + static_cast<std::int64_t>(count)};
    unannounced_read_count += requested_bytes.contains(range) ? 0 : 1;
    read_bytes.insert(range);
    requested_bytes.insert(range);
    return count;
  }

  /// Called before each read. It may throw.
  std::function<std::size_t()> get_read_limit = [] { return SIZE_MAX; };
  ByteSet read_bytes;
  /// The bytes that were read or prefetched.
  ByteSet requested_bytes;
  /// Each of these reads costs a round trip to the swarm.
  int unannounced_read_count = 0;

 private:
  SourceReader& source_;
};

}  // namespace playhead
