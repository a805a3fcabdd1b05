#include "sim/film/video_bitstream.hpp"

#include <map>

#include <boost/algorithm/hex.hpp>

#include "sim/film/big_endian.hpp"

namespace playhead::sim {
namespace {

/// Returns the bytes of `hex_digits` after their size.
std::string encode_parameter_set(const std::string& hex_digits) {
  return encode_big_endian<2>(hex_digits.size() / 2) + boost::algorithm::unhex(hex_digits);
}

std::string make_h264_configuration(int height) {
  static const std::map<int, std::string> sps_by_height{{720, "6742c01fda014016ec0440000003004000000c03c60ca8"},
                                                        {1080, "6742c028da01e0089f97011000000300100000030300f1832a"},
                                                        {2160, "6742c033da00f0010fb011000003000100000300300f1832a0"}};
  const std::string sps = encode_parameter_set(sps_by_height.at(height));
  return "\x01" + sps.substr(3, 3) + "\xff\xe1" + sps + "\x01" + encode_parameter_set("68ce0f2c80");
}

std::string make_hevc_configuration(int height) {
  // The level, and the part of the SPS that follows it.
  static const std::map<int, std::pair<std::string, std::string>> fields_by_height{
      {720, {"5d", "a00280802d1365ba4a4c27016808000003000800000300c040"}},
      {1080, {"78", "a003c0801107cad96e929309c05a020000030002000003003010"}},
      {2160, {"96", "a001e020021c4d96e929309c05a02000000300200000030301"}}};
  const auto& [level, sps_end] = fields_by_height.at(height);
  const std::string profile_and_level = "0220000003009000000300000300" + level;
  return boost::algorithm::unhex("010220000000900000000000" + level + "f000fcfdfafa00000f03") +
         encode_big_endian<3>(0x200001) + encode_parameter_set("40010c01ffff" + profile_and_level + "ba0240") +
         encode_big_endian<3>(0x210001) + encode_parameter_set("420101" + profile_and_level + sps_end) +
         encode_big_endian<3>(0x220001) + encode_parameter_set("4401c073c089");
}

}  // namespace

std::string make_decoder_configuration(const VideoSpec& video) {
  return video.codec == VideoCodec::h264 ? make_h264_configuration(video.height)
                                         : make_hevc_configuration(video.height);
}

std::string make_slice_header(VideoCodec codec, std::int64_t frame_size, std::int64_t index_in_interval) {
  const bool is_h264 = codec == VideoCodec::h264;
  const std::int64_t idr_header = is_h264 ? 0x658884a0 : 0x2801ac76;
  // H.264 has a frame number of 4 bits, and HEVC a picture order count of 8.
  const std::int64_t predicted_header =
      is_h264 ? 0x419a0280 | (index_in_interval % 16) << 13 : 0x0201d001 | (index_in_interval % 256) << 3;
  return encode_big_endian<4>(frame_size - 4, index_in_interval == 0 ? idr_header : predicted_header);
}

}  // namespace playhead::sim
