#pragma once

#include <string>

#include "sim/workload/workload.hpp"

namespace playhead::sim {

/// Returns the AVCDecoderConfigurationRecord or HEVCDecoderConfigurationRecord of `video`, with x264's or x265's
/// parameter sets for 24 fps, one reference frame and 4-byte NAL unit lengths. H.264 has the Constrained Baseline
/// profile, and HEVC has Main 10.
std::string make_decoder_configuration(const VideoSpec& video);

/// Returns the start of a frame of `frame_size` bytes: the NAL unit's length and header, and a slice header that
/// parsers accept. The first frame of a keyframe interval is an IDR picture and the others are P pictures.
std::string make_slice_header(VideoCodec codec, std::int64_t frame_size, std::int64_t index_in_interval);

/// The code points of ITU-T H.273 with which the container labels HDR10.
inline constexpr int bt2020_primaries = 9;
inline constexpr int pq_transfer = 16;
inline constexpr int bt2020_matrix = 9;

}  // namespace playhead::sim
