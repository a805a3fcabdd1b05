#pragma once

#include <optional>
#include <vector>

#include "media/container/libav.hpp"

// CEA-608 closed captions inside H.264, HEVC and MPEG-2 video, as ATSC A/53 and DVDs store them.
namespace playhead {

/// Two bytes of one field's caption data, without their parity bits.
struct CaptionPair {
  /// The source time at which they are shown.
  double time_s = 0;
  /// 0 carries the channels CC1 and CC2, and 1 carries CC3 and CC4.
  int field = 0;
  std::uint8_t first = 0;
  std::uint8_t second = 0;
};

bool can_have_captions(const AVCodecParameters& video);

/// Returns the pairs of a video packet that is shown at `time_s`, including the zeros that a silent field carries. It
/// omits those with a parity error.
std::vector<CaptionPair> extract_caption_pairs(const AVPacket& packet, double time_s);

/// Returns the channel, from 1 to 4, if `pair` is a command that begins or resumes captions on it.
std::optional<int> get_resumed_caption_channel(const CaptionPair& pair);

}  // namespace playhead
