#include "encoder/libav/subtitle_encoder.hpp"

#include <set>

#include <boost/algorithm/string/replace.hpp>
#include <unicode/uvernum.h>
#include <zlib.h>

#include "encoder/libav/codec.hpp"
#include "encoder/libav/cue_image.hpp"
#include "media/playlist.hpp"
#include "media/subtitles/cue_text.hpp"
#include "media/subtitles/font_bundle.hpp"
#include "media/subtitles/text_encoding.hpp"

namespace playhead {
namespace {

/// The cues of a segment by itself take up to a few seconds. With a video, they may take a few milliseconds.
constexpr std::size_t maximum_cue_count = 200'000;
constexpr std::size_t maximum_companion_cue_count = 200;
/// More overlapping positioned events of one style than this are parts of one effect, such as the letters of a karaoke
/// line.
constexpr std::ptrdiff_t maximum_sign_count = 3;
/// A shorter positioned event is one step of an animation.
constexpr std::int64_t minimum_sign_duration_ms = 300;

struct TextEvent {
  Interval<std::int64_t> time_ms;
  /// As translate_ass_event() takes them.
  std::string fields;
};

struct Cue {
  /// In film time, rounded to WebVTT's precision.
  Interval<std::int64_t> time_ms;
  std::string identifier;
  CueText text;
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

std::vector<TextEvent> decode_text_events(AVCodecContext& decoder, const CuePackets& input,
                                          Interval<std::int64_t> visible_ms, std::string_view language) {
  std::vector<TextEvent> events;
  for (const SharedPacket& packet : input.packets) {
    const double begin_s = get_packet_time_s(*packet).value_or(-INFINITY) - input.start_s;
    const double duration_s =
        packet->duration > 0 ? to_source_time_s(packet->duration, *input.stream) : default_cue_duration_s;
    const Interval time_ms{std::max(to_milliseconds(begin_s), 0L), to_milliseconds(begin_s + duration_s)};
    const Subtitle subtitle = time_ms.intersect(visible_ms).empty() ? nullptr : decode_subtitle(decoder, *packet);
    for (unsigned index = 0; subtitle && index < subtitle->num_rects; ++index) {
      const char* fields = subtitle->rects[index]->ass;
      events.push_back({time_ms, convert_to_utf8(fields ? fields : "", language)});
    }
  }
  return events;
}

/// Removes the positioned cues that would pile up over the picture, because WebVTT has neither their places nor their
/// motion.
void remove_effects(std::vector<Cue>& cues) {
  std::erase_if(cues,
                [](const Cue& cue) { return cue.text.is_positioned && cue.time_ms.size() < minimum_sign_duration_ms; });
  struct Times {
    std::vector<std::int64_t> begins;
    std::vector<std::int64_t> ends;
  };
  std::map<std::string, Times> times_by_style;
  for (const Cue& cue : cues) {
    if (cue.text.is_positioned) {
      times_by_style[cue.text.style_name].begins.push_back(cue.time_ms.begin);
      times_by_style[cue.text.style_name].ends.push_back(cue.time_ms.end);
    }
  }
  for (auto& [style_name, times] : times_by_style) {
    std::ranges::sort(times.begins);
    std::ranges::sort(times.ends);
  }
  std::erase_if(cues, [&](const Cue& cue) {
    const auto& [begins, ends] = times_by_style[cue.text.style_name];
    const std::ptrdiff_t begun_count = std::ranges::lower_bound(begins, cue.time_ms.end) - begins.begin();
    const std::ptrdiff_t ended_count = std::ranges::upper_bound(ends, cue.time_ms.begin) - ends.begin();
    return cue.text.is_positioned && begun_count - ended_count > maximum_sign_count;
  });
}

std::vector<Cue> translate_events(const std::vector<TextEvent>& events, const AssHeader* header) {
  std::vector<Cue> cues;
  // Typesetters draw a border or a glow by repeating a text on several layers.
  std::set<std::tuple<Interval<std::int64_t>, std::string, bool>> distinct_cues;
  for (const TextEvent& event : events) {
    const Cue cue{event.time_ms, "", translate_ass_event(event.fields, header)};
    if (!cue.text.payload.empty() && distinct_cues.emplace(cue.time_ms, cue.text.payload, cue.text.is_at_top).second) {
      cues.push_back(cue);
    }
  }
  remove_effects(cues);
  return cues;
}

/// Returns a WebVTT comment with what libass needs to render `events`.
std::string format_ass_note(const std::vector<TextEvent>& events, const AssHeader& header, bool has_fonts) {
  Json script = {{"header", header.text}, {"has_fonts", has_fonts}};
  for (const auto& [time_ms, fields] : events) {
    script["events"].push_back({{"start_ms", time_ms.begin}, {"end_ms", time_ms.end}, {"fields", fields}});
  }
  return fmt::format("NOTE {}\n\n",
                     boost::replace_all_copy(dump_json({{"ass", std::move(script)}}), "-->", R"(--\u003e)"));
}

AssHeader read_ass_header(const AVStream& stream, const Rendition& rendition) {
  return parse_ass_header(convert_to_utf8(get_extradata(*stream.codecpar), rendition.language));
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
      demuxer_(demuxer),
      source_(source),
      embedded_cues_(demuxer, layout, info.timeline),
      sidecar_cues_(source, layout.frames_per_second) {}

Bytes SubtitleEncoder::encode_segment(SegmentIndex index, const RenditionId& rendition, bool delays_video) {
  const SourceTrack& track = layout_.tracks.at(rendition);
  const Rendition& description = *info_.find_rendition(rendition);
  const TimeWindow window{info_.timeline.get_segment_start_s(index), info_.timeline.get_segment_start_s(index + 1)};
  const std::size_t maximum_count = delays_video ? maximum_companion_cue_count : maximum_cue_count;
  const CuePackets input = track.file_index ? sidecar_cues_.read_packets(track, description.language, window)
                                            : embedded_cues_.read_packets(track.stream_index, index, maximum_count);
  require_cue_count(input.packets.size(), maximum_count);
  std::string output(empty_webvtt_segment);
  if (input.packets.empty()) {
    return Bytes(std::move(output));
  }
  const CodecContext decoder = allocate_decoder(*input.stream);
  open_codec(*decoder, "sub_charenc_mode=ignore");
  const Interval visible_ms{to_milliseconds(window.begin_s), to_milliseconds(window.end_s)};
  std::vector<Cue> cues;
  if (is_bitmap_stream(*input.stream)) {
    const Rendition& video = info_.renditions.front();
    cues = decode_bitmap_cues(*decoder, input, visible_ms, 1.0 * video.width / video.height);
  } else if (const auto events = decode_text_events(*decoder, input, visible_ms, description.language);
             decoder->codec_id == AV_CODEC_ID_ASS && !events.empty()) {
    const AssHeader header = read_ass_header(*input.stream, description);
    output += format_ass_note(
        events, header,
        !header.encoded_fonts.empty() || !layout_.font_file_indexes.empty() || has_attachments(demuxer_));
    cues = translate_events(events, &header);
  } else {
    cues = translate_events(events, nullptr);
  }
  for (const Cue& cue : cues) {
    output += format_cue(cue);
  }
  return Bytes(std::move(output));
}

Bytes SubtitleEncoder::collect_fonts() {
  FontBundle bundle;
  bundle.add_attachments(demuxer_);
  for (const Rendition& rendition : info_.renditions) {
    if (!rendition.is_styled) {
      continue;
    }
    const SourceTrack& track = layout_.tracks.at(rendition.id);
    const AssHeader header =
        track.file_index
            ? parse_ass_header(convert_to_utf8(source_.load_file(*track.file_index).view(), rendition.language))
            : read_ass_header(demuxer_.get_stream(track.stream_index), rendition);
    for (const std::string& font : header.encoded_fonts) {
      bundle.add_file(decode_ass_font(font));
    }
  }
  for (const int file_index : layout_.font_file_indexes) {
    bundle.add_file(source_.load_file(file_index).view());
  }
  return bundle.finish();
}

std::string describe_subtitle_libraries() {
  return fmt::format("icu {} uchardet {} zlib {}", U_ICU_VERSION_MAJOR_NUM, UCHARDET_VERSION, zlibVersion());
}

}  // namespace playhead
