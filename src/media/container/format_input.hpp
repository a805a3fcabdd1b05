#pragma once

#include <exception>

#include "media/container/container_scan.hpp"
#include "media/container/libav.hpp"

namespace playhead {

/// An AVFormatContext that reads from a BlockCache.
class FormatInput : private DamageListener {
 public:
  explicit FormatInput(BlockCache& source);
  FormatInput(const FormatInput&) = delete;
  FormatInput& operator=(const FormatInput&) = delete;

  /// Takes effect at the next seek.
  void set_overlay(Overlay overlay) { overlay_ = std::move(overlay); }
  /// Returns null if libavformat does not recognize the file.
  const AVInputFormat* probe_format();
  /// `flags` are added to AVFormatContext::flags. Returns the result of avformat_open_input.
  int open_format(const AVInputFormat& input_format, int flags);
  /// Returns null unless open_format() has succeeded.
  AVFormatContext* get_format() const { return format_.get(); }

  /// Returns the `result` of a libavformat call, or throws the exception that the source threw during that call.
  int check_source(int result);
  /// Returns whether the demuxer has reported damaged bytes since the previous call.
  bool take_damage_report() { return std::exchange(has_damage_report_, false); }

 private:
  static int read_source(void* opaque, std::uint8_t* buffer, int size);
  static std::int64_t seek_source(void* opaque, std::int64_t offset, int whence);
  static void free_io_context(AVIOContext** context);

  void on_damage(std::int64_t /*packet_number*/) override { has_damage_report_ = true; }
  std::string_view read_available_bytes();

  BlockCache& source_;
  Overlay overlay_;
  std::int64_t position_ = 0;
  std::exception_ptr source_failure_;
  bool has_damage_report_ = false;
  LibavPointer<AVIOContext, free_io_context> io_;
  LibavPointer<AVFormatContext, avformat_close_input> format_;
};

}  // namespace playhead
