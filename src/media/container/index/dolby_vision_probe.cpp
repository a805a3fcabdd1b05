#include "media/container/index/dolby_vision_probe.hpp"

#include <array>

#include "media/container/bit_reader.hpp"
#include "media/container/hdr_metadata.hpp"
#include "media/container/video_bitstream.hpp"

namespace playhead {
namespace {

/// Infers the profile from the header of a reference processing unit, as libavcodec does: only profile 5 has
/// `vdr_rpu_profile` 0 and a base layer with the full range.
bool is_profile_5(std::string_view rpu) {
  constexpr int prefix = 25;
  constexpr int rpu_type = 2;
  constexpr int maximum_golomb_prefix_size = 5;
  BitReader bits(rpu);
  if (bits.read_bits(8) != prefix || bits.read_bits(6) != rpu_type) {
    return false;
  }
  // rpu_format
  bits.skip_bits(11);
  const int rpu_profile = bits.read_bits(4);
  // vdr_rpu_level
  bits.skip_bits(4);
  const bool has_sequence_info = bits.read_flag();
  // chroma_resampling_explicit_filter_flag
  bits.skip_bits(1);
  if (const bool has_fixed_point_coefficients = bits.read_bits(2) == 0; has_fixed_point_coefficients) {
    // coefficient_log2_denom
    int zero_count = 0;
    while (!bits.read_flag() && zero_count < maximum_golomb_prefix_size) {
      ++zero_count;
    }
    bits.skip_bits(zero_count);
  }
  // vdr_rpu_normalized_idc
  bits.skip_bits(2);
  const bool is_full_range = bits.read_flag();
  return rpu_profile == 0 && has_sequence_info && is_full_range;
}

int compute_level(const AVCodecParameters& codec, double frames_per_second) {
  // "Dolby Vision Profiles and Levels": the pixels per second of the levels from 1 on. The last differ only in width.
  constexpr std::array pixel_rates{1280.0 * 720 * 24,  1280.0 * 720 * 30,   1920.0 * 1080 * 24,  1920.0 * 1080 * 30,
                                   1920.0 * 1080 * 60, 3840.0 * 2160 * 24,  3840.0 * 2160 * 30,  3840.0 * 2160 * 48,
                                   3840.0 * 2160 * 60, 3840.0 * 2160 * 120, 3840.0 * 2160 * 120, 7680.0 * 4320 * 60};
  const double pixel_rate = frames_per_second * codec.width * codec.height;
  return 1 + static_cast<int>(std::ranges::lower_bound(pixel_rates, pixel_rate) - pixel_rates.begin());
}

/// Returns the reference processing unit of `packet`, or for AV1 only its prefix. Other codecs have none that is used.
std::string find_rpu(const AVCodecParameters& codec, const AVPacket& packet) {
  // A metadata OBU of ITU-T T.35 with Dolby's provider code.
  constexpr std::string_view av1_prefix("\x04\xB5\0\x3B\0\0\x08\0", 8);
  if (codec.codec_id == AV_CODEC_ID_AV1) {
    return std::string(get_packet_data(packet).find(av1_prefix) == std::string_view::npos ? "" : av1_prefix);
  }
  return codec.codec_id == AV_CODEC_ID_HEVC ? VideoBitstream(codec).find_dolby_vision_rpu(packet) : "";
}

/// Returns the first result of find_rpu() for `packet_count` packets from the first keyframe on, or nothing.
std::string read_first_rpu(Demuxer& demuxer, int packet_count) {
  demuxer.seek_to_start();
  Packet packet = demuxer.read_video_packet();
  while (packet && (packet->flags & AV_PKT_FLAG_KEY) == 0) {
    demuxer.get_source().trim();
    packet = demuxer.read_video_packet();
  }
  for (; packet; packet = --packet_count > 0 ? demuxer.read_video_packet() : nullptr) {
    if (std::string rpu = find_rpu(*demuxer.get_video_stream().codecpar, *packet); !rpu.empty()) {
      return rpu;
    }
  }
  return "";
}

}  // namespace

void probe_dolby_vision(Demuxer& demuxer, SourceLayout& layout) {
  AVStream& stream = *demuxer.get_streams()[demuxer.get_video_stream().index];
  // Every frame of Dolby Vision has a unit, but the first frames may be damaged.
  constexpr int confirming_packet_count = 8;
  constexpr int av1_profile = 10;
  const AVCodecID codec = stream.codecpar->codec_id;
  if (const std::optional<int> profile = find_dolby_vision_profile(stream)) {
    layout.has_false_dolby_vision_record = (*profile == av1_profile) != (codec == AV_CODEC_ID_AV1) ||
                                           read_first_rpu(demuxer, confirming_packet_count).empty();
  } else if (codec == AV_CODEC_ID_HEVC && is_profile_5(read_first_rpu(demuxer, 1))) {
    layout.undeclared_dolby_vision_level = compute_level(*stream.codecpar, layout.frames_per_second);
  }
  correct_dolby_vision_record(stream, layout);
}

}  // namespace playhead
