#include "edge/viewing/forwarded_segment.hpp"

#include "core/hash.hpp"
#include "core/log.hpp"

namespace playhead {

void ForwardedSegment::set_head(Bytes head, std::int64_t segment_size) {
  if (!first_part_.is_ready()) {
    head_size_ = head.size();
    head_checksum_ = compute_checksum(head.view());
    head_ = std::move(head);
    segment_size_ = segment_size;
    first_part_.set_value(Bytes());
  }
}

Task<> ForwardedSegment::await_segment(Task<std::optional<Bytes>> fetch, Task<Bytes> refetch) {
  try {
    std::optional<Bytes> fetched = co_await std::move(fetch);
    if (!segment_size_) {
      first_part_.set_value(std::move(fetched));
      co_return;
    }
    Bytes segment = fetched ? *std::move(fetched) : co_await std::move(refetch);
    if (std::ssize(segment) != segment_size_ ||
        compute_checksum(segment.view().substr(0, head_size_)) != head_checksum_) {
      log_error("fragment_mismatch", {{"fragments_size", head_size_}, {"saved_size", segment.size()}});
      throw Error(ErrorCode::internal, "the head of a forwarded response differs from its segment");
    }
    // A slow client keeps the rest in memory while it reads the head.
    rest_.set_value(co_await admit_bytes_(std::exchange(segment, {}).slice(head_size_)));
  } catch (const std::exception&) {
    first_part_.set_exception(std::current_exception());
    rest_.set_exception(std::current_exception());
  }
}

Task<> ForwardedSegment::write_parts(BodyStream::Writer write) {
  co_await write(std::exchange(head_, {}));
  co_await write(co_await rest_.get());
}

}  // namespace playhead
