#pragma once

#include "core/lru_cache.hpp"
#include "encoder/libav/source_packets.hpp"

namespace playhead {

// `source_rendition`: the packets of the film's own video in fMP4.

Bytes make_remuxed_init_segment(const MediaIndex& index);

/// Makes the segments of one film. What it learns from each spares the successor reading and decoding, also if other
/// viewers' segments come between the two, but never changes its bytes.
class VideoRemuxer {
 public:
  /// Each frame lasts until the next is shown, so while a picture stands still a segment can have none. The segment is
  /// marked as unplayable if its bitstream shows that a browser would fail on it. Throws ErrorCode::source_damaged if
  /// its timestamps or its size are implausible.
  Bytes remux_segment(const SegmentContext& segment, EncodeMonitor& monitor);
  /// Returns where reading for `index` begins, unless that is the preceding keyframe.
  std::optional<std::int64_t> find_resume_offset(SegmentIndex index);
  /// See FilmEncoder::trust_scan().
  void trust_indexed_headers() { trusts_indexed_headers_ = true; }

 private:
  /// What a segment's predecessor has shown.
  struct Beginning {
    std::optional<ResumePoint> resume_point;
    /// All earlier segments have been remuxed in order, and have no parameter sets but those of the index. So a search
    /// for other headers would find none.
    bool has_indexed_headers = false;
  };

  LruCache<SegmentIndex, Beginning> beginnings_{remembered_segment_count};
  bool trusts_indexed_headers_ = false;
};

}  // namespace playhead
