#include "media/webvtt_cues.hpp"

#include <cmath>

#include <boost/algorithm/string/find_iterator.hpp>
#include <boost/algorithm/string/finder.hpp>

#include "media/playlist.hpp"

namespace playhead {
namespace {

using namespace std::string_view_literals;

/// `text` begins with "hh:mm:ss.ttt".
std::int64_t parse_time_ms(std::string_view text) {
  const auto get_digit = [&](std::size_t offset) -> std::int64_t { return text[offset] - '0'; };
  const auto get_pair = [&](std::size_t offset) { return 10 * get_digit(offset) + get_digit(offset + 1); };
  return ((get_pair(0) * 60 + get_pair(3)) * 60 + get_pair(6)) * 1000 + 10 * get_pair(9) + get_digit(11);
}

/// Returns nullopt unless `block` is a text cue as the subtitle encoder writes them.
std::optional<WebVttCue> parse_cue(std::string_view block) {
  constexpr std::size_t time_size = "00:00:00.000"sv.size();
  constexpr std::string_view arrow = " --> ";
  constexpr std::size_t times_size = 2 * time_size + arrow.size();
  const std::size_t line_size = block.find('\n');
  if (line_size == std::string_view::npos || line_size < times_size || !block.substr(time_size).starts_with(arrow)) {
    return std::nullopt;
  }
  const std::size_t settings_offset = std::min(times_size + 1, line_size);
  return WebVttCue{{parse_time_ms(block), parse_time_ms(block.substr(times_size - time_size))},
                   block.substr(settings_offset, line_size - settings_offset),
                   block.substr(line_size + 1)};
}

}  // namespace

std::string format_webvtt_time(std::int64_t time_ms) {
  return fmt::format("{:02}:{:02}:{:02}.{:03}", time_ms / 3'600'000, time_ms / 60'000 % 60, time_ms / 1000 % 60,
                     time_ms % 1000);
}

Interval<std::int64_t> get_segment_time_ms(const Timeline& timeline, SegmentIndex index) {
  return {std::llround(timeline.get_segment_start_s(index) * 1000),
          std::llround(timeline.get_segment_start_s(index + 1) * 1000)};
}

std::vector<WebVttCue> list_clipped_cues(std::string_view segment, Interval<std::int64_t> time_ms) {
  std::vector<WebVttCue> cues;
  for (auto block = boost::make_split_iterator(segment, boost::first_finder("\n\n")); !block.eof(); ++block) {
    if (const std::optional<WebVttCue> cue = parse_cue({block->begin(), block->end()});
        cue && !cue->time_ms.intersect(time_ms).empty()) {
      cues.push_back({cue->time_ms.intersect(time_ms), cue->settings, cue->text});
    }
  }
  return cues;
}

std::string clip_webvtt_segment(std::string_view segment, Interval<std::int64_t> time_ms) {
  std::string clipped(empty_webvtt_segment);
  for (const WebVttCue& cue : list_clipped_cues(segment, time_ms)) {
    clipped +=
        fmt::format("{} --> {}{}{}\n{}\n\n", format_webvtt_time(cue.time_ms.begin), format_webvtt_time(cue.time_ms.end),
                    cue.settings.empty() ? "" : " ", cue.settings, cue.text);
  }
  return clipped;
}

}  // namespace playhead
