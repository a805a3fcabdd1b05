#include "media/container/codec_string.hpp"

#include <algorithm>
#include <array>

namespace playhead {
namespace {

using Record = std::span<const std::uint8_t>;

/// ISO/IEC 14496-15, annex E.
std::string format_hevc_string(Record record) {
  std::uint32_t reversed_compatibility = 0;
  for (int bit = 0; bit < 32; ++bit) {
    reversed_compatibility |= (record[2 + bit / 8] >> (7 - bit % 8) & 1U) << bit;
  }
  std::string text = fmt::format("hvc1.{}{}.{:X}.{}{}", std::array{"", "A", "B", "C"}.at(record[1] >> 6),
                                 record[1] & 31, reversed_compatibility, (record[1] & 32) != 0 ? 'H' : 'L', record[12]);
  // The other constraint bytes are zero in the 4:2:0 profiles.
  return record[6] == 0 ? text : fmt::format("{}.{:X}", text, record[6]);
}

std::string format_av1_string(Record record) {
  const int bit_depth = (record[2] & 64) == 0 ? 8 : 10 + (record[2] >> 4 & 2);
  return fmt::format("av01.{}.{:02}{}.{:02}", record[1] >> 5, record[1] & 31, (record[2] & 128) != 0 ? 'H' : 'M',
                     bit_depth);
}

/// Returns the lowest VP9 level, from 3 on, that allows the picture size and the sample rate.
int find_vp9_level(std::int64_t picture_size, double frames_per_second) {
  struct Level {
    int number;
    std::int64_t picture_size;
    double sample_rate;
  };
  constexpr auto levels = std::to_array<Level>({{30, 552'960, 20'736'000},
                                                {31, 983'040, 36'864'000},
                                                {40, 2'228'224, 83'558'400},
                                                {41, 2'228'224, 160'432'128},
                                                {50, 8'912'896, 311'951'360},
                                                {51, 8'912'896, 588'251'136}});
  const auto* found = std::ranges::find_if(levels, [=](const Level& level) {
    return picture_size <= level.picture_size &&
           static_cast<double>(picture_size) * frames_per_second <= level.sample_rate;
  });
  return found == levels.end() ? 62 : found->number;
}

}  // namespace

std::optional<std::string> format_codec_string(const AVCodecParameters& codec, const PictureFormat& picture,
                                               double frames_per_second) {
  const Record record(codec.extradata, codec.extradata_size);
  // The optional fields of VP9 and AV1 default to BT.709.
  const bool is_hdr = is_high_dynamic_range(static_cast<AVColorTransferCharacteristic>(picture.transfer));
  const std::string colors = fmt::format("{:02}.{:02}.{:02}", picture.primaries, picture.transfer, picture.matrix);
  const int range = picture.is_full_range ? 1 : 0;
  if (codec.codec_id == AV_CODEC_ID_H264 && record.size() >= 7 && record[0] == 1) {
    return fmt::format("avc1.{:02x}{:02x}{:02x}", record[1], record[2], record[3]);
  }
  if (codec.codec_id == AV_CODEC_ID_HEVC && record.size() >= 23 && record[0] == 1) {
    return format_hevc_string(record);
  }
  if (codec.codec_id == AV_CODEC_ID_AV1 && record.size() >= 4 && record[0] == 0x81) {
    return format_av1_string(record) + (is_hdr ? fmt::format(".0.11{}.{}.{}", record[2] & 3, colors, range) : "");
  }
  if (codec.codec_id == AV_CODEC_ID_VP9) {
    const int level = find_vp9_level(std::int64_t{codec.width} * codec.height, frames_per_second);
    return fmt::format("vp09.{:02}.{}.{:02}", picture.bit_depth == 8 ? 0 : 2, level, picture.bit_depth) +
           (is_hdr ? fmt::format(".01.{}.{:02}", colors, range) : "");
  }
  return std::nullopt;
}

}  // namespace playhead
