#include "encoder/libav/subtitle_encoder.hpp"

#include <deque>

#include <boost/algorithm/string/replace.hpp>
#include <unicode/uvernum.h>
#include <zlib.h>

#include "encoder/libav/caption_decoder.hpp"
#include "encoder/libav/codec.hpp"
#include "encoder/libav/cue_image.hpp"
#include "media/playlist.hpp"
#include "media/subtitles/character_references.hpp"
#include "media/subtitles/cue_text.hpp"
#include "media/subtitles/font_bundle.hpp"
#include "media/subtitles/text_encoding.hpp"
#include "media/webvtt_cues.hpp"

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
/// The distance between the layers of one text, as a share of the script's height. Its letters are further apart.
constexpr double maximum_layer_offset = 0.015;

struct TextEvent {
  Interval<std::int64_t> time_ms;
  /// As translate_ass_event() takes them.
  std::string fields;
  /// Whether something outside `fields` says so.
  bool is_at_top = false;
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

/// Returns the settings of a WebVTT cue.
std::string_view get_cue_settings(const AVPacket& packet) {
  // S_TEXT/WEBVTT has them in the first line of a block addition, after its id.
  constexpr std::size_t addition_id_size = 8;
  const std::string_view addition = get_side_data(packet, AV_PKT_DATA_MATROSKA_BLOCKADDITIONAL);
  return addition.size() > addition_id_size
             ? addition.substr(0, addition.find('\n', addition_id_size)).substr(addition_id_size)
             : get_side_data(packet, AV_PKT_DATA_WEBVTT_SETTINGS);
}

std::vector<TextEvent> decode_text_events(AVCodecContext& decoder, const CuePackets& input,
                                          Interval<std::int64_t> visible_ms, std::string_view language) {
  std::vector<TextEvent> events;
  for (const SharedPacket& packet : input.packets) {
    const double begin_s = get_packet_time_s(*packet).value_or(-INFINITY) - input.start_s;
    // libass never shows an event that has no duration.
    const double duration_s = packet->duration > 0 || input.codec == AV_CODEC_ID_ASS
                                  ? to_source_time_s(packet->duration, *input.stream)
                                  : default_cue_duration_s;
    const Interval time_ms{std::max(to_milliseconds(begin_s), 0L), to_milliseconds(begin_s + duration_s)};
    if (time_ms.intersect(visible_ms).empty()) {
      continue;
    }
    // The WebVTT decoder resolves some references, after which the others are ambiguous. The SAMI decoder needs &nbsp;.
    const bool is_webvtt = input.codec == AV_CODEC_ID_WEBVTT;
    const Packet resolved = is_webvtt ? make_packet(resolve_character_references(get_packet_data(*packet))) : nullptr;
    const Subtitle subtitle = decode_subtitle(decoder, resolved ? *resolved : *packet);
    for (unsigned index = 0; subtitle && index < subtitle->num_rects; ++index) {
      const char* stored_fields = subtitle->rects[index]->ass;
      const std::string fields = convert_to_utf8(stored_fields ? stored_fields : "", language);
      events.push_back({time_ms, input.codec == AV_CODEC_ID_SAMI ? resolve_character_references(fields) : fields,
                        is_webvtt && has_top_line_setting(get_cue_settings(*packet))});
    }
  }
  return events;
}

/// Returns the times at which at most `maximum_sign_count` of `cues` are shown, until the last one ends.
IntervalSet<std::int64_t> find_uncrowded_times(const std::vector<const Cue*>& cues) {
  std::map<std::int64_t, std::ptrdiff_t> count_changes;
  for (const Cue* cue : cues) {
    ++count_changes[cue->time_ms.begin];
    --count_changes[cue->time_ms.end];
  }
  IntervalSet<std::int64_t> times_ms;
  std::ptrdiff_t count = 0;
  for (std::int64_t previous_ms = 0; const auto& [time_ms, change] : count_changes) {
    if (count <= maximum_sign_count) {
      times_ms.insert({previous_ms, time_ms});
    }
    count += change;
    previous_ms = time_ms;
  }
  return times_ms;
}

/// Returns the segments in which `cue` is visible.
SegmentRange find_segments(const Cue& cue, const Timeline& timeline) {
  // The boundaries are rounded to milliseconds too.
  const auto find_segment = [&](std::int64_t time_ms) {
    return timeline.find_segment((static_cast<double>(time_ms) + 0.499) / 1000);
  };
  return {find_segment(cue.time_ms.begin), find_segment(cue.time_ms.end - 1) + 1};
}

/// Decides whether a positioned cue is one of too many that its style shows at once. Only those count that are in each
/// of its segments, so that every segment decides alike.
class EffectDetector {
 public:
  explicit EffectDetector(const Timeline& timeline) : timeline_(timeline) {}

