#include "media/silent_segment.hpp"

#include "media/audio_format.hpp"
#include "media/mp4_fragment.hpp"

namespace playhead {

Bytes make_silent_segment(const Timeline& timeline, SegmentIndex index) {
  // A channel pair element without spectral data.
  constexpr std::string_view frame = "\x21\x10\x04\x60\x8C\x1C";
  const std::int64_t first_sample = get_first_sample(timeline, index);
  TrackRun run;
  std::string data;
  for (std::int64_t time = first_sample; time < get_first_sample(timeline, index + 1); time += aac_frame_size) {
    run.entries.push_back({aac_frame_size, frame.size(), sync_sample_flags});
    data += frame;
  }
  return Bytes(encode_fragment_header(index.value + 1, first_sample, {&run, 1}, data.size()) + data);
}

}  // namespace playhead
