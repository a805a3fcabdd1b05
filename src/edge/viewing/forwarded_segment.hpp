#pragma once

#include "core/future.hpp"
#include "net/http/http.hpp"

namespace playhead {

/// The body of an ordinary response, which begins while most of its segment is still on the way from another host.
///
/// The body ends regularly only if it consists of exactly the segment's bytes. Any other end is an exception, for
/// which the server resets the connection.
class ForwardedSegment {
 public:
  ForwardedSegment(EventLoop& loop, ByteAdmitter admit_bytes)
      : admit_bytes_(std::move(admit_bytes)), first_part_(loop), rest_(loop) {}

  /// See FetchOptions::on_head. Only the first call counts.
  void set_head(Bytes head, std::int64_t segment_size);
  /// Awaits `fetch`, during which set_head() may be called. If that has been called and `fetch` then finds no segment,
  /// awaits `refetch` instead.
  Task<> await_segment(Task<std::optional<Bytes>> fetch, Task<Bytes> refetch);

  /// It gets empty bytes when the head arrives, and otherwise the result of `fetch`.
  const Future<std::optional<Bytes>>& get_first_part() const { return first_part_; }
  /// Returns nullopt unless there is a head.
  std::optional<std::int64_t> get_segment_size() const { return segment_size_; }
  /// Call it once, and only if there is a head.
  Task<> write_parts(BodyStream::Writer write);

 private:
  ByteAdmitter admit_bytes_;
  Future<std::optional<Bytes>> first_part_;
  /// Released when it is written, because the server limits only the memory of what it has yet to send.
  Bytes head_;
  std::size_t head_size_ = 0;
  std::uint64_t head_checksum_ = 0;
  std::optional<std::int64_t> segment_size_;
  Future<Bytes> rest_;
};

}  // namespace playhead