  /// `cue` must outlive this, and be visible in the segment.
  void add_sign(const Cue& cue) {
    signs_.push_back(&cue);
    ++counts_by_range_[find_segments(cue, timeline_)];
  }

  bool is_effect(const Cue& cue) {
    const SegmentRange own = find_segments(cue, timeline_);
    if (own.size() == 1) {
      if (!uncrowded_times_ms_) {
        uncrowded_times_ms_ = find_uncrowded_times(signs_);
      }
      return !uncrowded_times_ms_->contains(cue.time_ms);
    }
    // These are all shown at the end of its first segment.
    std::ptrdiff_t count = 0;
    for (const auto& [range, range_count] : counts_by_range_) {
      count += range.intersect(own) == own ? range_count : 0;
      if (count > maximum_sign_count || range.begin > own.begin) {
        break;
      }
    }
    return count > maximum_sign_count;
  }

 private:
  const Timeline& timeline_;
  std::vector<const Cue*> signs_;
  std::map<SegmentRange, std::ptrdiff_t> counts_by_range_;
  std::optional<IntervalSet<std::int64_t>> uncrowded_times_ms_;
};

/// Leaves out the positioned cues that would pile up over the picture, because WebVTT has neither their places nor
/// their motion.
std::vector<Cue> translate_events(const std::vector<TextEvent>& events, const AssHeader* header,
                                  const Timeline& timeline) {
  // Typesetters draw a border or a glow by repeating a text on several layers, and an effect can repeat a letter.
  std::map<std::tuple<Interval<std::int64_t>, std::string, bool>, std::vector<const Cue*>> copies_by_text;
  std::map<std::string, EffectDetector> detectors_by_style;
  std::deque<Cue> candidates;
  for (const TextEvent& event : events) {
    Cue cue{event.time_ms, "", translate_ass_event(event.fields, header)};
    cue.text.is_at_top |= event.is_at_top;
    if (cue.text.payload.empty() || (cue.text.is_positioned && cue.time_ms.size() < minimum_sign_duration_ms)) {
      continue;
    }
    std::vector<const Cue*>& copies = copies_by_text[{cue.time_ms, cue.text.payload, cue.text.is_at_top}];
    const auto is_layer = [&](const Cue* copy) {
      return !cue.text.is_positioned ||
             std::hypot(copy->text.x - cue.text.x, copy->text.y - cue.text.y) <= maximum_layer_offset * header->height;
    };
    if (std::ssize(copies) > maximum_sign_count || std::ranges::any_of(copies, is_layer)) {
      continue;
    }
    copies.push_back(&candidates.emplace_back(cue));
    if (cue.text.is_positioned) {
      detectors_by_style.try_emplace(cue.text.style_name, timeline).first->second.add_sign(candidates.back());
    }
  }
  std::vector<Cue> cues;
  for (const Cue& cue : candidates) {
    if (copies_by_text.at({cue.time_ms, cue.text.payload, cue.text.is_at_top}).front() == &cue &&
        !(cue.text.is_positioned && detectors_by_style.at(cue.text.style_name).is_effect(cue))) {
      cues.push_back(cue);
    }
  }
  return cues;
}

/// Returns a WebVTT comment with what libass needs to render `events`.
std::string format_ass_note(const std::vector<TextEvent>& events, const AssHeader& header, bool has_fonts) {
  Json script = {{"header", header.text}, {"has_fonts", has_fonts}};
  for (const auto& [time_ms, fields, is_at_top] : events) {
    script["events"].push_back({{"start_ms", time_ms.begin}, {"end_ms", time_ms.end}, {"fields", fields}});
  }
  return fmt::format("NOTE {}\n\n",
                     boost::replace_all_copy(dump_json({{"ass", std::move(script)}}), "-->", R"(--\u003e)"));
}

AssHeader read_ass_header(const AVStream& stream, const Rendition& rendition) {
  return parse_ass_header(convert_to_utf8(get_extradata(*stream.codecpar), rendition.language));
}

/// A bitmap subtitle ends at its stated time or when the next one replaces it.
void decode_bitmap_cues(AVCodecContext& decoder, const CuePackets& input, Interval<std::int64_t> visible_ms,
                        const FilmInfo& info,
                        const std::function<void(Interval<std::int64_t>, const AVSubtitleRect&, CueGeometry)>& on_cue) {
  const double picture_aspect_ratio = 1.0 * info.renditions.front().width / info.renditions.front().height;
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
  for (const auto& [time_ms, subtitle] : subtitles) {
    for (const AVSubtitleRect* rectangle : std::span(subtitle->rects, time_ms.empty() ? 0 : subtitle->num_rects)) {
      if (rectangle->w > 0 && rectangle->h > 0 && rectangle->data[0] && rectangle->data[1]) {
        on_cue(time_ms, *rectangle, find_cue_geometry(*rectangle, decoder, picture_aspect_ratio));
      }
    }
  }
}

/// A screen lasts until the next one, which may be in a later segment, so its cue is cut at the ends of `visible_ms`.
std::vector<TextEvent> list_caption_events(std::span<const CaptionScreen> screens, double start_s,
                                           Interval<std::int64_t> visible_ms) {
  std::vector<TextEvent> events;
  for (const CaptionScreen& screen : screens) {
    const std::int64_t end_ms =
        &screen == &screens.back() ? visible_ms.end : to_milliseconds(std::next(&screen)->time_s - start_s);
    if (const auto time_ms = visible_ms.intersect({to_milliseconds(screen.time_s - start_s), end_ms});
        !time_ms.empty()) {
      events.push_back({time_ms, screen.fields, screen.is_at_top});
    }
  }
  return events;
}

/// Returns the line count of PAL or NTSC, to which the positions of DVD subtitles refer.
int get_dvd_height(const AVCodecParameters& video, double frames_per_second) {
  // A copy in another format may have been scaled.
  const bool has_dvd_format = (video.codec_id == AV_CODEC_ID_MPEG1VIDEO || video.codec_id == AV_CODEC_ID_MPEG2VIDEO) &&
                              (video.width == 720 || video.width == 704 || video.width == 352);
  for (const int height : {480, 576}) {
    if (has_dvd_format && (video.height == height || 2 * video.height == height)) {
      return height;
    }
  }
  return std::lround(frames_per_second) % 25 == 0 ? 576 : 480;
}

Bytes format_segment(std::span<const Cue> cues, std::string_view note = "") {
  const auto end_line = [](const std::string& text) { return text.empty() ? text : text + '\n'; };
  std::string output = std::string(empty_webvtt_segment).append(note);
  for (const Cue& cue : cues) {
    output += fmt::format("{}{} --> {}{}\n{}\n", end_line(cue.identifier), format_webvtt_time(cue.time_ms.begin),
                          format_webvtt_time(cue.time_ms.end), cue.text.is_at_top ? " line:0" : "",
                          end_line(cue.text.payload));
  }
  return Bytes(std::move(output));
}

}  // namespace

