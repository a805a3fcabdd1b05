#include "encoder/libav/caption_decoder.hpp"

#include <bit>
#include <regex>

#include "core/scope_exit.hpp"
#include "encoder/libav/codec.hpp"

namespace playhead {
namespace {

/// Half of the height of the script in which FFmpeg positions the rows.
constexpr int middle_y = 144;

char add_parity(std::uint8_t byte) { return static_cast<char>(std::popcount(byte) % 2 == 0 ? byte | 0x80 : byte); }

std::string make_triple(std::uint8_t first, std::uint8_t second) {
  return {'\xFC', add_parity(first), add_parity(second)};
}

/// Selects the pairs of one channel. FFmpeg's decoder would mix in the other channel of its field, the text services
/// and the extended data.
class ChannelFilter {
 public:
  explicit ChannelFilter(int channel) : channel_index_((channel - 1) % 2) {}

  /// Returns `pair` as triples of CC1, or padding if it is not of this channel.
  std::string convert_pair(const CaptionPair& pair) {
    const bool is_command = (pair.first & 0xF0) == 0x10;
    const bool is_mode_group = (pair.first & 0xF6) == 0x14;
    if (is_command || (pair.first > 0 && pair.first < 0x10)) {
      is_addressed_ = is_command && (pair.first >> 3 & 1) == channel_index_;
    }
    std::string implied_command;
    if (is_addressed_ && get_resumed_caption_channel(pair)) {
      is_in_caption_mode_ = true;
    } else if (is_addressed_ && is_mode_group && (pair.second == 0x2A || pair.second == 0x2B)) {
      is_in_caption_mode_ = false;
    } else if (is_addressed_ && is_mode_group && !is_in_caption_mode_.has_value()) {
      // Some encoders select the mode only once. Only roll-up has carriage returns, and only pop-on ends a caption.
      if (pair.second == carriage_return || pair.second == end_of_caption) {
        is_in_caption_mode_ = true;
        implied_command = make_triple(0x14, pair.second == carriage_return ? roll_up_3_rows : resume_caption_loading);
      }
    }
    if (!is_addressed_ || is_in_caption_mode_ != true) {
      return make_triple(0, 0);
    }
    return implied_command + make_triple(is_command ? pair.first & ~8 : pair.first, pair.second);
  }

 private:
  static constexpr std::uint8_t resume_caption_loading = 0x20;
  static constexpr std::uint8_t roll_up_3_rows = 0x26;
  static constexpr std::uint8_t carriage_return = 0x2D;
  static constexpr std::uint8_t end_of_caption = 0x2F;

  int channel_index_;
  bool is_addressed_ = false;
  /// Unknown before the first command that shows the mode.
  std::optional<bool> is_in_caption_mode_;
};

/// Replaces the position of each row, which WebVTT would not keep, with that of the whole text.
CaptionScreen make_screen(double time_s, const std::string& fields) {
  static const std::regex row_start_pattern(R"(\{\\an7\}\{\\pos\(\d+,(\d{1,4})\)\}|\\h)");
  std::smatch first_row;
  const bool is_at_top = std::regex_search(fields, first_row, row_start_pattern) && first_row[1].matched &&
                         std::stoi(first_row[1]) < middle_y;
  return {time_s, std::regex_replace(fields, row_start_pattern, ""), is_at_top};
}

}  // namespace

std::vector<CaptionScreen> decode_caption_screens(std::span<const CaptionPair> pairs, int channel) {
  const CodecContext decoder(avcodec_alloc_context3(avcodec_find_decoder(AV_CODEC_ID_EIA_608)));
  decoder->pkt_timebase = {1, 1000};
  // The decoder then reports each change of the screen at once, and not each caption when it has ended.
  open_codec(*decoder, "real_time=1");
  ChannelFilter filter(channel);
  std::vector<CaptionScreen> screens;
  for (const CaptionPair& pair : pairs) {
    if (pair.field != (channel - 1) / 2) {
      continue;
    }
    const Packet packet = make_packet(filter.convert_pair(pair));
    packet->pts = std::llround(1000 * (pair.time_s - pairs.front().time_s));
    AVSubtitle subtitle{};
    const ScopeExit free_subtitle([&subtitle] { avsubtitle_free(&subtitle); });
    int has_subtitle = 0;
    if (avcodec_decode_subtitle2(decoder.get(), &subtitle, &has_subtitle, packet.get()) >= 0 && has_subtitle != 0) {
      CaptionScreen screen = make_screen(pair.time_s, subtitle.rects[subtitle.num_rects - 1]->ass);
      // The first field counts the events.
      screen.fields.replace(0, screen.fields.find(','), "0");
      if (screens.empty() || screen.fields != screens.back().fields || screen.is_at_top != screens.back().is_at_top) {
        screens.push_back(std::move(screen));
      }
    }
  }
  return screens;
}

}  // namespace playhead
