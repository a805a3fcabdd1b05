#include "media/playlist.hpp"

namespace playhead {
namespace {

/// Apple's players give up on a segment after about one target duration, so it is not less than a typical cold wait.
constexpr std::int64_t minimum_target_duration_s = 6;

/// All playlists of a viewing have the same one.
std::int64_t find_target_duration_s(const Timeline& timeline, const PlainListing& plain) {
  const std::vector<SegmentIndex> boundaries = list_entries(timeline, source_rendition, plain).boundaries;
  std::int64_t target_s = minimum_target_duration_s;
  for (std::size_t entry = 1; entry < boundaries.size(); ++entry) {
    target_s = std::max(target_s, std::lround(timeline.get_segment_start_s(boundaries[entry]) -
                                              timeline.get_segment_start_s(boundaries[entry - 1])));
  }
  return target_s;
}

std::string format_playlist(const Timeline& timeline, const Rendition& rendition, const PlainListing& plain,
                            bool has_only_keyframes) {
  const auto [name_prefix, first_number, boundaries] = list_entries(timeline, rendition.id, plain);
  std::string playlist = fmt::format(
      "#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:{}\n#EXT-X-MEDIA-SEQUENCE:0\n#EXT-X-PLAYLIST-TYPE:VOD\n{}{}",
      find_target_duration_s(timeline, plain), has_only_keyframes ? "#EXT-X-I-FRAMES-ONLY\n" : "",
      rendition.kind == RenditionKind::subtitles ? "" : "#EXT-X-MAP:URI=\"init.mp4\"\n");
  // The durations are differences of rounded times, so that their sums do not drift.
  const auto get_start_s = [&](SegmentIndex index) {
    return std::round(timeline.get_segment_start_s(index) * 1e6) / 1e6;
  };
  for (std::int64_t entry = 0; entry + 1 < std::ssize(boundaries); ++entry) {
    const bool is_seek_point =
        rendition.kind == RenditionKind::video && !has_only_keyframes && timeline.is_seek_point(boundaries[entry]);
    fmt::format_to(std::back_inserter(playlist), "{}#EXTINF:{:.6f},\n{}{}.{}\n",
                   is_seek_point ? "#EXT-X-PLAYHEAD-SEEK-POINT\n" : "",
                   get_start_s(boundaries[entry + 1]) - get_start_s(boundaries[entry]),
                   has_only_keyframes ? keyframe_name_prefix : name_prefix,
                   has_only_keyframes ? boundaries[entry].value : first_number + entry,
                   get_segment_extension(rendition.kind));
  }
  return playlist + "#EXT-X-ENDLIST\n";
}

}  // namespace

std::string format_media_playlist(const Timeline& timeline, const Rendition& rendition, const PlainListing& plain) {
  return format_playlist(timeline, rendition, plain, false);
}

std::string format_keyframe_playlist(const Timeline& timeline, const Rendition& video, const PlainListing& plain) {
  return format_playlist(timeline, video, plain, true);
}

}  // namespace playhead
