#pragma once

#include "coordination/partial_segment.hpp"
#include "net/http/http.hpp"

namespace playhead {

/// The body of one response: the fragments of a segment while it is encoded, and then the rest of the saved segment.
///
/// The body ends regularly only after the segment has been saved, and only if it consists of exactly the saved bytes.
/// Any other end is an exception, for which the server resets the connection.
class StreamedSegment {
 public:
  /// Throws unless the request may still get bytes.
  using Authorizer = std::function<Task<>()>;

  StreamedSegment(EventLoop& loop, Authorizer authorize)
      : authorize_(std::move(authorize)), saved_(loop), has_fragments_(loop) {}

  /// Awaits `delivery`, which returns the saved segment once it has authorized the request itself.
  Task<> await_delivery(Task<Bytes> delivery);
  /// Only the first call counts, because the bytes that were sent are compared with the saved ones.
  void set_fragments(std::shared_ptr<const PartialSegment> fragments);

  /// Returns the saved segment, or nullopt if an authorized first part is ready before it. Throws like the delivery.
  Task<std::optional<Bytes>> wait_for_first_part();
  /// Call it after wait_for_first_part() has returned nullopt.
  Task<> write_parts(BodyStream::Writer write);

 private:
  /// Returns the authorized fragments from `offset` on, or none once the delivery has ended.
  Task<Bytes> read_part(std::size_t offset);

  Authorizer authorize_;
  Future<Bytes> saved_;
  std::stop_source delivery_ended_;
  Future<> has_fragments_;
  /// Released when the delivery ends, so that a slow client keeps no call to the encoder host alive.
  std::shared_ptr<const PartialSegment> fragments_;
  Bytes first_part_;
};

}  // namespace playhead
