#include "media/media_index.hpp"

#include <ranges>
#include <set>

#include "core/error.hpp"
#include "media/framed_json.hpp"
#include "media/media_limits.hpp"

namespace playhead {

void to_json(Json& output, const SegmentSource& segment) {
  output = {segment.range.begin, segment.range.end, segment.preroll_s};
}

void from_json(const Json& input, SegmentSource& segment) { segment = {{input.at(0), input.at(1)}, input.at(2)}; }

namespace {

/// Version 1 has no "cuts", so its timeline is uniform.
constexpr int format_version = 2;
constexpr std::size_t maximum_token_size = 32;
constexpr int maximum_channel_count = 64;

void require_valid(bool is_valid, std::string_view field) {
  if (!is_valid) {
    throw Error(ErrorCode::unsupported_media, fmt::format("the media index has an invalid {}", field));
  }
}

template <typename T>
void require_between(T value, std::type_identity_t<T> minimum, std::type_identity_t<T> maximum,
                     std::string_view field) {
  require_valid(minimum <= value && value <= maximum, field);
}

void validate_timeline(const Timeline& timeline) {
  constexpr std::int64_t maximum_integer = std::numeric_limits<int>::max();
  require_between(timeline.frame_rate_numerator, 1, maximum_integer, "frame rate numerator");
  require_between(timeline.frame_rate_denominator, 1, maximum_integer, "frame rate denominator");
  require_between(timeline.frame_count, 1, maximum_integer, "frame count");
  require_between(timeline.get_duration_s(), 0, maximum_film_duration_s, "duration");
}

void validate_cuts(const Timeline& timeline) {
  require_valid(timeline.is_complete(), "cut count");
  if (timeline.cuts) {
    const auto is_ascending_from_zero = []<typename T>(const std::vector<T>& values, T end) {
      return !values.empty() && values.front() == T() && values.back() < end &&
             std::ranges::adjacent_find(values, std::greater_equal()) == values.end();
    };
    require_valid(is_ascending_from_zero(timeline.cuts->first_frames, timeline.frame_count), "segment boundary");
    require_valid(is_ascending_from_zero(timeline.cuts->seek_points, timeline.get_end()), "seek point");
  }
}

bool is_valid_id(std::string_view id) {
  constexpr std::string_view characters = "abcdefghijklmnopqrstuvwxyz0123456789-";
  return !id.empty() && id.size() <= maximum_token_size && id.find_first_not_of(characters) == std::string_view::npos;
}

bool is_valid_codec_string(std::string_view codecs) {
  constexpr std::string_view characters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789.-";
  return codecs.size() <= maximum_token_size && codecs.find_first_not_of(characters) == std::string_view::npos;
}

/// A codec string, and after a slash a compatibility brand.
bool is_valid_supplemental_codecs(std::string_view codecs) {
  const std::size_t slash = codecs.find('/');
  return is_valid_codec_string(codecs.substr(0, slash)) &&
         (slash == std::string_view::npos || is_valid_codec_string(codecs.substr(slash + 1)));
}

/// Ids and codec strings appear unescaped in paths and playlists.
void validate_renditions(const FilmInfo& info) {
  require_between(info.renditions.size(), 1, 3 * maximum_tracks_per_kind, "rendition count");
  require_between(info.alternate_audio.size(), 0, maximum_tracks_per_kind, "count of alternate audio");
  require_valid(info.renditions.front().kind == RenditionKind::video, "first rendition");
  require_valid(std::ranges::none_of(info.renditions, &Rendition::is_alternate_audio), "stereo rendition");
  for (const Rendition& alternate : info.alternate_audio) {
    const auto stereo = std::ranges::find(info.renditions, alternate.stereo_rendition, &Rendition::id);
    require_valid(stereo != info.renditions.end() && stereo->kind == RenditionKind::audio &&
                      alternate.kind == RenditionKind::audio && info.find_alternate_audio(stereo->id) == &alternate,
                  "stereo rendition");
  }
  std::set<RenditionId> ids;
  for (const Rendition& rendition : info.list_all_renditions()) {
    require_valid(is_valid_id(rendition.id.value) && ids.insert(rendition.id).second, "rendition id");
    require_valid(is_valid_codec_string(rendition.codecs), "codec string");
    require_valid(is_valid_supplemental_codecs(rendition.supplemental_codecs), "supplemental codec string");
    require_between(rendition.channel_count, 1, maximum_channel_count, "channel count");
    require_between(rendition.audio_object_count, 0, maximum_channel_count, "audio object count");
    require_between(rendition.bits_per_second, 0, 100'000'000, "bit rate");
    require_between(rendition.peak_bits_per_second, 0, maximum_peak_bit_rate, "peak bit rate");
    require_between(rendition.width, 0, maximum_frame_dimension, "width");
    require_between(rendition.height, 0, maximum_frame_dimension, "height");
    require_between(rendition.language.size(), 0, maximum_label_size, "language");
    require_between(rendition.name.size(), 0, maximum_label_size, "track name");
  }
}

void validate_index(const MediaIndex& index) {
  const Timeline& timeline = index.info.timeline;
  validate_film_info(index.info);
  validate_cuts(timeline);
  require_between(index.appended_audio_size, 0, index.source_size, "size of appended audio");
  require_valid(std::ssize(index.segments) == timeline.get_segment_count(), "segment count");
  for (const SegmentSource& segment : index.segments) {
    require_between(segment.range.begin, 0, segment.range.end, "segment range");
    require_between(segment.range.end, 0, index.source_size, "segment range");
    require_between(segment.preroll_s, 0, timeline.get_duration_s(), "pre-roll");
  }
}

}  // namespace

void validate_film_info(const FilmInfo& info) {
  validate_timeline(info.timeline);
  require_between(info.timeline.cut_count, 0, info.timeline.frame_count, "cut count");
  validate_renditions(info);
  require_between(info.transcode_refusal.size(), 0, maximum_label_size, "transcode refusal");
  require_between(info.title.size(), 0, maximum_label_size, "title");
  require_between(info.chapters.size(), 0, maximum_chapter_count, "chapter count");
  for (const Chapter& chapter : info.chapters) {
    require_between(chapter.start_s, 0, info.timeline.get_duration_s(), "chapter start");
    require_between(chapter.title.size(), 0, maximum_label_size, "chapter title");
  }
}

std::optional<std::map<RenditionId, int>> find_track_files(const MediaIndex& index) {
  try {
    const Json header = FramedJson::parse(index.container_state).header;
    std::map<RenditionId, int> file_indexes;
    for (const auto& [id, track] : header.at("layout").at("tracks").get<std::map<RenditionId, Json>>()) {
      if (const Json file_index = track.value("file_index", Json()); !file_index.is_null()) {
        file_indexes[id] = file_index.get<int>();
      }
    }
    return file_indexes;
  } catch (const Json::exception&) {
    return std::nullopt;
  }
}

std::vector<std::pair<RenditionKind, int>> list_omitted_streams(const MediaIndex& index) {
  try {
    return FramedJson::parse(index.container_state).header.at("layout").at("omitted_streams");
  } catch (const std::exception&) {
    return {};
  }
}

std::optional<std::set<int>> list_track_file_indexes(const MediaIndex& index) {
  if (std::cmp_greater_equal(std::ranges::count(index.info.renditions, RenditionKind::subtitles, &Rendition::kind),
                             maximum_tracks_per_kind)) {
    return std::nullopt;
  }
  const auto files_by_track = find_track_files(index);
  if (!files_by_track) {
    return std::nullopt;
  }
  const auto file_indexes = std::views::values(*files_by_track);
  return std::set<int>(file_indexes.begin(), file_indexes.end());
}

Bytes serialize_media_index(const MediaIndex& index) {
  Json header = {{"version", format_version},
                 {"info", index.info},
                 {"source_size", index.source_size},
                 {"appended_audio_size", index.appended_audio_size},
                 {"segments", index.segments}};
  if (index.info.timeline.cuts) {
    header["cuts"] = *index.info.timeline.cuts;
  }
  return FramedJson{header, index.container_state}.serialize();
}

MediaIndex parse_media_index(const Bytes& serialized) {
  try {
    const auto [header, payload] = FramedJson::parse(serialized);
    if (const int version = header.at("version"); version < 1 || version > format_version) {
      throw Error(ErrorCode::unsupported_media,
                  fmt::format("the media index has format version {}, and this release reads versions 1 to {}", version,
                              format_version));
    }
    MediaIndex index{header.at("info"), header.at("source_size"), header.at("segments"), payload,
                     header.value("appended_audio_size", 0L)};
    if (header.contains("cuts")) {
      index.info.timeline.set_cuts(header.at("cuts"));
    }
    validate_index(index);
    return index;
  } catch (const Json::exception& failure) {
    throw Error(ErrorCode::unsupported_media, fmt::format("the media index is malformed: {}", failure.what()));
  }
}

}  // namespace playhead
