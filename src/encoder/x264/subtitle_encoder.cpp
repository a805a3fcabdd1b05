#include "encoder/x264/subtitle_encoder.hpp"

#include <boost/algorithm/string.hpp>

#include "encoder/x264/codec.hpp"

namespace playhead {
namespace {

/// The comma-separated fields that precede the text of a decoded ASS event.
constexpr int ass_field_count = 8;
/// For a cue whose container states no duration.
constexpr double default_cue_duration_s = 4;

/// Translates the text of an ASS event, into which FFmpeg decodes every text subtitle format, to a WebVTT payload.
class CueTextWriter {
 public:
  explicit CueTextWriter(std::string_view ass_text) {
    while (!ass_text.empty()) {
      ass_text.remove_prefix(translate_token(ass_text));
    }
    close_tags(0);
    boost::trim_right(text_);
  }

  const std::string& get_text() const { return text_; }

 private:
  /// Returns the size of the token.
  std::size_t translate_token(std::string_view input) {
    static const std::map<std::string_view, std::string_view> replacements{
        {"\\N", "\n"}, {"\\n", "\n"},  {"\r", "\n"},  {"\\h", "&nbsp;"}, {"\\{", "{"},
        {"\\}", "}"},  {"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}};
    if (const std::size_t end = input.starts_with("{\\") ? input.find('}') : std::string_view::npos;
        end != std::string_view::npos) {
      apply_overrides(input.substr(0, end));
      return end + 1;
    }
    const auto found =
        std::ranges::find_if(replacements, [=](const auto& entry) { return input.starts_with(entry.first); });
    const std::string_view output = found == replacements.end() ? input.substr(0, 1) : found->second;
    // An empty line would end the cue.
    if (!is_drawing_ && (output != "\n" || (!text_.empty() && !text_.ends_with('\n')))) {
      text_ += output;
    }
    return found == replacements.end() ? 1 : found->first.size();
  }

  void apply_overrides(std::string_view block) {
    std::vector<std::string> overrides;
    boost::split(overrides, block, [](char character) { return character == '\\'; });
    for (const std::string& code : overrides) {
      if (code == "r") {
        close_tags(0);
      } else if (code.size() == 2 && code[0] == 'p') {
        is_drawing_ = code[1] != '0';
      } else if (code == "i0" || code == "b0" || code == "u0") {
        close_tags(open_tags_.find(code[0]));
      } else if (code == "i1" || code == "b1" || code == "u1") {
        open_tags_ += code[0];
        text_ += fmt::format("<{}>", code[0]);
      }
    }
  }

  void close_tags(std::size_t remaining_count) {
    for (; open_tags_.size() > remaining_count; open_tags_.pop_back()) {
      text_ += fmt::format("</{}>", open_tags_.back());
    }
  }

  std::string text_;
  std::string open_tags_;
  /// Whether the text is the outline of a vector drawing.
  bool is_drawing_ = false;
};

std::vector<std::string> decode_cue_texts(AVCodecContext& decoder, AVPacket& packet) {
  AVSubtitle subtitle{};
  const std::unique_ptr<AVSubtitle, decltype(&avsubtitle_free)> owner(&subtitle, avsubtitle_free);
  int has_subtitle = 0;
  // A damaged packet yields no rectangle.
  avcodec_decode_subtitle2(&decoder, &subtitle, &has_subtitle, &packet);
  std::vector<std::string> texts;
  for (const AVSubtitleRect* rectangle : std::span(subtitle.rects, subtitle.num_rects)) {
    std::string_view event = rectangle->ass ? rectangle->ass : "";
    for (int field = 0; field < ass_field_count; ++field) {
      event.remove_prefix(event.find(',') + 1);
    }
    if (const CueTextWriter writer(remove_invalid_utf8(event)); !writer.get_text().empty()) {
      texts.push_back(writer.get_text());
    }
  }
  return texts;
}

std::string format_cue_time(double time_s) {
  const std::int64_t time_ms = std::llround(std::max(time_s, 0.0) * 1000);
  return fmt::format("{:02}:{:02}:{:02}.{:03}", time_ms / 3'600'000, time_ms / 60'000 % 60, time_ms / 1000 % 60,
                     time_ms % 1000);
}

std::vector<Packet> read_cue_packets(const SegmentContext& segment, const AVStream& stream, TimeWindow visible) {
  auto window = find_cue_window(segment.demuxer, stream, visible);
  if (!window) {
    return {};
  }
  if (!segment.demuxer.has_packet_index()) {
    // One index entry stands for all the cues that share its start time.
    window->end_s += av_q2d(stream.time_base);
  }
  return read_companion_packets(segment.demuxer, segment.layout, stream, window->begin_s, *window);
}

}  // namespace

Bytes encode_subtitle_segment(const SegmentContext& segment, const Rendition& rendition) {
  const SourceLayout& layout = segment.layout;
  const AVStream& stream = segment.demuxer.get_stream(layout.tracks.at(rendition.id).stream_index);
  const TimeWindow visible = layout.get_segment_window(segment.timeline, segment.index);
  const CodecContext decoder = allocate_decoder(stream);
  open_codec(*decoder, "sub_charenc_mode=ignore");

  std::string output = "WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:0,LOCAL:00:00:00.000\n\n";
  for (const Packet& packet : read_cue_packets(segment, stream, visible)) {
    const double begin_s = get_packet_time_s(*packet).value_or(visible.end_s);
    const double end_s =
        begin_s + (packet->duration > 0 ? to_source_time_s(packet->duration, stream) : default_cue_duration_s);
    if (begin_s < visible.end_s && end_s > visible.begin_s) {
      for (const std::string& text : decode_cue_texts(*decoder, *packet)) {
        output += fmt::format("{} --> {}\n{}\n\n", format_cue_time(begin_s - layout.start_s),
                              format_cue_time(end_s - layout.start_s), text);
      }
    }
  }
  return Bytes(std::move(output));
}

}  // namespace playhead
