#pragma once

#include "media/container/libav.hpp"
#include "media/container/source_layout.hpp"

namespace playhead {

/// Removes the discontinuities from the timestamps of the packets that follow one seek.
class TimestampCorrector {
 public:
  /// `offset` is the target of the seek.
  explicit TimestampCorrector(std::int64_t offset = 0) : offset_(offset) {}

  void correct_packet(AVPacket& packet, bool is_video, std::span<const TimestampJump> jumps);

 private:
  /// The latest known offset of a packet.
  std::int64_t offset_;
  std::optional<double> video_time_s_;
};

}  // namespace playhead
