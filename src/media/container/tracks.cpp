#include "media/container/tracks.hpp"

extern "C" {
#include <libavutil/dovi_meta.h>
}

#include "media/container/container_scan.hpp"
#include "media/ladder.hpp"
#include "media/media_limits.hpp"

namespace playhead {
namespace {

constexpr std::int64_t audio_bits_per_second = 128'000;
/// How far after a keyframe a packet of an audio stream is searched for.
constexpr double audio_search_duration_s = 1;

std::string get_label(const AVDictionary* metadata, const char* key) {
  const AVDictionaryEntry* entry = av_dict_get(metadata, key, nullptr, 0);
  return remove_invalid_utf8(std::string_view(entry ? entry->value : "").substr(0, maximum_label_size));
}

std::string get_codec_name(const Demuxer& demuxer, const AVCodecParameters& codec) {
  if (codec.codec_id == AV_CODEC_ID_NONE && codec.codec_tag != 0) {
    std::array<char, AV_FOURCC_MAX_STRING_SIZE> tag{};
    return av_fourcc_make_string(tag.data(), codec.codec_tag);
  }
  if (codec.codec_id == AV_CODEC_ID_NONE && demuxer.get_container() == Container::matroska) {
    return find_matroska_codec_id(demuxer.get_source(), codec.codec_type == AVMEDIA_TYPE_VIDEO ? "V_" : "A_");
  }
  return avcodec_get_name(codec.codec_id);
}

[[noreturn]] void throw_unsupported_codec(const Demuxer& demuxer, const AVCodecParameters& codec) {
  throw Error(ErrorCode::unsupported_media,
              fmt::format("there is no decoder for the {} codec '{}'", av_get_media_type_string(codec.codec_type),
                          get_codec_name(demuxer, codec)));
}

bool is_decodable(const AVCodecParameters& codec) { return avcodec_find_decoder(codec.codec_id) != nullptr; }

std::vector<const AVStream*> list_audio_streams(const Demuxer& demuxer) {
  std::vector<const AVStream*> streams;
  const AVStream* unsupported_stream = nullptr;
  for (const AVStream* stream : list_streams(demuxer.get_format())) {
    if (stream->codecpar->codec_type != AVMEDIA_TYPE_AUDIO || streams.size() == maximum_tracks_per_kind) {
      continue;
    }
    if (is_decodable(*stream->codecpar)) {
      streams.push_back(stream);
    } else {
      unsupported_stream = stream;
    }
  }
  if (streams.empty() && unsupported_stream) {
    throw_unsupported_codec(demuxer, *unsupported_stream->codecpar);
  }
  return streams;
}

std::optional<double> find_packet_time_s(Demuxer& demuxer, const AVStream& stream, const SeekPoint& start) {
  demuxer.seek_to_offset(start.offset);
  for (Packet packet = demuxer.read_packet();
       packet && get_packet_time_s(*packet) < start.time_s + audio_search_duration_s; packet = demuxer.read_packet()) {
    if (packet->stream_index == stream.index) {
      return get_packet_time_s(*packet);
    }
  }
  return std::nullopt;
}

/// Searches after the last keyframe first, because measuring the duration has read those bytes.
std::optional<double> find_audio_frame_time_s(Demuxer& demuxer, const AVStream& stream) {
  const std::vector<SeekPoint>& keyframes = demuxer.get_keyframes();
  const auto time_s = keyframes.empty() ? std::nullopt : find_packet_time_s(demuxer, stream, keyframes.back());
  return time_s ? time_s : find_packet_time_s(demuxer, stream, demuxer.get_start());
}

bool has_default_flag(const AVStream* stream) { return (stream->disposition & AV_DISPOSITION_DEFAULT) != 0; }

}  // namespace

std::string get_title(const Demuxer& demuxer) { return get_label(demuxer.get_format().metadata, "title"); }

Rendition describe_stream(const AVStream& stream) {
  const std::string language = get_label(stream.metadata, "language");
  const auto has_flag = [&stream](int flags) { return (stream.disposition & flags) != 0; };
  return {.language = language == "und" ? "" : language,
          .name = get_label(stream.metadata, "title"),
          .is_forced = has_flag(AV_DISPOSITION_FORCED),
          .is_hearing_impaired = has_flag(AV_DISPOSITION_HEARING_IMPAIRED | AV_DISPOSITION_CAPTIONS),
          .is_visual_impaired = has_flag(AV_DISPOSITION_VISUAL_IMPAIRED | AV_DISPOSITION_DESCRIPTIONS),
          .is_commentary = has_flag(AV_DISPOSITION_COMMENT)};
}

std::vector<Rendition> list_video_renditions(const Demuxer& demuxer) {
  const AVStream& stream = demuxer.get_video_stream();
  const AVCodecParameters& codec = *stream.codecpar;
  if (!is_decodable(codec)) {
    throw_unsupported_codec(demuxer, codec);
  }
  const auto* dolby_vision = reinterpret_cast<const AVDOVIDecoderConfigurationRecord*>(
      av_stream_get_side_data(&stream, AV_PKT_DATA_DOVI_CONF, nullptr));
  if (dolby_vision && dolby_vision->dv_profile == 5) {
    throw Error(ErrorCode::unsupported_media, "Dolby Vision profile 5 has no HDR10, HLG or SDR base layer");
  }
  const AVRational pixel_aspect =
      stream.sample_aspect_ratio.num > 0 ? stream.sample_aspect_ratio : codec.sample_aspect_ratio;
  const std::int64_t display_width =
      pixel_aspect.num > 0 ? av_rescale(codec.width, pixel_aspect.num, pixel_aspect.den) : codec.width;
  const auto [smallest, largest] = std::minmax<std::int64_t>({display_width, codec.width, codec.height});
  if (smallest < 2 || largest > maximum_frame_dimension) {
    throw Error(ErrorCode::unsupported_media, fmt::format("the frame size {}x{} is outside 2 to {} pixels",
                                                          display_width, codec.height, maximum_frame_dimension));
  }
  const auto width = static_cast<int>(display_width);
  return get_quarter_turn_count(stream) % 2 == 0 ? build_video_ladder(width, codec.height)
                                                 : build_video_ladder(codec.height, width);
}

std::vector<std::pair<Rendition, SourceTrack>> list_audio_tracks(Demuxer& demuxer) {
  std::vector<std::pair<Rendition, SourceTrack>> tracks;
  const auto streams = list_audio_streams(demuxer);
  const auto flagged = std::ranges::find_if(streams, has_default_flag);
  const auto default_number = flagged == streams.end() ? 0 : flagged - streams.begin();
  for (int number = 0; const AVStream* stream : streams) {
    Rendition rendition = describe_stream(*stream);
    rendition.id = RenditionId(fmt::format("audio-{}", number));
    rendition.kind = RenditionKind::audio;
    rendition.bits_per_second = audio_bits_per_second;
    rendition.codecs = "mp4a.40.2";
    rendition.is_default = number++ == default_number;
    const bool needs_grid = demuxer.get_container() == Container::matroska;
    tracks.emplace_back(
        rendition, SourceTrack{stream->index, needs_grid ? find_audio_frame_time_s(demuxer, *stream) : std::nullopt});
  }
  return tracks;
}

std::vector<Chapter> list_chapters(const Demuxer& demuxer, const Timeline& timeline) {
  const AVFormatContext& format = demuxer.get_format();
  std::vector<Chapter> chapters;
  for (const AVChapter* chapter : std::span(format.chapters, format.nb_chapters)) {
    const double start_s =
        static_cast<double>(chapter->start) * av_q2d(chapter->time_base) - demuxer.get_start().time_s;
    if (start_s < timeline.get_duration_s() && chapters.size() < maximum_chapter_count) {
      chapters.push_back({std::max(start_s, 0.0), get_label(chapter->metadata, "title")});
    }
  }
  std::ranges::sort(chapters, {}, &Chapter::start_s);
  return chapters;
}

}  // namespace playhead
