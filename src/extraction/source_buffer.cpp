#include "extraction/source_buffer.hpp"

#include "source/whole_file.hpp"

namespace playhead {
namespace {

constexpr std::int64_t maximum_buffered_size = 256 << 20;
constexpr std::int64_t maximum_fetch_size = 8 << 20;
constexpr std::int64_t maximum_prefetch_range_count = 4096;

[[noreturn]] void throw_missing_bytes() { throw Error(ErrorCode::cancelled, "the job's source has not been fetched"); }

}  // namespace

Task<Bytes> SourceBuffer::read(ByteRange range, std::stop_token /*stop*/) {
  if (range.empty() || range.begin < 0) {
    throw std::out_of_range(fmt::format("cannot read [{}, {})", range.begin, range.end));
  }
  if (const auto next = chunks_.upper_bound(range.begin); next != chunks_.begin()) {
    if (const auto& [offset, bytes] = *std::prev(next); range.begin - offset < std::ssize(bytes)) {
      co_return bytes.slice(range.begin - offset, range.size());
    }
  }
  const std::int64_t end = std::max(range.end, prefetched_.find_first_missing(range.begin));
  missing_range_ = {range.begin, range.begin + std::min(end - range.begin, maximum_fetch_size)};
  throw_missing_bytes();
}

void SourceBuffer::prefetch(ByteRange range) {
  if (std::ranges::distance(prefetched_) < maximum_prefetch_range_count) {
    prefetched_.insert(range);
  }
}

Bytes SourceBuffer::get_file(int file_index) {
  if (!files_.contains(file_index)) {
    missing_file_index_ = file_index;
    throw_missing_bytes();
  }
  return files_.at(file_index);
}

Task<> SourceBuffer::fetch_missing_bytes(ByteDemand read_priority, std::stop_token stop) {
  Bytes bytes;
  if (missing_file_index_) {
    bytes = co_await fetch_file(*missing_file_index_, read_priority, stop);
    files_[*missing_file_index_] = bytes;
  } else {
    read_priority.range = *missing_range_;
    bytes = (co_await source_->read(read_priority, false, stop)).bytes;
    chunks_[missing_range_->begin] = bytes;
  }
  buffered_size_ += std::ssize(bytes);
  if (bytes.empty() || buffered_size_ > maximum_buffered_size) {
    throw Error(ErrorCode::source_damaged, fmt::format("a job reads past the end of the source, or more than {} MiB",
                                                       maximum_buffered_size >> 20));
  }
  missing_range_.reset();
  missing_file_index_.reset();
}

Task<Bytes> SourceBuffer::fetch_file(int file_index, ByteDemand read_priority, std::stop_token stop) {
  const auto file = source_manager_.open_file(film_, co_await catalogue_.load_torrent(film_), file_index);
  // A large file, such as bitmap subtitles, must not take the swarm from the picture.
  if ((co_await file->wait_for_metadata(stop)).size > maximum_small_sidecar_size &&
      std::exchange(read_priority.urgency, Urgency::speculative) == Urgency::speculative) {
    throw Error(ErrorCode::not_planned, fmt::format("no viewer has asked for the large file {}", file_index));
  }
  co_return co_await read_whole_file(file, read_priority, stop);
}

}  // namespace playhead
