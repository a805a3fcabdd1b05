#include "media/container/demux/format_input.hpp"

#include <set>

#include "media/container/demux/container_kind.hpp"

namespace playhead {
namespace {

constexpr std::int64_t probe_duration_s = 10;
/// These limits apply if the first probe has found no picture, as in a recording that begins long before a keyframe.
constexpr std::int64_t extended_probe_duration_s = 600;
constexpr std::int64_t extended_probe_size = 24 << 20;
/// Holds the frames that a decoder needs after those that have identified a private stream.
constexpr std::int64_t private_probe_margin_size = 256 << 10;

}  // namespace

FormatInput::FormatInput(BlockCache& source, std::optional<ByteRange> range)
    : source_(source),
      range_(range.value_or(ByteRange{0, source.get_size()})),
      io_(avio_alloc_context(static_cast<std::uint8_t*>(av_malloc(BlockCache::block_size)), BlockCache::block_size, 0,
                             this, read_source, nullptr, seek_source)) {
  disable_libav_log();
}

const AVInputFormat* FormatInput::probe_format() {
  const AVInputFormat* input_format = nullptr;
  check_source(av_probe_input_buffer2(io_.get(), &input_format, "", nullptr, 0, 0));
  return input_format;
}

int FormatInput::open_format(const AVInputFormat& input_format, int flags) {
  // Otherwise a short seek reads the bytes that it skips. Some other demuxers compute checksums from the buffer.
  io_->direct = identify_container(&input_format) == Container::other ? 0 : 1;
  track_runs_.reset();
  if (identify_container(&input_format) == Container::mp4) {
    track_runs_.emplace(source_);
  }
  avio_seek(io_.get(), range_.begin, SEEK_SET);
  AVFormatContext* format = avformat_alloc_context();
  format->pb = io_.get();
  format->flags |= flags;
  // No protocol has this name. Nested contexts inherit the list.
  format->protocol_whitelist = av_strdup("none");
  // A demuxer drops index entries when its index outgrows this size.
  format->max_index_size = std::numeric_limits<int>::max();
  const int result = avformat_open_input(&format, "", &input_format, nullptr);
  format_.reset(format);
  return check_source(result);
}

void FormatInput::probe_streams() {
  const auto probe_for = [this](std::int64_t duration_s) {
    format_->fps_probe_size = 0;
    format_->skip_estimate_duration_from_pts = 1;
    format_->max_analyze_duration = duration_s * AV_TIME_BASE;
    check_libav_call(check_source(avformat_find_stream_info(format_.get(), nullptr)), "identify the streams",
                     ErrorCode::unsupported_media);
  };
  // A context can be probed only once.
  const auto reopen_format = [this] {
    check_libav_call(open_format(*format_->iformat, format_->flags), "read the header again");
  };
  probe_for(probe_duration_s);
  if (identify_private_streams()) {
    const std::int64_t read_size = avio_tell(io_.get());
    reopen_format();
    format_->probesize = read_size + private_probe_margin_size;
    // Otherwise the probe ends as soon as the other streams are known.
    check_libav_call(av_opt_set_int(format_->priv_data, "scan_all_pmts", 1, 0), "set scan_all_pmts");
    probe_for(extended_probe_duration_s);
  }
  if (std::ranges::none_of(list_streams(*format_),
                           [](const AVStream* stream) { return stream->codecpar->width > 0; })) {
    reopen_format();
    format_->probesize = extended_probe_size;
    probe_for(extended_probe_duration_s);
  }
}

bool FormatInput::identify_private_streams() {
  std::set<int> indexes;
  for (const AVStream* stream : list_streams(*format_)) {
    if (stream->codecpar->codec_id == AV_CODEC_ID_BIN_DATA &&
        identify_container(format_->iformat) == Container::mpegts) {
      indexes.insert(stream->index);
    }
  }
  const bool has_audio = std::ranges::any_of(list_streams(*format_), [](const AVStream* stream) {
    return stream->codecpar->codec_type == AVMEDIA_TYPE_AUDIO;
  });
  const std::int64_t end_offset = has_audio ? format_->probesize : extended_probe_size;
  // libavformat probes the content of such a stream before it returns the first packet.
  for (Packet packet; !indexes.empty() && (packet = read_packet()) && packet->pos < end_offset;) {
    if (indexes.erase(packet->stream_index) > 0 &&
        format_->streams[packet->stream_index]->codecpar->codec_type != AVMEDIA_TYPE_DATA) {
      return true;
    }
  }
  return false;
}

int FormatInput::seek_to_time(const AVStream& stream, double time_s, int extra_flags) {
  const std::int64_t timestamp = std::llround(time_s / av_q2d(stream.time_base));
  return check_source(av_seek_frame(format_.get(), stream.index, timestamp, AVSEEK_FLAG_BACKWARD | extra_flags));
}

void FormatInput::seek_frame(int stream_index, std::int64_t target, int flags) {
  check_libav_call(check_source(av_seek_frame(format_.get(), stream_index, target, flags)), "seek in the container",
                   ErrorCode::source_damaged);
}

Packet FormatInput::read_packet(const std::function<void(AVPacket&)>& on_packet) {
  Packet packet(av_packet_alloc());
  int result = format_ ? AVERROR(EAGAIN) : AVERROR_EOF;
  while (result == AVERROR(EAGAIN)) {
    result = av_read_frame(format_.get(), packet.get());
    if (result >= 0 && on_packet) {
      on_packet(*packet);
    }
    check_source(result);
  }
  if (result < 0) {
    return nullptr;
  }
  packet->time_base = format_->streams[packet->stream_index]->time_base;
  return packet;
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
    if (!self.source_failure_ && !self.has_reached_read_limit() && self.position_ < self.range_.end) {
      std::string_view bytes =
          self.read_available_bytes().substr(0, size).substr(0, self.range_.end - std::max(self.position_, 0L));
      // In direct mode, samples are read into their packets, and boxes into the context's buffer.
      const std::span io_buffer(self.io_->buffer, self.io_->buffer_size);
      if (self.track_runs_ && std::less_equal()(io_buffer.data(), buffer) &&
          std::less()(buffer, std::to_address(io_buffer.end()))) {
        bytes = self.track_runs_->filter_bytes(self.position_, bytes);
      }
      count = static_cast<int>(bytes.copy(reinterpret_cast<char*>(buffer), size));
    }
  } catch (...) {
    self.source_failure_ = std::current_exception();
  }
  self.position_ += count;
  self.remaining_read_size_ -= count;
  // A failure is reported as the end of the file, because the next seek clears only that state.
  return count > 0 ? count : AVERROR_EOF;
}

std::int64_t FormatInput::seek_source(void* opaque, std::int64_t offset, int whence) {
  auto& self = *static_cast<FormatInput*>(opaque);
  return whence == AVSEEK_SIZE ? self.range_.end : self.position_ = offset;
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
