#include "media/source_segment.hpp"

#include <cmath>

#include "media/mp4_fragment.hpp"

namespace playhead {
namespace {

/// It precedes that of every sample of `first_shown`.
std::int64_t get_hidden_decoding_time(const Timeline& timeline, SegmentIndex first_shown) {
  const int timescale = get_video_timescale(timeline);
  // The first samples of a segment can be B-frames of the one before.
  return std::llround(timeline.get_segment_start_s(first_shown) * timescale) - 2 * get_decoding_lead(timescale);
}

}  // namespace

Bytes select_all_frames(const Bytes& segment, const Timeline& timeline, DecodingLead lead) {
  const Bytes selected = select_positive_offsets(segment);
  if (selected.size() == segment.size()) {
    return segment;
  }
  std::string bytes(selected.view());
  const auto whole_lead = static_cast<std::int32_t>(get_decoding_lead(get_video_timescale(timeline)));
  delay_decoding_times(bytes, lead == DecodingLead::none ? whole_lead : find_neutral_decoding_delay(bytes));
  return Bytes(std::move(bytes));
}

std::string_view get_filler_data(std::string_view codec) {
  using namespace std::string_view_literals;
  if (codec == "h264" || codec.starts_with("avc")) {
    // End of sequence, the only unit that FFmpeg accepts without a slice.
    return "\0\0\0\1\x0A"sv;
  }
  if (codec.starts_with("hev") || codec.starts_with("hvc") || codec.starts_with("dvh")) {
    // An access unit delimiter.
    return "\0\0\0\3\x46\1\x50"sv;
  }
  // A temporal delimiter of AV1. VP9 has no such unit, so its decoder rejects this and continues.
  return "\x12\0"sv;
}

std::string make_hidden_preroll_prefix(const Timeline& timeline, std::string_view codecs, SegmentIndex first_shown) {
  const std::string_view data = get_filler_data(codecs);
  const auto offset = static_cast<std::int32_t>(2 * get_decoding_lead(get_video_timescale(timeline)));
  const TrackRun run{.entries = {{1, static_cast<std::uint32_t>(data.size()), dependent_sample_flags, offset}}};
  return encode_fragment_header(1, get_hidden_decoding_time(timeline, first_shown), {&run, 1}, data.size())
      .append(data);
}

Bytes hide_frames(const Bytes& segment, const Timeline& timeline, SegmentIndex first_shown) {
  std::string bytes(segment.view());
  set_decoding_times(bytes, get_hidden_decoding_time(timeline, first_shown));
  return Bytes(std::move(bytes));
}

}  // namespace playhead
