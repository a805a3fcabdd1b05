#pragma once

#include <span>
#include <string>
#include <vector>

#include "core/timeline.hpp"

namespace playhead {

// The header of a fragment of fMP4 with one track.

// ISO/IEC 14496-12, section 8.8.3.
inline constexpr std::uint32_t sync_sample_flags = 0x02000000;
inline constexpr std::uint32_t dependent_sample_flags = 0x01010000;

/// What a `trun` box states about a sample.
struct RunEntry {
  std::uint32_t duration = 0;
  std::uint32_t size = 0;
  std::uint32_t flags = 0;
  std::int32_t composition_offset = 0;
};

/// Samples whose data is contiguous.
struct TrackRun {
  /// From the start of the content of the `mdat` box.
  std::size_t data_offset = 0;
  std::vector<RunEntry> entries;
};

/// Returns the ticks per second of every video rendition. Frames on the grid of `timeline` have whole times.
int get_video_timescale(const Timeline& timeline);

std::string encode_box_header(std::string_view type, std::size_t content_size);
std::string encode_box(std::string_view type, const std::string& content);

/// Returns a `moof` box and the header of an `mdat` box with `data_size` bytes.
std::string encode_fragment_header(std::int64_t sequence_number, std::int64_t decoding_time,
                                   std::span<const TrackRun> runs, std::size_t data_size);

/// Returns the offset after the header of the first `mdat` box, or the size of `bytes` if they have none.
std::size_t find_sample_data_offset(std::string_view bytes);

/// Returns a fragment with only the first sample of `bytes`, which lasts for `duration`. Any input is valid; the result
/// is a fragment without samples unless encode_fragment_header() has written the first `moof` box.
std::string extract_first_sample(std::string_view bytes, std::int64_t duration);

/// Returns a fragment without samples at `time_s` in the track of `init_segment`. Any input is valid.
std::string make_time_marker(std::string_view init_segment, double time_s);

/// Returns the SPS and PPS in the `avcC` box of `init_segment`, each after a 4-byte size. Any input is valid.
std::string extract_parameter_sets(std::string_view init_segment);

/// Returns `bytes` with `data` in front of its first sample. Its first fragment must have one run, and a header from
/// encode_fragment_header(). Any other input is valid too.
std::string prepend_to_first_sample(std::string_view bytes, std::string_view data);

/// Returns an init segment, or fragments with headers from encode_fragment_header(), with their times rounded to
/// `new_timescale`. Any other input is valid too.
std::string convert_timescale(std::string_view bytes, int timescale, int new_timescale);

/// Gives every sample of the first fragment in `bytes`, whose header encode_fragment_header() has written, the
/// `decoding_time` and no duration. Any other input is valid too.
void set_decoding_times(std::string& bytes, std::int64_t decoding_time);

/// Like set_decoding_times(), but makes each decoding time later by `delay`, and keeps the presentation times. Every
/// run must have composition offsets.
void delay_decoding_times(std::string& bytes, std::int32_t delay);
/// Returns the largest delay that keeps those offsets from becoming negative. It is larger only if the decoding times
/// would otherwise stay negative.
std::int32_t find_neutral_decoding_delay(std::string_view bytes);

}  // namespace playhead
