#include "media/dash_subtitles.hpp"

#include "core/byte_order.hpp"
#include "media/webvtt_cues.hpp"

namespace playhead {
namespace {

using namespace std::string_view_literals;

// RFC 9559, section 5.1.
constexpr std::string_view ebml_id = "\x1A\x45\xDF\xA3";
constexpr std::string_view doc_type_id = "\x42\x82";
constexpr std::string_view segment_of_unknown_size = "\x18\x53\x80\x67\xFF";
constexpr std::string_view tracks_id = "\x16\x54\xAE\x6B";
constexpr std::string_view track_entry_id = "\xAE";
constexpr std::string_view track_number_id = "\xD7";
constexpr std::string_view track_type_id = "\x83";
constexpr std::string_view default_flag_id = "\x88";
constexpr std::string_view codec_id = "\x86";
constexpr std::string_view cluster_id = "\x1F\x43\xB6\x75";
constexpr std::string_view timestamp_id = "\xE7";
constexpr std::string_view block_group_id = "\xA0";
constexpr std::string_view block_id = "\xA1";
constexpr std::string_view block_duration_id = "\x9B";
constexpr std::string_view void_id = "\xEC";
constexpr std::string_view subtitle_track_type = "\x11";
/// Track 1, the cluster's timestamp and no flags.
constexpr std::string_view block_header = "\x81\0\0\0"sv;

/// libavformat reads half of this to detect the container.
constexpr std::size_t min_segment_size = 4096;
/// It bounds the padding of one segment.
constexpr std::size_t max_cue_count = 64;

std::string encode_element(std::string_view id, std::string_view content) {
  constexpr std::uint64_t eight_byte_size_marker = 1ULL << 56;
  return std::string(id).append(encode_integer<8>(eight_byte_size_marker | content.size())).append(content);
}

/// The cue's offset is congruent to `index`, and so differs from those in the other segments.
void append_cue(std::string& file, const WebVttCue& cue, SegmentIndex index, std::int64_t segment_count) {
  const std::int64_t padding_size = ((index.value - std::ssize(file)) % segment_count + segment_count) % segment_count;
  const std::string block = fmt::format("{}\n{}\n{}", block_header, cue.settings, cue.text);
  file += encode_element(void_id, std::string(padding_size, 0));
  file += encode_element(
      cluster_id,
      encode_element(timestamp_id, encode_integer<8>(cue.time_ms.begin)) +
          encode_element(block_group_id, encode_element(block_id, block) +
                                             encode_element(block_duration_id, encode_integer<8>(cue.time_ms.size()))));
}

}  // namespace

std::string format_dash_subtitles(std::string_view segment, const Timeline& timeline, SegmentIndex index,
                                  bool is_default) {
  const Interval<std::int64_t> time_ms = get_segment_time_ms(timeline, index);
  const std::string track = encode_element(track_number_id, "\1") + encode_element(track_type_id, subtitle_track_type) +
                            encode_element(codec_id, "D_WEBVTT/SUBTITLES") +
                            (is_default ? "" : encode_element(default_flag_id, "\0"sv));
  std::string file = encode_element(ebml_id, encode_element(doc_type_id, "matroska"))
                         .append(segment_of_unknown_size)
                         .append(encode_element(tracks_id, encode_element(track_entry_id, track)));
  std::vector<WebVttCue> cues = list_clipped_cues(segment, time_ms);
  cues.resize(std::min(cues.size(), max_cue_count));
  for (const WebVttCue& cue : cues) {
    append_cue(file, cue, index, timeline.get_segment_count());
  }
  append_cue(file, {{time_ms.end - 1, time_ms.end}, "", "<b></b>"}, index, timeline.get_segment_count());
  return file + encode_element(void_id, std::string(min_segment_size - std::min(file.size(), min_segment_size), 0));
}

}  // namespace playhead
