#pragma once

#include <exception>
#include <functional>

#include "media/container/demux/block_cache.hpp"
#include "media/container/demux/track_run_filter.hpp"
#include "media/container/libav.hpp"

namespace playhead {

/// Bytes that replace those of the file at `offset`, to make a demuxer skip a range without reading it.
struct Overlay {
  std::int64_t offset = 0;
  std::string bytes;
};

/// An AVFormatContext that reads from a BlockCache, and can open nothing else.
class FormatInput {
 public:
  /// With `range`, it reads only that part of a transport stream. Offsets still count from the start of `source`.
  explicit FormatInput(BlockCache& source, std::optional<ByteRange> range = {});
  FormatInput(const FormatInput&) = delete;
  FormatInput& operator=(const FormatInput&) = delete;

  BlockCache& get_source() const { return source_; }
  ByteRange get_range() const { return range_; }
  const Overlay& get_overlay() const { return overlay_; }
  /// Takes effect at the next seek.
  void set_overlay(Overlay overlay) { overlay_ = std::move(overlay); }
  /// Returns null if libavformat does not recognize the file.
  const AVInputFormat* probe_format();
  /// `flags` are added to AVFormatContext::flags. Returns the result of avformat_open_input.
  int open_format(const AVInputFormat& input_format, int flags);
  /// Returns null unless open_format() has succeeded.
  AVFormatContext* get_format() const { return format_.get(); }
  /// Reads packets until the parameters of all streams are known, which may replace get_format(). Throws
  /// ErrorCode::unsupported_media.
  void probe_streams();
  /// Seeks to a keyframe of the stream with the index of `stream`, at or before `time_s`. Returns the result of
  /// av_seek_frame.
  int seek_to_time(const AVStream& stream, double time_s, int extra_flags = 0);
  /// Calls av_seek_frame. Throws ErrorCode::source_damaged if that fails.
  void seek_frame(int stream_index, std::int64_t target, int flags);
  /// Returns null at the end, or if the format is not open. `on_packet` also sees a packet that a failure of the
  /// source has truncated, and whose side data libavformat will not repeat.
  Packet read_packet(const std::function<void(AVPacket&)>& on_packet = nullptr);

  /// Makes the file appear to end after `size` further bytes have been read.
  void limit_read_size(std::int64_t size) { remaining_read_size_ = size; }
  bool has_reached_read_limit() const { return remaining_read_size_ <= 0; }

  /// Returns the `result` of a libavformat call, or throws the exception that the source threw during that call.
  int check_source(int result);

 private:
  static int read_source(void* opaque, std::uint8_t* buffer, int size);
  static std::int64_t seek_source(void* opaque, std::int64_t offset, int whence);
  static void free_io_context(AVIOContext** context);

  /// Reads up to a packet of each private data stream of MPEG-TS. Returns whether one of them is audio or video.
  bool identify_private_streams();
  std::string_view read_available_bytes();

  BlockCache& source_;
  const ByteRange range_;
  Overlay overlay_;
  /// Set while the format is MP4.
  std::optional<TrackRunFilter> track_runs_;
  std::int64_t position_ = 0;
  std::exception_ptr source_failure_;
  std::int64_t remaining_read_size_ = std::numeric_limits<std::int64_t>::max();
  LibavPointer<AVIOContext, free_io_context> io_;
  LibavPointer<AVFormatContext, avformat_close_input> format_;
};

}  // namespace playhead
