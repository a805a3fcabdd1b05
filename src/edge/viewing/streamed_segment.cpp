#include "edge/viewing/streamed_segment.hpp"

#include "core/log.hpp"

namespace playhead {

Task<> StreamedSegment::await_delivery(Task<Bytes> delivery) {
  try {
    Bytes segment = co_await std::move(delivery);
    if (fragments_ && !fragments_->is_prefix_of(segment.view())) {
      log_error("fragment_mismatch", {{"fragments_size", fragments_->get_size()}, {"saved_size", segment.size()}});
      throw Error(ErrorCode::internal, "the fragments of a streamed response differ from the saved segment");
    }
    saved_.set_value(std::move(segment));
  } catch (const std::exception&) {
    saved_.set_exception(std::current_exception());
  }
  fragments_.reset();
  delivery_ended_.request_stop();
}

void StreamedSegment::set_fragments(std::shared_ptr<const PartialSegment> fragments) {
  if (!fragments_) {
    fragments_ = std::move(fragments);
    has_fragments_.set_value();
  }
}

Task<std::optional<Bytes>> StreamedSegment::wait_for_first_part() {
  first_part_ = co_await read_part(0);
  co_return first_part_.empty() ? std::optional(saved_.get_result()) : std::nullopt;
}

Task<> StreamedSegment::write_parts(BodyStream::Writer write) {
  std::size_t sent_size = 0;
  for (Bytes part = std::exchange(first_part_, {}); !part.empty(); part = co_await read_part(sent_size)) {
    sent_size += part.size();
    co_await write(std::move(part));
  }
  const Bytes segment = saved_.get_result();
  if (sent_size < segment.size()) {
    // A slow client may have delayed this part since the delivery authorized it.
    co_await authorize_();
    co_await write(segment.slice(sent_size));
  }
}

Task<Bytes> StreamedSegment::read_part(std::size_t offset) {
  Bytes part;
  try {
    co_await has_fragments_.get(no_deadline, delivery_ended_.get_token());
    if (const std::shared_ptr<const PartialSegment> fragments = fragments_) {
      part = co_await fragments->read_bytes(offset, no_deadline, delivery_ended_.get_token());
    }
  } catch (const Error&) {
    if (!saved_.is_ready()) {
      throw;
    }
  }
  if (saved_.is_ready()) {
    co_return Bytes();
  }
  co_await authorize_();
  co_return part;
}

}  // namespace playhead
