#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace playhead {

struct VobSubCue {
  double time_s = 0;
  /// In the .sub file.
  std::size_t offset = 0;
};

struct VobSubTrack {
  std::string language;
  /// Identifies the track's packets in the .sub file.
  int stream_number = 0;
  std::vector<VobSubCue> cues;
};

/// Returns the tracks of a VobSub .idx file that have cues. libavformat's demuxer opens the .sub file itself, which the
/// sandbox denies.
std::vector<VobSubTrack> parse_vobsub_index(std::string_view text);

}  // namespace playhead
