#include "edge/links/sought_intervals.hpp"

namespace playhead {

bool SoughtIntervals::record_request(const ViewerKey& link, const Timeline& timeline, const RenditionId& rendition,
                                     SegmentIndex index) {
  const SegmentIndex point = timeline.find_preceding_seek_point(index);
  const std::optional<SegmentRange> since_seek = read_ranges_.find(link);
  if (rendition != source_rendition) {
    return since_seek && since_seek->begin == point;
  }
  // A player that seeks back into an earlier interval has dropped it from its buffer.
  const bool continues =
      since_seek && timeline.find_preceding_seek_point(since_seek->end - 1) <= index && index <= since_seek->end;
  const SegmentIndex sought = continues ? since_seek->begin : point;
  read_ranges_.insert(link, {sought, index + 1}, 1);
  return sought == point;
}

}  // namespace playhead
