#include "media/dash_manifest.hpp"

#include "media/dash_subtitles.hpp"
#include "media/language.hpp"

namespace playhead {
namespace {

/// The unit is a second over the frame rate's numerator.
std::string format_segment_timeline(const Timeline& timeline, const std::vector<SegmentIndex>& boundaries) {
  const auto get_time = [&](std::size_t entry) {
    return timeline.get_first_frame(boundaries[entry]) * timeline.frame_rate_denominator;
  };
  std::string text;
  for (std::size_t entry = 1; entry < boundaries.size(); ++entry) {
    fmt::format_to(std::back_inserter(text), "<S{} d=\"{}\"/>\n",
                   entry == 1 ? fmt::format(" t=\"{}\"", get_time(0)) : "", get_time(entry) - get_time(entry - 1));
  }
  return text;
}

std::string format_adaptation_set(const Timeline& timeline, const Rendition& rendition, std::int64_t bandwidth,
                                  const PlainListing& plain) {
  const PlaylistEntries entries = list_entries(timeline, rendition.id, plain);
  const std::string language = find_language_tag(rendition.language);
  const bool is_text = rendition.kind == RenditionKind::subtitles;
  const std::string type = is_text ? "text" : Json(rendition.kind).get<std::string>();
  return fmt::format(
      R"(<AdaptationSet contentType="{0}" lang="{1}">
<Representation id="{2}" {3} bandwidth="{4}">
<SegmentTemplate{5} media="{2}/{6}$Number$.m4s{10}" startNumber="{7}" timescale="{8}">
<SegmentTimeline>
{9}</SegmentTimeline>
</SegmentTemplate>
</Representation>
</AdaptationSet>
)",
      type, language.empty() ? "und" : language, rendition.id,
      is_text ? fmt::format(R"(mimeType="{}")", dash_subtitles_type)
              : fmt::format(R"(mimeType="{}/mp4" codecs="{}")", type, rendition.codecs),
      bandwidth, is_text ? "" : fmt::format(R"( initialization="{}/init.mp4")", rendition.id),
      is_text ? dash_subtitles_prefix : entries.name_prefix, entries.first_number, timeline.frame_rate_numerator,
      format_segment_timeline(timeline, entries.boundaries), is_text && !rendition.is_default ? "?default=false" : "");
}

}  // namespace

std::string format_dash_manifest(const FilmInfo& info, const RenditionId& video, const PlainListing& plain,
                                 std::string_view base_url) {
  std::vector<const Rendition*> tracks;
  for (const Rendition& track : info.renditions) {
    const Rendition* alternate = video == source_rendition ? info.find_alternate_audio(track.id) : nullptr;
    if (track.kind != RenditionKind::video && !track.is_bitmap) {
      // FFmpeg and mpv choose the first track of a kind.
      tracks.insert(track.is_default ? tracks.begin() : tracks.end(), alternate != nullptr ? alternate : &track);
    }
  }
  Rendition picture = info.get_rendition(video);
  picture.id = video;
  std::string adaptation_sets = format_adaptation_set(info.timeline, picture, get_peak_bit_rate(picture), plain);
  for (const Rendition* track : tracks) {
    // mpv would prefer a track with a higher bandwidth to the first.
    std::int64_t bandwidth = 0;
    for (const Rendition* other : tracks) {
      bandwidth = std::max(bandwidth, other->kind == track->kind ? get_peak_bit_rate(*other) : 0);
    }
    adaptation_sets += format_adaptation_set(info.timeline, *track, bandwidth, plain);
  }
  const SegmentIndex first = list_entries(info.timeline, video, plain).boundaries.front();
  return fmt::format(R"(<?xml version="1.0" encoding="UTF-8"?>
<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" profiles="urn:mpeg:dash:profile:isoff-live:2011" type="static"
     mediaPresentationDuration="PT{:.3f}S" minBufferTime="PT2S">
{}<Period>
{}</Period>
</MPD>
)",
                     info.timeline.get_duration_s() - info.timeline.get_segment_start_s(first),
                     base_url.empty() ? "" : fmt::format("<BaseURL>{}</BaseURL>\n", base_url), adaptation_sets);
}

}  // namespace playhead
