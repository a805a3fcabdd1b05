#pragma once

#include "core/lru_cache.hpp"
#include "media/container/caption_data.hpp"
#include "media/container/demux/demuxer.hpp"

namespace playhead {

/// Reads the closed captions inside a film's video. A result depends only on the file and the argument. It caches the
/// pairs of each segment, so sequential encoding reads no earlier segment again.
class CaptionReader {
 public:
  /// The arguments must outlive this object.
  CaptionReader(Demuxer& demuxer, const SourceLayout& layout, const Timeline& timeline)
      : demuxer_(demuxer), layout_(layout), timeline_(timeline) {}

  /// Returns the pairs from a fixed time before the segment to its end, in the order in which they are shown.
  std::vector<CaptionPair> read_pairs(SegmentIndex index);

 private:
  /// Returns the pairs of the video packets that are shown during the segment.
  std::vector<CaptionPair> scan_segment(SegmentIndex index);

  Demuxer& demuxer_;
  const SourceLayout& layout_;
  const Timeline& timeline_;
  LruCache<SegmentIndex, std::vector<CaptionPair>> scanned_segments_{32};
};

}  // namespace playhead
