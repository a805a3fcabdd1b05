#pragma once

namespace playhead {

// Everything here is part of the profile id. The options are comma-separated lists of libav options.

/// Increase this with any change to src/encoder/libav or src/media that changes output bytes.
inline constexpr int x264_backend_revision = 22;

/// The output depends on thread counts, so they never follow the number of cores.
inline constexpr int codec_thread_count = 4;

/// x264's constant rate factor, unless a segment would exceed its rendition's bit rate.
inline constexpr double base_rate_factor = 20;

/// VBV is not deterministic with threads. With B-frames, FFmpeg-based players show the video two frames late.
/// See journal/x264-settings.md, journal/first-fragment.md and journal/cold-wait-phases.md.
inline constexpr const char* x264_options =
    "preset=superfast,x264-params=sliced-threads=0:lookahead-threads=1:cpu-independent=1:keyint=infinite:scenecut=0:"
    "stitchable=1:force-cfr=1:bframes=0:sync-lookahead=0:rc-lookahead=3:mbtree=1:subme=1:aq-strength=0.7:"
    "partitions=i8x8";

/// This zone makes the first frame no better than the last one of the preceding segment.
inline constexpr const char* x264_first_frame_zone = "0\\,0\\,b=0.8";

/// A small picture has more detail in each macroblock, and its encoding is a small part of a segment's time. These
/// parameters continue and override those of `x264_options`.
inline constexpr int maximum_small_picture_size = 854 * 480;
inline constexpr const char* x264_small_picture_parameters =
    ":subme=2:rc-lookahead=6:partitions=p8x8\\,i8x8\\,i4x4:trellis=1";

/// The fast coder is the more accurate one. Noise substitution would make joins audible. See journal/audio-joins.md.
inline constexpr const char* aac_options = "aac_coder=fast,aac_pns=0";

inline constexpr const char* scaler_flags = "bicubic+bitexact+accurate_rnd";

inline constexpr const char* muxer_options =
    "fflags=+bitexact,avoid_negative_ts=disabled,use_editlist=0,"
    "movflags=frag_custom+empty_moov+default_base_moof+frag_discont+skip_trailer+negative_cts_offsets";

}  // namespace playhead
