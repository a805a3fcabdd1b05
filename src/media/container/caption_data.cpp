#include "media/container/caption_data.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include <boost/algorithm/string/replace.hpp>

namespace playhead {
namespace {

using namespace std::string_view_literals;

/// Line 21 carries one pair of each field for every frame of NTSC.
constexpr double pair_interval_s = 1001.0 / 30'000;
constexpr std::size_t triple_size = 3;

/// Removes `data` up to the end of its first `signature`. Returns false if it has none.
bool skip_past(std::string_view& data, std::string_view signature) {
  const auto* found = static_cast<const char*>(::memmem(data.data(), data.size(), signature.data(), signature.size()));
  data.remove_prefix(found ? found - data.data() + signature.size() : 0);
  return found != nullptr;
}

void append_pair(std::vector<CaptionPair>& pairs, double time_s, int field, std::uint8_t first, std::uint8_t second) {
  if (std::popcount(first) % 2 == 1 && std::popcount(second) % 2 == 1) {
    pairs.push_back({time_s, field, static_cast<std::uint8_t>(first & 0x7F), static_cast<std::uint8_t>(second & 0x7F)});
  }
}

/// ATSC A/53 part 4, 6.2.3: flags with a count, a reserved byte, and triples of a validity bit, a type and two bytes.
void append_atsc_pairs(std::vector<CaptionPair>& pairs, std::string_view data, double time_s, bool is_escaped) {
  constexpr std::size_t header_size = 2;
  constexpr std::size_t maximum_escaped_size = 144;
  std::string content(data.substr(0, maximum_escaped_size));
  if (is_escaped) {
    boost::replace_all(content, "\0\0\3"sv, "\0\0"sv);
  }
  const std::size_t count = !content.empty() && (content.front() & 0x40) != 0 ? content.front() & 0x1F : 0;
  for (std::size_t index = 0; index < count && header_size + (index + 1) * triple_size <= content.size(); ++index) {
    const std::string_view triple = std::string_view(content).substr(header_size + index * triple_size);
    // The types 2 and 3 are CEA-708.
    if ((triple[0] & 6) == 4) {
      append_pair(pairs, time_s, triple[0] & 1, triple[1], triple[2]);
    }
  }
}

/// A DVD stores the pairs of a whole GOP before its first picture: a byte whose top bit is set if the first field
/// leads, then a marker and two bytes for each field in turn.
void append_dvd_pairs(std::vector<CaptionPair>& pairs, std::string_view data, double time_s) {
  const int leading_field = !data.empty() && (data.front() & 0x80) != 0 ? 0 : 1;
  for (std::size_t index = 0; 1 + (index + 1) * triple_size <= data.size(); ++index) {
    const std::string_view triple = data.substr(1 + index * triple_size);
    if ((triple[0] & 0xFE) != 0xFE) {
      break;
    }
    const std::size_t frame_index = index / 2;
    append_pair(pairs, time_s + static_cast<double>(frame_index) * pair_interval_s,
                static_cast<int>((leading_field + index) % 2), triple[1], triple[2]);
  }
}

}  // namespace

bool can_have_captions(const AVCodecParameters& video) {
  return video.codec_id == AV_CODEC_ID_H264 || video.codec_id == AV_CODEC_ID_HEVC ||
         video.codec_id == AV_CODEC_ID_MPEG2VIDEO;
}

std::vector<CaptionPair> extract_caption_pairs(const AVPacket& packet, double time_s) {
  std::vector<CaptionPair> pairs;
  // An SEI message with the ITU-T T.35 codes of ATSC, and user data of MPEG-2. A packet of two fields has two.
  for (std::string_view data = get_packet_data(packet); skip_past(data, "\xB5\0\x31GA94\3"sv);) {
    append_atsc_pairs(pairs, data, time_s, true);
  }
  for (std::string_view data = get_packet_data(packet); skip_past(data, "\0\0\1\xB2"sv);) {
    if (constexpr std::string_view atsc = "GA94\3"; data.starts_with(atsc)) {
      append_atsc_pairs(pairs, data.substr(atsc.size()), time_s, false);
    } else if (constexpr std::string_view dvd = "CC\1\xF8"; data.starts_with(dvd)) {
      append_dvd_pairs(pairs, data.substr(dvd.size()), time_s);
    }
  }
  return pairs;
}

std::optional<int> get_resumed_caption_channel(const CaptionPair& pair) {
  // Resume caption loading, roll-up with 2, 3 or 4 rows, and resume direct captioning.
  constexpr std::array<std::uint8_t, 5> commands{0x20, 0x25, 0x26, 0x27, 0x29};
  const bool is_resumption = (pair.first & 0xF6) == 0x14 && std::ranges::count(commands, pair.second) > 0;
  return is_resumption ? std::optional(1 + 2 * pair.field + (pair.first >> 3 & 1)) : std::nullopt;
}

}  // namespace playhead
