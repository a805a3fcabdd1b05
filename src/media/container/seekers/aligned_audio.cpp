#include "media/container/seekers/aligned_audio.hpp"

#include <algorithm>
#include <array>

#include "core/byte_order.hpp"

namespace playhead {
namespace {

/// TrueHD is last, because its header has the fewest fixed bits.
constexpr std::array aligned_codecs{AV_CODEC_ID_OPUS, AV_CODEC_ID_PCM_BLURAY, AV_CODEC_ID_S302M, AV_CODEC_ID_TRUEHD};
constexpr std::size_t frame_header_size = 4;

/// Returns the bit rate that the first 32 bits of a frame state, or 0 if they are no header of `codec`.
std::uint32_t get_lpcm_bit_rate(AVCodecID codec, std::uint32_t header) {
  // An odd number of channels is padded.
  constexpr std::array<std::uint32_t, 16> channel_counts{0, 2, 0, 2, 4, 4, 4, 4, 6, 6, 8, 8};
  constexpr std::array<std::uint32_t, 16> sample_rates{0, 48'000, 0, 0, 96'000, 192'000};
  constexpr std::array<std::uint32_t, 4> sample_bit_counts{0, 16, 24, 24};
  const std::uint32_t bluray_bit_rate =
      channel_counts[header >> 12 & 15] * sample_rates[header >> 8 & 15] * sample_bit_counts[header >> 6 & 3];
  if (codec == AV_CODEC_ID_PCM_BLURAY) {
    return bluray_bit_rate;
  }
  // SMPTE 302M: the size, 2 bits of channel count, 8 of channel id, 2 of sample size, and 4 zeros.
  const bool is_valid = bluray_bit_rate == 0 && (header & 15) == 0 && (header >> 4 & 3) < 3;
  return is_valid ? (2 + 2 * (header >> 14 & 3)) * (20 + 4 * (header >> 4 & 3)) * 48'000 : 0;
}

/// The control header has an 11-bit prefix, flags for two trim counts and an extension, and the size as a sum of bytes.
std::size_t get_opus_frame_size(std::string_view data) {
  const unsigned prefix = parse_integer<2>(data);
  const std::size_t last_size_offset = data.find_first_not_of('\xFF', 2);
  if (prefix >> 5 != 0x3FF || last_size_offset == std::string_view::npos) {
    return 0;
  }
  std::size_t size = last_size_offset + 1 + (prefix >> 3 & 2) + (prefix >> 2 & 2);
  if ((prefix & 4) != 0 && size < data.size()) {
    size += 1 + parse_integer<1>(data, size);
  }
  return size + 255 * (last_size_offset - 2) + parse_integer<1>(data, last_size_offset);
}

/// Returns the size of the frame of `codec` that begins `data`, or 0 if none does.
std::size_t get_aligned_frame_size(AVCodecID codec, std::string_view data) {
  if (data.size() < frame_header_size) {
    return 0;
  }
  const std::size_t size_field = parse_integer<2>(data);
  switch (codec) {
    case AV_CODEC_ID_OPUS:
      return get_opus_frame_size(data);
    case AV_CODEC_ID_TRUEHD:
      return 2 * (size_field & 0xFFF);
    default:
      return size_field > 0 && get_lpcm_bit_rate(codec, parse_integer<4>(data)) > 0 ? frame_header_size + size_field
                                                                                    : 0;
  }
}

std::optional<AlignedFrames> split_frames(AVCodecID codec, std::string_view payload) {
  AlignedFrames result{codec};
  do {
    const std::size_t size = get_aligned_frame_size(codec, payload);
    if (size < frame_header_size || size > payload.size()) {
      return std::nullopt;
    }
    result.frames.push_back(payload.substr(0, size));
    payload.remove_prefix(size);
  } while (!payload.empty());
  return result;
}

}  // namespace

bool is_aligned_codec(AVCodecID codec) { return std::ranges::count(aligned_codecs, codec) > 0; }

std::optional<AlignedFrames> split_aligned_frames(std::string_view payload, AVCodecID likely_codec) {
  auto result = is_aligned_codec(likely_codec) ? split_frames(likely_codec, payload) : std::nullopt;
  for (const auto* codec = aligned_codecs.begin(); !result && codec != aligned_codecs.end(); ++codec) {
    result = split_frames(*codec, payload);
  }
  return result;
}

double get_lpcm_duration_s(AVCodecID codec, std::string_view frame) {
  const std::uint32_t bit_rate =
      frame.size() < frame_header_size ? 0 : get_lpcm_bit_rate(codec, parse_integer<4>(frame));
  return bit_rate == 0 ? 0 : 8.0 * static_cast<double>(frame.size() - frame_header_size) / bit_rate;
}

}  // namespace playhead
