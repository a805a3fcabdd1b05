#include "media/container/demux/track_run_filter.hpp"

#include "media/container/demux/box_reader.hpp"

namespace playhead {
namespace {

using namespace std::string_view_literals;

/// The box's type, version and flags, which the sample count follows.
constexpr std::size_t box_header_size = 8;
constexpr std::uint32_t per_sample_field_flags = 0xF00;
/// 87 s of PCM at 48 kHz, which libavformat indexes in about a second.
constexpr std::int64_t max_run_sample_count = 1 << 22;

bool is_header_of_default_samples(std::string_view bytes) {
  return bytes.size() >= box_header_size && bytes.starts_with("trun") &&
         (get_box_field(bytes, 1) & per_sample_field_flags) == 0;
}

}  // namespace

std::string_view TrackRunFilter::filter_bytes(std::int64_t offset, std::string_view bytes) {
  std::string window = offset == tail_end_ ? tail_ : "";
  if (is_header_of_default_samples(window) && !accept_sample_count(offset)) {
    bytes = "\0\0\0\0"sv;
  }
  const std::size_t tail_size = window.size();
  window += bytes;
  for (std::size_t index = window.find("trun"); index != std::string::npos; index = window.find("trun", index + 1)) {
    if (index + box_header_size > tail_size && is_header_of_default_samples(std::string_view(window).substr(index))) {
      window.resize(index + box_header_size);
    }
  }
  bytes = bytes.substr(0, window.size() - tail_size);
  tail_ = window.substr(window.size() - std::min(window.size(), box_header_size));
  tail_end_ = offset + std::ssize(bytes);
  return bytes;
}

bool TrackRunFilter::accept_sample_count(std::int64_t offset) {
  if (accepted_offsets_.contains(offset)) {
    return true;
  }
  const std::int64_t count = get_box_field(source_.read_range({offset, offset + 4}), 0);
  // A sample has at least one byte.
  if (count > std::min(max_run_sample_count, source_.get_size() - sample_count_)) {
    return false;
  }
  accepted_offsets_.insert(offset);
  sample_count_ += count;
  return true;
}

}  // namespace playhead
