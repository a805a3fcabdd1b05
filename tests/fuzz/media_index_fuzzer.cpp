#include "fuzzer.hpp"
#include "media/media_index.hpp"

void playhead::fuzz_input(const std::string& input) {
  const MediaIndex index = parse_media_index(Bytes(input));
  require_property(std::ssize(index.segments) == index.info.timeline.get_segment_count());
  for (const SegmentSource& segment : index.segments) {
    require_property(segment.range.begin >= 0 && segment.range.end <= index.source_size);
  }
}
