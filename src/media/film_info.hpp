#pragma once

#include <algorithm>
#include <cmath>
#include <string>
#include <vector>

#include "core/error.hpp"
#include "core/ids.hpp"
#include "core/json.hpp"
#include "core/timeline.hpp"

namespace playhead {

enum class RenditionKind { video, audio, subtitles };
// NOLINTNEXTLINE(modernize-avoid-c-arrays,modernize-type-traits,modernize-use-ranges)
NLOHMANN_JSON_SERIALIZE_ENUM(RenditionKind, {{RenditionKind::video, "video"},
                                             {RenditionKind::audio, "audio"},
                                             {RenditionKind::subtitles, "subtitles"}})

/// The transfer function of a video rendition.
enum class VideoRange { sdr, pq, hlg };
// NOLINTNEXTLINE(modernize-avoid-c-arrays,modernize-type-traits,modernize-use-ranges)
NLOHMANN_JSON_SERIALIZE_ENUM(VideoRange, {{VideoRange::sdr, "SDR"}, {VideoRange::pq, "PQ"}, {VideoRange::hlg, "HLG"}})

enum class HdrFormat { none, hdr10, hlg, dolby_vision };
// NOLINTNEXTLINE(modernize-avoid-c-arrays,modernize-type-traits,modernize-use-ranges)
NLOHMANN_JSON_SERIALIZE_ENUM(HdrFormat, {{HdrFormat::none, ""},
                                         {HdrFormat::hdr10, "HDR10"},
                                         {HdrFormat::hlg, "HLG"},
                                         {HdrFormat::dolby_vision, "Dolby Vision"}})

/// One output track. Video and audio are fMP4 with an init segment; subtitles are WebVTT without one.
struct Rendition {
  RenditionId id;
  RenditionKind kind = RenditionKind::video;
  std::int64_t bits_per_second = 0;
  /// The RFC 6381 codec string; empty for subtitles.
  std::string codecs;
  int width = 0;
  int height = 0;
  std::string language;
  std::string name;
  bool is_default = false;
  bool is_forced = false;
  bool is_hearing_impaired = false;
  bool is_visual_impaired = false;
  bool is_commentary = false;
  /// The cues of these subtitles are images.
  bool is_bitmap = false;
  /// These subtitles are ASS or SSA, and their segments carry the original events besides the plain cues.
  bool is_styled = false;
  /// A bound on the bit rate of any one segment; 0 if it is `peak_bit_rate_factor` times `bits_per_second`.
  std::int64_t peak_bits_per_second = 0;
  /// The samples of this video span 0 to 255, and not the usual 16 to 235.
  bool is_full_range = false;
  VideoRange video_range = VideoRange::sdr;
  /// The value of HLS's SUPPLEMENTAL-CODECS, such as "dvh1.08.06/db1p"; empty if this video has no such enhancement.
  std::string supplemental_codecs;
  /// Seek points of this H.264 video are recovery points of open GOPs, at which Chromium cannot start.
  bool has_recovery_points = false;
  /// It has no meaning for video and subtitles.
  int channel_count = 2;
  /// The number of Dolby Atmos objects in this E-AC-3 audio; 0 without joint object coding.
  int audio_object_count = 0;
  /// For an element of FilmInfo::alternate_audio, the stereo rendition of the same track; otherwise empty.
  RenditionId stereo_rendition;
  /// The samples of this audio are the film's own. Use is_copy(), which also covers `source_rendition`.
  bool is_copied_audio = false;
  /// The encoders of the film's profile can draw these bitmap subtitles; see SubtitledVideo.
  bool can_be_burnt_in = false;

  /// Whether making a segment needs neither a decoder nor an encoder.
  bool is_copy() const { return is_copied_audio || id == source_rendition; }
  bool is_transcode() const { return kind == RenditionKind::video && id != source_rendition; }
  bool is_alternate_audio() const { return !stereo_rendition.value.empty(); }
  HdrFormat get_hdr_format() const {
    // The codec strings of Dolby Vision begin with "dvh1" or "dav1".
    if (codecs.starts_with('d') || supplemental_codecs.starts_with('d')) {
      return HdrFormat::dolby_vision;
    }
    if (video_range == VideoRange::sdr) {
      return HdrFormat::none;
    }
    return video_range == VideoRange::pq ? HdrFormat::hdr10 : HdrFormat::hlg;
  }

