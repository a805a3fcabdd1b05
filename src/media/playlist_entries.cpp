#include "media/playlist_entries.hpp"

#include "media/ladder.hpp"

namespace playhead {
namespace {

/// A segment of text cues, and one with two images, at their largest.
constexpr std::int64_t text_peak_bits_per_second = 8'000;
constexpr std::int64_t bitmap_peak_bits_per_second = 500'000;

}  // namespace

PlaylistEntries list_entries(const Timeline& timeline, const RenditionId& rendition, const PlainListing& plain) {
  const SegmentIndex start = timeline.find_segment(plain.start_s);
  const SegmentIndex first = plain.has_intervals ? timeline.find_preceding_seek_point(start) : start;
  PlaylistEntries entries{.first_number = first.value};
  if (rendition == source_rendition && plain.has_intervals) {
    const std::span<const SegmentIndex> seek_points = timeline.get_seek_points();
    const auto begin = std::ranges::lower_bound(seek_points, first);
    entries = {interval_name_prefix, begin - seek_points.begin(), {begin, seek_points.end()}};
  } else {
    for (SegmentIndex index = first; index < timeline.get_end(); ++index) {
      entries.boundaries.push_back(index);
    }
  }
  entries.boundaries.push_back(timeline.get_end());
  return entries;
}

std::string_view get_segment_extension(RenditionKind kind) { return kind == RenditionKind::subtitles ? "vtt" : "m4s"; }

std::int64_t get_peak_bit_rate(const Rendition& rendition) {
  if (rendition.kind == RenditionKind::subtitles) {
    return rendition.is_bitmap ? bitmap_peak_bits_per_second : text_peak_bits_per_second;
  }
  return rendition.peak_bits_per_second > 0
             ? std::max(rendition.peak_bits_per_second, rendition.bits_per_second)
             : std::llround(static_cast<double>(rendition.bits_per_second) * peak_bit_rate_factor);
}

}  // namespace playhead
