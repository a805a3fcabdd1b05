#include "encoder/libav/subtitle_encoder.hpp"

#include <unicode/uvernum.h>
#include <zlib.h>

#include "encoder/libav/codec.hpp"
#include "encoder/libav/cue_image.hpp"
#include "media/playlist.hpp"
#include "media/subtitles/cue_text.hpp"
#include "media/subtitles/text_encoding.hpp"

namespace playhead {
namespace {

/// The comma-separated fields that precede the text of a decoded ASS event.
constexpr int ass_field_count = 8;

struct Cue {
  /// In film time, rounded to WebVTT's precision.
  Interval<std::int64_t> time_ms;
  std::string identifier;
  CueText text;

  bool operator==(const Cue&) const = default;
};

void free_subtitle(AVSubtitle** subtitle) {
  avsubtitle_free(*subtitle);
  delete *subtitle;
}

using Subtitle = LibavPointer<AVSubtitle, free_subtitle>;

std::int64_t to_milliseconds(double time_s) {
  constexpr double limit_s = 1e9;
  return std::llround(std::clamp(time_s, -limit_s, limit_s) * 1000);
}

/// Returns null if the packet is damaged or completes no subtitle.
Subtitle decode_subtitle(AVCodecContext& decoder, const AVPacket& packet) {
  Subtitle subtitle(new AVSubtitle{});
  int has_subtitle = 0;
  // The parameter is const only from FFmpeg 6 on.
  avcodec_decode_subtitle2(&decoder, subtitle.get(), &has_subtitle, const_cast<AVPacket*>(&packet));
  return has_subtitle != 0 ? std::move(subtitle) : nullptr;
}

std::vector<Cue> decode_text_cues(AVCodecContext& decoder, const CuePackets& input, Interval<std::int64_t> visible_ms,
                                  std::string_view language) {
  std::vector<Cue> cues;
  for (const SharedPacket& packet : input.packets) {
    const double begin_s = get_packet_time_s(*packet).value_or(-INFINITY) - input.start_s;
    const double duration_s =
        packet->duration > 0 ? to_source_time_s(packet->duration, *input.stream) : default_cue_duration_s;
    const Interval time_ms{std::max(to_milliseconds(begin_s), 0L), to_milliseconds(begin_s + duration_s)};
    const Subtitle subtitle = time_ms.intersect(visible_ms).empty() ? nullptr : decode_subtitle(decoder, *packet);
    for (unsigned index = 0; subtitle && index < subtitle->num_rects; ++index) {
      std::string_view event = subtitle->rects[index]->ass ? subtitle->rects[index]->ass : "";
      for (int field = 0; field < ass_field_count; ++field) {
        event.remove_prefix(event.find(',') + 1);
      }
      const Cue cue{time_ms, "",
                    translate_ass_text(convert_to_utf8(event, language), decoder.codec_id == AV_CODEC_ID_ASS)};
      // Typesetters draw a border or a glow by repeating a text on several layers.
      if (!cue.text.payload.empty() && std::ranges::find(cues, cue) == cues.end()) {
        cues.push_back(cue);
      }
    }
  }
  return cues;
}

/// A bitmap subtitle ends at its stated time or when the next one replaces it.
std::vector<Cue> decode_bitmap_cues(AVCodecContext& decoder, const CuePackets& input, Interval<std::int64_t> visible_ms,
                                    double picture_aspect_ratio) {
  std::vector<std::pair<Interval<std::int64_t>, Subtitle>> subtitles;
  for (const SharedPacket& packet : input.packets) {
    if (Subtitle subtitle = decode_subtitle(decoder, *packet); subtitle && subtitle->pts != AV_NOPTS_VALUE) {
      const std::int64_t base_ms = to_milliseconds(static_cast<double>(subtitle->pts) / AV_TIME_BASE - input.start_s);
      const bool has_end = subtitle->end_display_time > subtitle->start_display_time;
      const Interval time_ms{base_ms + subtitle->start_display_time,
                             has_end ? base_ms + subtitle->end_display_time : visible_ms.end};
      if (!subtitles.empty()) {
        subtitles.back().first.end = std::min(subtitles.back().first.end, time_ms.begin);
      }
      subtitles.emplace_back(time_ms.intersect(visible_ms), std::move(subtitle));
    }
  }
  std::vector<Cue> cues;
  for (const auto& [time_ms, subtitle] : subtitles) {
    for (const AVSubtitleRect* rectangle : std::span(subtitle->rects, time_ms.empty() ? 0 : subtitle->num_rects)) {
      if (rectangle->w > 0 && rectangle->h > 0 && rectangle->data[0] && rectangle->data[1]) {
        Json description = describe_cue_image(*rectangle, decoder, picture_aspect_ratio);
        // Players drop a cue whose identifier they have seen.
        description["start_s"] = static_cast<double>(time_ms.begin) / 1000;
        cues.push_back({time_ms, dump_json(description)});
      }
    }
  }
  return cues;
}

std::string format_cue_time(std::int64_t time_ms) {
  return fmt::format("{:02}:{:02}:{:02}.{:03}", time_ms / 3'600'000, time_ms / 60'000 % 60, time_ms / 1000 % 60,
                     time_ms % 1000);
}

std::string format_cue(const Cue& cue) {
  const auto end_line = [](const std::string& text) { return text.empty() ? text : text + '\n'; };
  return fmt::format("{}{} --> {}{}\n{}\n", end_line(cue.identifier), format_cue_time(cue.time_ms.begin),
                     format_cue_time(cue.time_ms.end), cue.text.is_at_top ? " line:0" : "", end_line(cue.text.payload));
}

}  // namespace

SubtitleEncoder::SubtitleEncoder(const FilmInfo& info, const SourceLayout& layout, Demuxer& demuxer,
                                 SourceReader& source)
    : info_(info),
      layout_(layout),
      embedded_cues_(demuxer, layout, info.timeline),
      sidecar_cues_(source, layout.frames_per_second) {}

Bytes SubtitleEncoder::encode_segment(SegmentIndex index, const RenditionId& rendition) {
  const SourceTrack& track = layout_.tracks.at(rendition);
  const std::string& language = info_.find_rendition(rendition)->language;
  const TimeWindow window{info_.timeline.get_segment_start_s(index), info_.timeline.get_segment_start_s(index + 1)};
  const CuePackets input = track.file_index ? sidecar_cues_.read_packets(track, language, window)
                                            : embedded_cues_.read_packets(track.stream_index, index);
  std::string output(empty_webvtt_segment);
  if (!input.packets.empty()) {
    const CodecContext decoder = allocate_decoder(*input.stream);
    open_codec(*decoder, "sub_charenc_mode=ignore");
    const Interval visible_ms{to_milliseconds(window.begin_s), to_milliseconds(window.end_s)};
    const Rendition& video = info_.renditions.front();
    for (const Cue& cue : is_bitmap_stream(*input.stream)
                              ? decode_bitmap_cues(*decoder, input, visible_ms, 1.0 * video.width / video.height)
                              : decode_text_cues(*decoder, input, visible_ms, language)) {
      output += format_cue(cue);
    }
  }
  return Bytes(std::move(output));
}

std::string describe_subtitle_libraries() {
  return fmt::format("icu {} uchardet {} zlib {}", U_ICU_VERSION_MAJOR_NUM, UCHARDET_VERSION, zlibVersion());
}

}  // namespace playhead
