#include "edge/links/link_translation.hpp"

#include "edge/links/segment_names.hpp"
#include "media/dash_subtitles.hpp"
#include "media/mp4_fragment.hpp"
#include "media/playlist.hpp"
#include "media/playlist_entries.hpp"

namespace playhead {
namespace {

bool has_same_segments(const Timeline& left, const Timeline& right) {
  // Timeline::operator== compares the addresses of the cuts.
  return Json(left) == Json(right) && (left.cuts && right.cuts ? *left.cuts == *right.cuts : left.cuts == right.cuts);
}

/// The last segment of `previous` covers whatever `current` has after it.
SegmentIndex find_covering_end(const Timeline& previous, SegmentIndex end, const Timeline& current) {
  const double last_frame_s = previous.get_frame_time_s(previous.get_first_frame(end) - 1);
  return end == previous.get_end() ? current.get_end() : current.find_segment(last_frame_s) + 1;
}

}  // namespace

std::optional<RenditionId> translate_rendition(const FilmInfo& previous, const FilmInfo& current,
                                               const RenditionId& rendition) {
  const Rendition& track = previous.get_rendition(rendition);
  const Rendition* successor = current.find_rendition(rendition);
  if (track.kind != RenditionKind::video) {
    const auto is_decodable = [&track](const Rendition& other) {
      // Each frame of AC-3 and E-AC-3 states its channels, whereas AAC has them in the init segment.
      return other.kind == track.kind && other.codecs == track.codecs &&
             (other.channel_count == track.channel_count || !track.codecs.starts_with("mp4a"));
    };
    return successor != nullptr && is_decodable(*successor) ? std::optional(rendition) : std::nullopt;
  }
  const Rendition& video = successor != nullptr ? *successor : current.renditions.front();
  constexpr std::size_t codec_name_size = 3;
  if (!video.codecs.starts_with(track.codecs.substr(0, codec_name_size))) {
    return std::nullopt;
  }
  return successor != nullptr ? rendition : video.id;
}

Bytes apply_link_timescale(const ViewingClaims& claims, const FilmInfo& info, const RenditionId& rendition,
                           Bytes bytes) {
  if (claims.video_timescale == 0 || info.get_rendition(rendition).kind != RenditionKind::video) {
    return bytes;
  }
  return Bytes(convert_timescale(bytes.view(), get_video_timescale(info.timeline), claims.video_timescale));
}

std::optional<std::string> translate_segment_path(const FilmInfo& previous, const Timeline& current,
                                                  const RenditionId& rendition, const RenditionId& successor,
                                                  const std::string& name, TranslationOptions options) {
  const Timeline& timeline = previous.timeline;
  const RenditionKind kind = previous.get_rendition(rendition).kind;
  for (const std::string_view prefix : {keyframe_name_prefix, dash_subtitles_prefix}) {
    if (name.starts_with(prefix)) {
      const SegmentIndex index = parse_segment_name(name.substr(prefix.size()), timeline.get_segment_count(), kind);
      const double middle_s = timeline.get_segment_start_s(index) + timeline.get_segment_duration_s(index) / 2;
      return fmt::format("{}/{}{}{}", successor, prefix,
                         current.find_decoding_start(successor, current.find_segment(middle_s)),
                         name.substr(name.find('.')));
    }
  }
  const SegmentRange range = parse_plain_segment_name(name, timeline, kind).range;
  if (!options.needs_parameter_sets && has_same_segments(timeline, current)) {
    return fmt::format("{}/{}", successor, name);
  }
  const auto translate_boundary = [&](SegmentIndex index) {
    return index == timeline.get_end()
               ? current.get_end()
               : current.find_decoding_start(successor, current.find_segment(timeline.get_segment_start_s(index)));
  };
  SegmentRange span{translate_boundary(range.begin), translate_boundary(range.end)};
  // A subtitle entry must have every cue of its film time.
  if (kind == RenditionKind::subtitles || (span.empty() && options.repeats_segments)) {
    span.end = find_covering_end(timeline, range.end, current);
  }
  if (span.empty()) {
    return std::nullopt;
  }
  return fmt::format("{}/{}", successor, format_span_name(span, kind));
}

}  // namespace playhead