SubtitleEncoder::SubtitleEncoder(const FilmInfo& info, const SourceLayout& layout, Demuxer& demuxer,
                                 SourceReader& source)
    : info_(info),
      layout_(layout),
      demuxer_(demuxer),
      source_(source),
      embedded_cues_(demuxer, layout, info.timeline),
      sidecar_cues_(source, layout),
      captions_(demuxer, layout, info.timeline) {}

Bytes SubtitleEncoder::encode_segment(SegmentIndex index, const RenditionId& rendition, bool delays_video) {
  const SourceTrack& track = layout_.tracks.at(rendition);
  const Rendition& description = *info_.find_rendition(rendition);
  const TimeWindow window{info_.timeline.get_segment_start_s(index), info_.timeline.get_segment_start_s(index + 1)};
  const Interval visible_ms{to_milliseconds(window.begin_s), to_milliseconds(window.end_s)};
  if (track.caption_channel > 0) {
    const std::vector<CaptionScreen> screens =
        decode_caption_screens(captions_.read_pairs(index), track.caption_channel);
    return format_segment(
        translate_events(list_caption_events(screens, layout_.start_s, visible_ms), nullptr, info_.timeline));
  }
  const std::size_t maximum_count = delays_video ? maximum_companion_cue_count : maximum_cue_count;
  const CuePackets input = track.file_index ? sidecar_cues_.read_packets(track, description.language, window)
                                            : embedded_cues_.read_packets(track.stream_index, index, maximum_count);
  require_cue_count(input.packets.size(), maximum_count);
  if (input.packets.empty()) {
    return format_segment({});
  }
  const CodecContext decoder = open_decoder(input);
  if (is_bitmap_stream(*input.stream)) {
    std::vector<Cue> cues;
    decode_bitmap_cues(*decoder, input, visible_ms, info_, [&](auto time_ms, const auto& rectangle, auto geometry) {
      Json image = describe_cue_image(rectangle, geometry);
      // Players drop a cue whose identifier they have seen.
      image["start_s"] = static_cast<double>(time_ms.begin) / 1000;
      cues.push_back({time_ms, dump_json(image)});
    });
    return format_segment(cues);
  }
  const std::vector<TextEvent> events = decode_text_events(*decoder, input, visible_ms, description.language);
  if (decoder->codec_id != AV_CODEC_ID_ASS || events.empty()) {
    return format_segment(translate_events(events, nullptr, info_.timeline));
  }
  const AssHeader header = read_ass_header(*input.stream, description);
  const bool has_fonts =
      !header.encoded_fonts.empty() || !layout_.font_file_indexes.empty() || has_attachments(demuxer_);
  return format_segment(translate_events(events, &header, info_.timeline), format_ass_note(events, header, has_fonts));
}

