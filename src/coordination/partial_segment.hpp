#pragma once

#include "core/bytes.hpp"
#include "core/future.hpp"

namespace playhead {

/// The first fragments of a segment that is being encoded. They derive from verified source and are final, so every
/// encoder of the segment yields the same bytes, and one may continue where another has failed.
class PartialSegment {
 public:
  explicit PartialSegment(EventLoop& loop) : appended_(loop) {}

  /// `bytes` begin at `offset`, which must not exceed get_size(). Those that it already has are skipped.
  void append_bytes(std::size_t offset, const Bytes& bytes);
  /// Waits for the byte at `offset`, and returns all from there on, or none at `deadline`.
  Task<Bytes> read_bytes(std::size_t offset, TimePoint deadline, std::stop_token stop) const;
  std::size_t get_size() const { return size_; }
  /// Returns whether `segment` begins with these bytes.
  bool is_prefix_of(std::string_view segment) const;

 private:
  std::vector<Bytes> parts_;
  std::size_t size_ = 0;
  Condition appended_;
};

}  // namespace playhead
