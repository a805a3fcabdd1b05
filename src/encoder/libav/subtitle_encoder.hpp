#pragma once

#include "media/subtitles/embedded_cues.hpp"
#include "media/subtitles/sidecar_cues.hpp"

namespace playhead {

/// Makes the subtitle segments of one film.
class SubtitleEncoder {
 public:
  /// The arguments must outlive this object.
  SubtitleEncoder(const FilmInfo& info, const SourceLayout& layout, Demuxer& demuxer, SourceReader& source);

  /// Returns a WebVTT file with the cues that are visible during the segment. A text cue that spans segments is
  /// repeated with its whole duration, so that players recognize the duplicate. A bitmap cue is cut at the segment's
  /// ends; it has no text, and its identifier is the JSON of describe_cue_image() with "start_s".
  Bytes encode_segment(SegmentIndex index, const RenditionId& rendition);

 private:
  const FilmInfo& info_;
  const SourceLayout& layout_;
  EmbeddedCues embedded_cues_;
  SidecarCues sidecar_cues_;
};

/// Returns the versions of the libraries besides FFmpeg on which subtitle segments depend.
std::string describe_subtitle_libraries();

}  // namespace playhead
