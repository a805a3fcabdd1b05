#pragma once

#include "encoder/libav/subtitle_overlay.hpp"
#include "media/subtitles/caption_reader.hpp"
#include "media/subtitles/embedded_cues.hpp"
#include "media/subtitles/sidecar_cues.hpp"

namespace playhead {

/// Makes the subtitle segments of one film.
class SubtitleEncoder {
 public:
  /// The arguments must outlive this object.
  SubtitleEncoder(const FilmInfo& info, const SourceLayout& layout, Demuxer& demuxer, SourceReader& source);

  /// Returns a WebVTT file with the cues that are visible during the segment, as docs/subtitles.md describes. Throws
  /// ErrorCode::source_damaged if they are too many, which is far fewer if it `delays_video`.
  Bytes encode_segment(SegmentIndex index, const RenditionId& rendition, bool delays_video);
  /// Returns the segment's cues of `subtitles`, which must have Rendition::can_be_burnt_in, at the size of `video`.
  SubtitleOverlay make_overlay(SegmentIndex index, const RenditionId& subtitles, const Rendition& video);
  /// Returns the FontBundle of all styled tracks.
  Bytes collect_fonts();

 private:
  CodecContext open_decoder(const CuePackets& input) const;

  const FilmInfo& info_;
  const SourceLayout& layout_;
  Demuxer& demuxer_;
  SourceReader& source_;
  EmbeddedCues embedded_cues_;
  SidecarCues sidecar_cues_;
  CaptionReader captions_;
};

/// Returns the versions of the libraries besides FFmpeg on which subtitle segments depend.
std::string describe_subtitle_libraries();

}  // namespace playhead
