#pragma once

#include <cstdint>
#include <span>

#include "core/bytes.hpp"
#include "core/error.hpp"
#include "media/sidecar.hpp"

namespace playhead {

/// Blocking random access to a film's source file, for the processes that parse it.
class SourceReader {
 public:
  virtual ~SourceReader() = default;

  virtual std::int64_t get_size() const = 0;
  /// Blocks until the byte at `offset` has arrived, then copies the bytes that are there, up to the size of `buffer`.
  /// Returns their count, which is 0 only at the end of the file. Throws Error if the job is cancelled or fails.
  virtual std::size_t read(std::int64_t offset, std::span<char> buffer) = 0;
  /// Announces that `size` bytes at `offset` will be read, so that they download together. Does not block.
  virtual void prefetch(std::int64_t /*offset*/, std::int64_t /*size*/) {}

  virtual std::vector<Sidecar> list_sidecars() { return {}; }
  /// Blocks until the whole of a file beside the film has arrived.
  virtual Bytes load_file(int file_index) {
    throw Error(ErrorCode::not_found, fmt::format("the source has no file {}", file_index));
  }
};

/// One of the files of which a source consists.
class SourceSlice final : public SourceReader {
 public:
  /// `source` must outlive this.
  SourceSlice(SourceReader& source, ByteRange range) : source_(source), range_(range) {}

  std::int64_t get_size() const override { return range_.size(); }
  std::size_t read(std::int64_t offset, std::span<char> buffer) override {
    return source_.read(range_.begin + offset, buffer.first(std::clamp(get_size() - offset, 0L, std::ssize(buffer))));
  }
  void prefetch(std::int64_t offset, std::int64_t size) override {
    source_.prefetch(range_.begin + offset, std::min(size, get_size() - offset));
  }

 private:
  SourceReader& source_;
  ByteRange range_;
};

}  // namespace playhead