  /// Whether playback can begin without this track. A video segment is saved with the default audio, but never waits
  /// for an optional track.
  bool is_optional() const {
    return kind == RenditionKind::subtitles || (kind == RenditionKind::audio && (!is_default || is_alternate_audio()));
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Rendition, id, kind, bits_per_second, codecs, width, height, language,
                                                name, is_default, is_forced, is_hearing_impaired, is_visual_impaired,
                                                is_commentary, is_bitmap, is_styled, peak_bits_per_second,
                                                is_full_range, video_range, supplemental_codecs, has_recovery_points,
                                                channel_count, audio_object_count, stereo_rendition, is_copied_audio,
                                                can_be_burnt_in)

/// A transcode with a subtitle track drawn into its picture. It is planned, encoded and saved like any other under an
/// id such as "720p-with-subtitles-2", but no record lists it.
struct SubtitledVideo {
  static constexpr std::string_view separator = "-with-";

  RenditionId video;
  /// Empty if the id names no such transcode; `video` is then that id.
  RenditionId subtitles;

  static SubtitledVideo parse_id(const RenditionId& id) {
    const std::size_t offset = id.value.find(separator);
    return offset == std::string::npos ? SubtitledVideo{id}
                                       : SubtitledVideo{RenditionId(id.value.substr(0, offset)),
                                                        RenditionId(id.value.substr(offset + separator.size()))};
  }
  RenditionId make_id() const {
    return subtitles.value.empty() ? video : RenditionId(fmt::format("{}{}{}", video, separator, subtitles));
  }
};

struct Chapter {
  double start_s = 0;
  std::string title;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Chapter, start_s, title)

/// What every host knows about an indexed film. It is small, because the catalogue holds it.
struct FilmInfo {
  Timeline timeline;
  /// The ladder from the highest quality to the lowest, then `source_rendition`, then audio, then subtitles.
  std::vector<Rendition> renditions;
  std::vector<Chapter> chapters;
  /// The file's title tag; empty if it has none.
  std::string title;
  /// The size of the source's picture; 0 if it is unknown.
  std::int64_t source_pixel_count = 0;
  /// At most one for each audio track of `renditions`: a copy of it, or a 5.1 transcode. It has the track's language
  /// and flags. No video job makes it, so it is made only for a player that requests it.
  std::vector<Rendition> alternate_audio;
  /// Why the video cannot be transcoded; empty if it can. A film that has `source_rendition` then lists no ladder.
  std::string transcode_refusal;
  /// That of the file's video, if no `source_rendition` states it. Use get_hdr_format().
  HdrFormat file_hdr_format = HdrFormat::none;

  HdrFormat get_hdr_format() const {
    const Rendition* source = find_rendition(source_rendition);
    return source != nullptr ? source->get_hdr_format() : file_hdr_format;
  }
  /// For the id of a SubtitledVideo, it returns the plain transcode, which differs only in its id.
  const Rendition* find_rendition(const RenditionId& id) const {
    for (const std::vector<Rendition>* list : {&renditions, &alternate_audio}) {
      if (const auto found = std::ranges::find(*list, id, &Rendition::id); found != list->end()) {
        return &*found;
      }
    }
    const SubtitledVideo parts = SubtitledVideo::parse_id(id);
    const auto video = std::ranges::find(renditions, parts.video, &Rendition::id);
    const auto subtitles = std::ranges::find(renditions, parts.subtitles, &Rendition::id);
    return video != renditions.end() && video->is_transcode() && subtitles != renditions.end() &&
                   subtitles->can_be_burnt_in
               ? &*video
               : nullptr;
  }
  std::vector<RenditionId> list_subtitled_videos() const {
    std::vector<RenditionId> ids;
    for (const Rendition& subtitles : renditions) {
      for (const Rendition& video : renditions) {
        if (subtitles.can_be_burnt_in && video.is_transcode()) {
          ids.push_back(SubtitledVideo{video.id, subtitles.id}.make_id());
        }
      }
    }
    return ids;
  }
  const Rendition* find_alternate_audio(const RenditionId& stereo_id) const {
    const auto found = std::ranges::find(alternate_audio, stereo_id, &Rendition::stereo_rendition);
    return found == alternate_audio.end() ? nullptr : &*found;
  }
  /// Returns `renditions` and then `alternate_audio`.
  std::vector<Rendition> list_all_renditions() const {
    std::vector<Rendition> all = renditions;
    all.insert(all.end(), alternate_audio.begin(), alternate_audio.end());
    return all;
  }
  const Rendition& get_rendition(const RenditionId& id) const {
    const Rendition* rendition = find_rendition(id);
    if (rendition == nullptr) {
      throw Error(ErrorCode::not_found, fmt::format("the film has no rendition {}", id));
    }
    return *rendition;
  }
  bool is_optional_track(const RenditionId& id) const {
    const Rendition* rendition = find_rendition(id);
    return rendition != nullptr && rendition->is_optional();
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(FilmInfo, timeline, renditions, chapters, title, source_pixel_count,
                                                alternate_audio, transcode_refusal, file_hdr_format)

}  // namespace playhead
