#pragma once

#include <span>

#include "media/container/caption_data.hpp"

namespace playhead {

/// What a caption channel shows from `time_s` until its next screen.
struct CaptionScreen {
  double time_s = 0;
  /// An ASS event as translate_ass_event() takes it. Its text is empty after an erasure.
  std::string fields;
  bool is_at_top = false;
};

/// Decodes `channel`, from 1 to 4, beginning with its first command in `pairs` that selects or implies a caption mode.
std::vector<CaptionScreen> decode_caption_screens(std::span<const CaptionPair> pairs, int channel);

}  // namespace playhead
