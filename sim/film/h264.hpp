#pragma once

#include <string>

#include "sim/film/big_endian.hpp"

namespace playhead::sim {

inline constexpr int picture_width = 1920;
inline constexpr int picture_height = 1080;

/// Returns an AVCDecoderConfigurationRecord with x264's parameter sets for 1080p at 24 fps: Constrained Baseline
/// profile, level 4, one reference frame and 4-byte NAL unit lengths.
inline std::string make_decoder_configuration() {
  using namespace std::string_literals;
  const auto sps =
      "\x67\x42\xc0\x28\xda\x01\xe0\x08\x9f\x97\x01\x10\x00\x00\x03\x00\x10\x00\x00\x03\x03\x00\xf1\x83\x2a"s;
  const auto pps = "\x68\xce\x0f\x2c\x80"s;
  return "\x01" + sps.substr(1, 3) + "\xff\xe1" + encode_big_endian<2>(sps.size()) + sps + "\x01" +
         encode_big_endian<2>(pps.size()) + pps;
}

/// Returns the start of a frame of `frame_size` bytes: the NAL unit's length and header, and a slice header that
/// parsers accept. The first frame of a keyframe interval is an IDR picture and the others are P pictures.
inline std::string make_slice_header(std::int64_t frame_size, std::int64_t index_in_interval) {
  constexpr std::int64_t idr_header = 0x658884a0;
  constexpr std::int64_t predicted_header = 0x419a0280;
  constexpr int frame_number_shift = 13;
  const std::int64_t frame_number = index_in_interval % 16;
  return encode_big_endian<4>(
      frame_size - 4, index_in_interval == 0 ? idr_header : predicted_header | frame_number << frame_number_shift);
}

}  // namespace playhead::sim