SubtitleOverlay SubtitleEncoder::make_overlay(SegmentIndex index, const RenditionId& subtitles,
                                              const Rendition& video) {
  SubtitleOverlay overlay(video.width, video.height);
  const SourceTrack& track = layout_.tracks.at(subtitles);
  const TimeWindow window{info_.timeline.get_segment_start_s(index), info_.timeline.get_segment_start_s(index + 1)};
  std::optional<CuePackets> input;
  try {
    input = track.file_index ? sidecar_cues_.read_packets(track, "", window)
                             : embedded_cues_.read_packets(track.stream_index, index, maximum_cue_count);
  } catch (const Error& error) {
    // A damaged subtitle file must not cost the picture.
    if (!track.file_index || error.get_origin() != FailureOrigin::source) {
      throw;
    }
  }
  if (input && !input->packets.empty() && is_bitmap_stream(*input->stream)) {
    const Interval visible_ms{to_milliseconds(window.begin_s), to_milliseconds(window.end_s)};
    decode_bitmap_cues(*open_decoder(*input), *input, visible_ms, info_,
                       std::bind_front(&SubtitleOverlay::add_cue, &overlay));
  }
  return overlay;
}

CodecContext SubtitleEncoder::open_decoder(const CuePackets& input) const {
  CodecContext decoder = allocate_decoder(*input.stream, input.codec);
  open_codec(*decoder, "sub_charenc_mode=ignore");
  if (input.codec == AV_CODEC_ID_DVD_SUBTITLE && decoder->height == 0) {
    decoder->height = get_dvd_height(*demuxer_.get_initial_stream(demuxer_.get_video_stream().index).codecpar,
                                     layout_.frames_per_second);
  }
  return decoder;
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
