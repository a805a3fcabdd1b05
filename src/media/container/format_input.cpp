#include "media/container/format_input.hpp"

namespace playhead {

FormatInput::FormatInput(BlockCache& source)
    : source_(source),
      io_(avio_alloc_context(static_cast<std::uint8_t*>(av_malloc(BlockCache::block_size)), BlockCache::block_size, 0,
                             this, read_source, nullptr, seek_source)) {
  install_libav_log_handler();
}

const AVInputFormat* FormatInput::probe_format() {
  constexpr unsigned maximum_probe_size = 64 << 10;
  const AVInputFormat* input_format = nullptr;
  check_source(av_probe_input_buffer2(io_.get(), &input_format, "", nullptr, 0, maximum_probe_size));
  return input_format;
}

int FormatInput::open_format(const AVInputFormat& input_format, int flags) {
  // Otherwise a short seek reads the bytes that it skips.
  io_->direct = 1;
  avio_seek(io_.get(), 0, SEEK_SET);
  AVFormatContext* format = avformat_alloc_context();
  format->pb = io_.get();
  format->flags |= flags;
  format->opaque = static_cast<DamageListener*>(this);
  // A demuxer drops index entries when its index outgrows this size.
  format->max_index_size = std::numeric_limits<int>::max();
  const int result = avformat_open_input(&format, "", &input_format, nullptr);
  format_.reset(format);
  return check_source(result);
}

int FormatInput::check_source(int result) {
  if (source_failure_) {
    std::rethrow_exception(std::exchange(source_failure_, nullptr));
  }
  return result;
}

int FormatInput::read_source(void* opaque, std::uint8_t* buffer, int size) {
  auto& self = *static_cast<FormatInput*>(opaque);
  int count = 0;
  try {
    if (!self.source_failure_) {
      count = static_cast<int>(self.read_available_bytes().copy(reinterpret_cast<char*>(buffer), size));
    }
  } catch (...) {
    self.source_failure_ = std::current_exception();
  }
  self.position_ += count;
  // A failure is reported as the end of the file, because the next seek clears only that state.
  return count > 0 ? count : AVERROR_EOF;
}

std::int64_t FormatInput::seek_source(void* opaque, std::int64_t offset, int whence) {
  auto& self = *static_cast<FormatInput*>(opaque);
  return whence == AVSEEK_SIZE ? self.source_.get_size() : self.position_ = offset;
}

void FormatInput::free_io_context(AVIOContext** context) {
  av_free((*context)->buffer);
  avio_context_free(context);
}

std::string_view FormatInput::read_available_bytes() {
  const std::int64_t overlay_position = position_ - overlay_.offset;
  if (overlay_position < 0) {
    return source_.read_block_suffix(position_).substr(0, -overlay_position);
  }
  return overlay_position < std::ssize(overlay_.bytes) ? std::string_view(overlay_.bytes).substr(overlay_position)
                                                       : source_.read_block_suffix(position_);
}

}  // namespace playhead
