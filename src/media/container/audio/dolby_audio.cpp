#include "media/container/audio/dolby_audio.hpp"

#include <array>
#include <bit>

#include "core/byte_order.hpp"
#include "media/container/bit_reader.hpp"
#include "media/mp4_fragment.hpp"

namespace playhead {
namespace {

constexpr int sync_word = 0x0B77;
constexpr int maximum_ac3_version = 8;
constexpr int eac3_version = 16;
constexpr std::array sample_rates{48000, 44100, 32000};
constexpr std::array bit_rates_kbps{32,  40,  48,  56,  64,  80,  96,  112, 128, 160,
                                    192, 224, 256, 320, 384, 448, 512, 576, 640};
/// By `acmod`.
constexpr std::array channel_counts{2, 1, 2, 3, 3, 4, 4, 5};

/// The members have the names of sections 4.3 and E.1.2.
struct Syncframe {
  std::size_t size = 0;
  int bsid = 0;
  int fscod = 0;
  int bsmod = 0;
  int acmod = 0;
  int lfeon = 0;
  int bit_rate_code = 0;
  bool is_dependent = false;
  int chanmap = 0;
  int complexity_index = 0;
};

std::optional<Syncframe> parse_ac3_frame(BitReader bits) {
  Syncframe frame;
  bits.skip_bits(16);
  frame.fscod = bits.read_bits(2);
  frame.bit_rate_code = bits.read_bits(5);
  const int padding_word_count = bits.read_bits(1);
  if (frame.fscod >= std::ssize(sample_rates) || frame.bit_rate_code >= std::ssize(bit_rates_kbps)) {
    return std::nullopt;
  }
  const int word_count =
      bit_rates_kbps.at(frame.bit_rate_code) * 1000 * (dolby_frame_size / 16) / sample_rates.at(frame.fscod);
  frame.size = 2UL * (word_count + (frame.fscod == 1 ? padding_word_count : 0));
  frame.bsid = bits.read_bits(5);
  frame.bsmod = bits.read_bits(3);
  frame.acmod = bits.read_bits(3);
  // The mix levels of the centre and the surround channels, and the Dolby Surround mode.
  bits.skip_bits((frame.acmod % 2 == 1 && frame.acmod != 1 ? 2 : 0) + (frame.acmod >= 4 || frame.acmod == 2 ? 2 : 0));
  frame.lfeon = bits.read_bits(1);
  return frame;
}

/// For a syncframe of six blocks.
void skip_mixing_metadata(BitReader& bits, const Syncframe& frame, int stream_type) {
  const int acmod = frame.acmod;
  bits.skip_bits((acmod > 2 ? 2 : 0) + (acmod > 2 && acmod % 2 == 1 ? 6 : 0) + (acmod >= 4 ? 6 : 0));
  if (frame.lfeon != 0) {
    bits.skip_optional_bits(5);
  }
  if (stream_type != 0) {
    return;
  }
  // The scale factors of each programme and of an external one.
  for (int count = acmod == 0 ? 3 : 2; count > 0; --count) {
    bits.skip_optional_bits(6);
  }
  const int mixdef = bits.read_bits(2);
  bits.skip_bits(mixdef == 3 ? 8 * (bits.read_bits(5) + 2) : std::array{0, 5, 12}.at(mixdef));
  for (int count = std::max(2 - acmod, 0); count > 0; --count) {
    bits.skip_optional_bits(14);
  }
  for (int block_count = bits.read_flag() ? 6 : 0; block_count > 0; --block_count) {
    bits.skip_optional_bits(5);
  }
}

/// Returns nullopt for a further independent substream, a reduced sample rate, or fewer than six blocks.
std::optional<Syncframe> parse_eac3_frame(BitReader bits) {
  Syncframe frame;
  const int stream_type = bits.read_bits(2);
  frame.is_dependent = stream_type == 1;
  const int substream_id = bits.read_bits(3);
  frame.size = 2UL * (bits.read_bits(11) + 1);
  frame.fscod = bits.read_bits(2);
  if (stream_type == 3 || (!frame.is_dependent && substream_id != 0) || frame.fscod == 3 || bits.read_bits(2) != 3) {
    return std::nullopt;
  }
  frame.acmod = bits.read_bits(3);
  frame.lfeon = bits.read_bits(1);
  frame.bsid = bits.read_bits(5);
  const int programme_count = frame.acmod == 0 ? 2 : 1;
  for (int index = 0; index < programme_count; ++index) {
    // `dialnorm` and `compr`.
    bits.skip_bits(5);
    bits.skip_optional_bits(8);
  }
  if (frame.is_dependent && bits.read_flag()) {
    frame.chanmap = bits.read_bits(16);
  }
  if (bits.read_flag()) {
    skip_mixing_metadata(bits, frame, stream_type);
  }
  if (bits.read_flag()) {
    frame.bsmod = bits.read_bits(3);
    bits.skip_bits(2 + (frame.acmod == 2 ? 4 : 0) + (frame.acmod >= 6 ? 2 : 0));
    for (int index = 0; index < programme_count; ++index) {
      bits.skip_optional_bits(8);
    }
    bits.skip_bits(1);
  }
  // A stream that was converted from AC-3 states that one's frame size.
  bits.skip_bits(stream_type == 2 ? 6 : 0);
  // ETSI TS 103 420, section 8.3.1: `addbsi` has `flag_ec3_extension_type_a` and `complexity_index_type_a`.
  if (bits.read_flag() && bits.read_bits(6) >= 1 && bits.read_bits(8) % 2 == 1) {
    frame.complexity_index = bits.read_bits(8);
  }
  return frame;
}

std::optional<Syncframe> parse_syncframe(std::string_view bytes) {
  BitReader bits(bytes);
  if (bits.read_bits(16) != sync_word) {
    return std::nullopt;
  }
  // `bsid` is at the same position in both formats.
  const int version = BitReader(bits).read_bits(29) & 31;
  if (version <= maximum_ac3_version) {
    return parse_ac3_frame(bits);
  }
  return version > 10 && version <= eac3_version ? parse_eac3_frame(bits) : std::nullopt;
}

/// Converts `chanmap` (table E.1.4) to `chan_loc` (table F.6.1), whose bit 0 is the pair Lc/Rc, and bit 8 is LFE2.
int convert_channel_map(int chanmap) {
  int locations = (chanmap >> 1 & 1) << 8;
  for (int bit = 0; bit < 8; ++bit) {
    locations |= (chanmap >> (10 - bit) & 1) << bit;
  }
  return locations;
}

}  // namespace

std::optional<DolbyAudioFormat> parse_dolby_audio(std::string_view packet) {
  std::optional<Syncframe> first;
  int dependent_count = 0;
  int locations = 0;
  int object_count = 0;
  for (std::string_view remainder = packet; !remainder.empty();) {
    const std::optional<Syncframe> frame = parse_syncframe(remainder);
    if (!frame || frame->size > remainder.size() || frame->is_dependent != first.has_value()) {
      return std::nullopt;
    }
    dependent_count += first ? 1 : 0;
    first = first ? first : frame;
    locations |= convert_channel_map(frame->chanmap);
    object_count = std::max(object_count, frame->complexity_index);
    remainder.remove_prefix(frame->size);
  }
  constexpr int maximum_dependent_count = 8;
  if (!first || dependent_count > maximum_dependent_count) {
    return std::nullopt;
  }
  constexpr unsigned pair_locations = 0b001110011;
  DolbyAudioFormat format{.is_enhanced = first->bsid > maximum_ac3_version || dependent_count > 0,
                          .sample_rate = sample_rates.at(first->fscod),
                          .channel_count = channel_counts.at(first->acmod) + first->lfeon +
                                           std::popcount<unsigned>(locations) +
                                           std::popcount(locations & pair_locations),
                          .object_count = object_count};
  format.bits_per_second = 8 * std::ssize(packet) * format.sample_rate / dolby_frame_size;
  // Sections F.4 and F.6.
  const int version = first->fscod << 5 | first->bsid;
  const int mode = first->bsmod << 4 | first->acmod << 1 | first->lfeon;
  if (!format.is_enhanced) {
    format.configuration_box =
        encode_box("dac3", encode_integer<3>(version << 17 | mode << 10 | first->bit_rate_code << 5));
    return format;
  }
  const int substream = version << 17 | mode << 8 | dependent_count << 1;
  format.configuration_box = encode_box(
      "dec3", encode_integer<2>(format.bits_per_second / 1000 << 3) +
                  (dependent_count == 0 ? encode_integer<3>(substream)
                                        : encode_integer<4>(static_cast<std::uint64_t>(substream) << 8 | locations)) +
                  (object_count > 0 ? encode_integer<2>(1 << 8 | object_count) : ""));
  return format;
}

}  // namespace playhead
