#include "media/container/index/tracks.hpp"

#include "media/container/demux/ebml_reader.hpp"
#include "media/container/hdr_metadata.hpp"
#include "media/container/index/matroska_scan.hpp"
#include "media/ladder.hpp"
#include "media/language.hpp"
#include "media/media_limits.hpp"

namespace playhead {
namespace {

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

void check_frame_size(const AVCodecParameters& codec, std::int64_t display_width) {
  const auto [smallest, largest] = std::minmax<std::int64_t>({display_width, codec.width, codec.height});
  if (smallest < 2 || largest > maximum_frame_dimension) {
    throw Error(ErrorCode::unsupported_media, fmt::format("the frame size {}x{} is outside 2 to {} pixels",
                                                          display_width, codec.height, maximum_frame_dimension));
  }
}

/// Returns a decoder that has the format of the first frame, or null if opening the container has already probed that.
CodecContext decode_first_frame(Demuxer& demuxer) {
  if (!demuxer.has_framed_packets()) {
    return nullptr;
  }
  CodecContext decoder = open_probing_decoder(demuxer.get_video_stream());
  demuxer.seek_to_start();
  const Packet packet = demuxer.read_video_packet();
  if (!decoder || !packet) {
    return nullptr;
  }
  // A damaged frame still sets the decoder's format.
  avcodec_send_packet(decoder.get(), packet.get());
  return decoder;
}

/// Returns the container's sample aspect ratio, or else that of the first frame. The numerator is 0 if neither has one.
AVRational probe_pixel_aspect(Demuxer& demuxer) {
  const AVStream& stream = demuxer.get_video_stream();
  const AVRational stated =
      stream.sample_aspect_ratio.num > 0 ? stream.sample_aspect_ratio : stream.codecpar->sample_aspect_ratio;
  const CodecContext decoder = stated.num > 0 ? nullptr : decode_first_frame(demuxer);
  return decoder ? decoder->sample_aspect_ratio : stated;
}

}  // namespace

void throw_unsupported_codec(const Demuxer& demuxer, const AVCodecParameters& codec) {
  throw Error(ErrorCode::unsupported_media,
              fmt::format("there is no decoder for the {} codec '{}'", av_get_media_type_string(codec.codec_type),
                          get_codec_name(demuxer, codec)));
}

std::string get_title(const Demuxer& demuxer) { return get_label(demuxer.get_format().metadata, "title"); }

Rendition describe_stream(BlockCache& source, const AVFormatContext& format, const AVStream& stream) {
  std::string language = get_label(stream.metadata, "language");
  // libavformat ignores Matroska's LanguageBCP47, which overrides Language. A string may be padded with zeros.
  const std::string entry = read_track_entry(source, format, stream);
  const std::string_view element = EbmlReader(entry).find_element(EbmlId::language_bcp47).content;
  if (const std::string tag = find_language_tag(element.substr(0, element.find('\0')));
      !tag.empty() && tag != find_language_tag(language)) {
    language = tag;
  }
  const auto has_flag = [&stream](int flags) { return (stream.disposition & flags) != 0; };
  return {.language = language == "und" ? "" : language,
          .name = get_label(stream.metadata, "title"),
          .is_forced = has_flag(AV_DISPOSITION_FORCED),
          .is_hearing_impaired = has_flag(AV_DISPOSITION_HEARING_IMPAIRED | AV_DISPOSITION_CAPTIONS),
          .is_visual_impaired = has_flag(AV_DISPOSITION_VISUAL_IMPAIRED | AV_DISPOSITION_DESCRIPTIONS),
          .is_commentary = has_flag(AV_DISPOSITION_COMMENT)};
}

void check_video_stream(const Demuxer& demuxer) {
  const AVStream& stream = demuxer.get_video_stream();
  const AVCodecParameters& codec = *stream.codecpar;
  if (!avcodec_find_decoder(codec.codec_id)) {
    throw_unsupported_codec(demuxer, codec);
  }
  check_frame_size(codec, codec.width);
}

std::vector<Rendition> list_video_renditions(Demuxer& demuxer) {
  const AVStream& stream = demuxer.get_video_stream();
  const AVCodecParameters& codec = *stream.codecpar;
  const AVRational pixel_aspect = probe_pixel_aspect(demuxer);
  const std::int64_t display_width =
      pixel_aspect.num > 0 ? av_rescale(codec.width, pixel_aspect.num, pixel_aspect.den) : codec.width;
  check_frame_size(codec, display_width);
  const auto width = static_cast<int>(display_width);
  return get_orientation(stream).is_transposed ? build_video_ladder(codec.height, width)
                                               : build_video_ladder(width, codec.height);
}

HdrFormat probe_hdr_format(Demuxer& demuxer) {
  const AVStream& stream = demuxer.get_video_stream();
  const AVColorTransferCharacteristic stated = stream.codecpar->color_trc;
  const CodecContext decoder = decode_first_frame(demuxer);
  Rendition video;
  describe_dynamic_range(stream, *Frame(av_frame_alloc()),
                         {.transfer = decoder ? resolve_transfer(decoder->color_trc, stated) : stated}, video);
  return video.get_hdr_format();
}

std::vector<Chapter> list_chapters(const Demuxer& demuxer, const SourceLayout& layout, const Timeline& timeline) {
  const AVFormatContext& format = demuxer.get_format();
  std::vector<Chapter> chapters;
  for (const AVChapter* chapter : std::span(format.chapters, format.nb_chapters)) {
    const double start_s = static_cast<double>(chapter->start) * av_q2d(chapter->time_base) - layout.start_s;
    if (start_s < timeline.get_duration_s() && chapters.size() < maximum_chapter_count) {
      chapters.push_back({std::max(start_s, 0.0), get_label(chapter->metadata, "title")});
    }
  }
  std::ranges::sort(chapters, {}, &Chapter::start_s);
  return chapters;
}

}  // namespace playhead
