#pragma once

#include <functional>

#include "core/bytes.hpp"
#include "core/timeline.hpp"
#include "media/container/libav.hpp"
#include "media/mp4_fragment.hpp"

namespace playhead {

// Writes one track as fMP4, with absolute timestamps and no edit list. libavformat writes the init segment. It cannot
// write the fragments, because it derives each sample's duration from the decoding times.

struct Mp4Sample {
  Bytes data;
  /// The presentation time and duration, in ticks.
  std::int64_t time = 0;
  std::int64_t duration = 0;
  bool is_sync = true;
  /// Only the second header of a segment of `source_rendition` lists such a sample.
  bool is_hidden = false;
};

/// `describe_stream` fills in the parameters of the track.
Bytes write_init_segment(int timescale, const std::function<void(AVStream&)>& describe_stream);
Bytes write_init_segment(int timescale, const AVCodecContext& encoder);
/// Returns `init_segment` with a sample entry of `type`, whose content `edit_content` makes from the previous one. It
/// adds `brand`, unless that is empty. libavformat writes the boxes of Dolby's formats only in some versions and modes.
Bytes edit_init_segment(const Bytes& init_segment, std::string_view type, std::string_view brand,
                        const std::function<std::string(std::string_view)>& edit_content);

/// `samples` are in decoding order. Their decoding times begin at the earliest presentation time, so composition
/// offsets can be negative.
Bytes write_audio_segment(SegmentIndex index, std::span<const Mp4Sample> samples);
/// A transcode has fragments of about 0.125 s, so that a player can show the first while the others arrive.
std::int64_t count_fragment_frames(int timescale, std::int64_t frame_duration);
/// Returns one fragment of a transcoded segment. `fragment_index` counts from the start of that segment.
Bytes write_video_fragment(SegmentIndex index, std::int64_t fragment_index, std::span<const Mp4Sample> samples);
/// Returns all fragments after the box that media/source_segment.hpp describes. If all `samples` are hidden, it has an
/// empty fragment at `time`.
Bytes write_source_segment(SegmentIndex index, std::span<const Mp4Sample> samples, int timescale, std::int64_t time,
                           bool is_playable);

}  // namespace playhead
