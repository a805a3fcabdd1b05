#include "media/playlist.hpp"

#include <set>

#include <boost/property_tree/detail/xml_parser_utils.hpp>

namespace playhead {
namespace {

constexpr std::string_view playlist_header = "#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-INDEPENDENT-SEGMENTS\n";

/// A quoted string has no escape sequences (RFC 8216, section 4.2), and "{$" would start a variable reference.
std::string sanitize_attribute(std::string text) {
  std::ranges::replace(text, '"', '\'');
  std::ranges::replace(text, '{', '(');
  std::ranges::replace(text, '}', ')');
  std::ranges::replace_if(
      text, [](unsigned char character) { return character < ' ' || character == '\x7f' || character == '\\'; }, ' ');
  return text;
}

/// The alternative renditions of one kind.
struct MediaGroup {
  std::string tags;
  std::string codecs;
  std::int64_t max_bits_per_second = 0;
};

MediaGroup build_media_group(const FilmInfo& info, RenditionKind kind, std::string_view type) {
  MediaGroup group;
  std::set<std::string> names;
  for (const Rendition& rendition : info.renditions) {
    if (rendition.kind != kind) {
      continue;
    }
    const std::string language = sanitize_attribute(rendition.language);
    std::string name = rendition.name.empty() ? rendition.id.value : sanitize_attribute(rendition.name);
    while (!names.insert(name).second) {
      name += fmt::format(" ({})", rendition.id);
    }
    group.tags += fmt::format(
        R"(#EXT-X-MEDIA:TYPE={0},GROUP-ID="{0}",NAME="{1}",{2}DEFAULT={3},AUTOSELECT=YES,URI="{4}/index.m3u8")"
        "\n",
        type, name, language.empty() ? "" : fmt::format(R"(LANGUAGE="{}",)", language),
        rendition.is_default ? "YES" : "NO", rendition.id);
    group.codecs = rendition.codecs;
    group.max_bits_per_second = std::max(group.max_bits_per_second, rendition.bits_per_second);
  }
  return group;
}

std::string format_adaptation_set(const Timeline& timeline, const Rendition& rendition) {
  return fmt::format(
      R"(<AdaptationSet contentType="{0}" lang="{1}">
<Representation id="{2}" mimeType="{0}/mp4" codecs="{3}" bandwidth="{4}">
<SegmentTemplate initialization="{2}/init.mp4" media="{2}/$Number$.m4s" startNumber="0" timescale="{5}">
<SegmentTimeline><S t="0" d="{6}" r="{7}"/></SegmentTimeline>
</SegmentTemplate>
</Representation>
</AdaptationSet>
)",
      rendition.kind == RenditionKind::video ? "video" : "audio",
      rendition.language.empty()
          ? "und"
          : boost::property_tree::xml_parser::encode_char_entities(sanitize_attribute(rendition.language)),
      rendition.id, rendition.codecs, rendition.bits_per_second, timeline.frame_rate_numerator,
      timeline.get_frames_per_segment() * timeline.frame_rate_denominator, timeline.get_segment_count() - 1);
}

}  // namespace

std::string_view get_segment_extension(RenditionKind kind) { return kind == RenditionKind::subtitles ? "vtt" : "m4s"; }

std::string format_master_playlist(const FilmInfo& info, const std::optional<RenditionId>& only_video) {
  const MediaGroup audio = build_media_group(info, RenditionKind::audio, "AUDIO");
  const MediaGroup subtitles = build_media_group(info, RenditionKind::subtitles, "SUBTITLES");
  std::string playlist = fmt::format("{}{}{}", playlist_header, audio.tags, subtitles.tags);
  for (const Rendition& video : info.renditions) {
    if (video.kind == RenditionKind::video && only_video.value_or(video.id) == video.id) {
      playlist += fmt::format(
          "#EXT-X-STREAM-INF:BANDWIDTH={},CODECS=\"{}{}\",RESOLUTION={}x{},FRAME-RATE={:.3f}{}{}\n{}/index.m3u8\n",
          video.bits_per_second + audio.max_bits_per_second, video.codecs, audio.tags.empty() ? "" : "," + audio.codecs,
          video.width, video.height, 1 / info.timeline.get_frame_time_s(1),
          audio.tags.empty() ? "" : R"(,AUDIO="AUDIO")", subtitles.tags.empty() ? "" : R"(,SUBTITLES="SUBTITLES")",
          video.id);
    }
  }
  return playlist;
}

std::string format_media_playlist(const Timeline& timeline, RenditionKind kind) {
  std::string playlist =
      fmt::format("{}#EXT-X-TARGETDURATION:{}\n#EXT-X-MEDIA-SEQUENCE:0\n#EXT-X-PLAYLIST-TYPE:VOD\n{}", playlist_header,
                  std::lround(timeline.get_segment_duration_s()),
                  kind == RenditionKind::subtitles ? "" : "#EXT-X-MAP:URI=\"init.mp4\"\n");
  for (SegmentIndex index; index.value < timeline.get_segment_count(); ++index) {
    fmt::format_to(std::back_inserter(playlist), "#EXTINF:{:.6f},\n{}.{}\n",
                   timeline.get_segment_start_s(index + 1) - timeline.get_segment_start_s(index), index,
                   get_segment_extension(kind));
  }
  return playlist + "#EXT-X-ENDLIST\n";
}

std::string format_dash_manifest(const FilmInfo& info, const RenditionId& video) {
  std::string adaptation_sets;
  for (const Rendition& rendition : info.renditions) {
    if (rendition.id == video || rendition.kind == RenditionKind::audio) {
      adaptation_sets += format_adaptation_set(info.timeline, rendition);
    }
  }
  return fmt::format(R"(<?xml version="1.0" encoding="UTF-8"?>
<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" profiles="urn:mpeg:dash:profile:isoff-live:2011" type="static"
     mediaPresentationDuration="PT{:.3f}S" minBufferTime="PT2S">
<Period>
{}</Period>
</MPD>
)",
                     info.timeline.get_duration_s(), adaptation_sets);
}

}  // namespace playhead
