#pragma once

#include "core/lru_cache.hpp"
#include "encoder/libav/segment_context.hpp"

namespace playhead {

// The renditions of FilmInfo::alternate_audio.
//
// Their frames are numbered from the film's start, and a segment has those that end during it. So each is in exactly
// one segment, whichever worker makes it. A copy has the film's own packets. Any frame that it cannot take from the
// film, and every frame of a transcode, is encoded from what a decoder gives for that time.

Bytes make_alternate_init_segment(const Rendition& rendition, const SourceLayout& layout);

/// Makes the segments of one film. It remembers where each copy has ended, which spares the successor reading from the
/// preceding keyframe, but never changes its bytes.
class AlternateAudioEncoder {
 public:
  /// `audio_file` is null for a track of the film's own file.
  Bytes make_segment(const SegmentContext& segment, const Rendition& rendition, BlockCache* audio_file);
  /// Returns where reading for segment `index` of `track` begins, if that is known.
  std::optional<std::int64_t> find_resume_offset(const SourceTrack& track, SegmentIndex index);
  /// See FilmEncoder::trust_scan().
  void trust_scan() { is_scanned_ = true; }

 private:
  /// Returns the data of each of `frames`, which is empty where the film has no packet that can be copied.
  std::vector<Bytes> copy_frames(const SegmentContext& segment, const SourceTrack& track, BlockCache* audio_file,
                                 Interval<std::int64_t> frames);

  /// By stream index and segment.
  LruCache<std::pair<int, SegmentIndex>, PacketPosition> resume_positions_{remembered_segment_count};
  bool is_scanned_ = false;
};

}  // namespace playhead
