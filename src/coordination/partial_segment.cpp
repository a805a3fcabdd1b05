#include "coordination/partial_segment.hpp"

namespace playhead {

void PartialSegment::append_bytes(std::size_t offset, const Bytes& bytes) {
  if (offset > size_) {
    throw std::logic_error(fmt::format("a fragment at offset {} leaves a gap after {} bytes", offset, size_));
  }
  if (offset + bytes.size() > size_) {
    size_ += parts_.emplace_back(bytes.slice(size_ - offset)).size();
    appended_.notify_all();
  }
}

Task<Bytes> PartialSegment::read_bytes(std::size_t offset, TimePoint deadline, std::stop_token stop) const {
  while (size_ <= offset) {
    if (!co_await appended_.wait(deadline, stop)) {
      co_return Bytes();
    }
  }
  auto part = parts_.begin();
  for (; offset >= part->size(); ++part) {
    offset -= part->size();
  }
  if (part + 1 == parts_.end()) {
    co_return part->slice(offset);
  }
  std::string joined(part->view().substr(offset));
  while (++part != parts_.end()) {
    joined += part->view();
  }
  co_return Bytes(std::move(joined));
}

bool PartialSegment::is_prefix_of(std::string_view segment) const {
  for (const Bytes& part : parts_) {
    if (!segment.starts_with(part.view())) {
      return false;
    }
    segment.remove_prefix(part.size());
  }
  return true;
}

}  // namespace playhead
