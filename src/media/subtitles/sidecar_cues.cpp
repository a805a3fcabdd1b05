#include "media/subtitles/sidecar_cues.hpp"

#include <regex>
#include <set>

#include <boost/algorithm/string.hpp>

#include "media/container/index/vobsub_index.hpp"
#include "media/subtitles/text_encoding.hpp"

namespace playhead {
namespace {

/// The demuxers that read one subtitle file and open no other.
constexpr const char* subtitle_formats =
    "ass,srt,webvtt,microdvd,sami,subviewer,subviewer1,mpl2,vplayer,jacosub,realtext,pjs,aqtitle,stl,mpsub,sup";
constexpr int io_buffer_size = 32 << 10;
constexpr std::string_view pgs_signature = "PG";
constexpr int first_vobsub_stream_id = 0x20;

void free_io_context(AVIOContext** context) {
  av_free((*context)->buffer);
  avio_context_free(context);
}

int read_memory(void* opaque, std::uint8_t* buffer, int size) {
  auto& remainder = *static_cast<std::string_view*>(opaque);
  const std::size_t count = remainder.copy(reinterpret_cast<char*>(buffer), size);
  remainder.remove_prefix(count);
  return count > 0 ? static_cast<int>(count) : AVERROR_EOF;
}

/// Reads packets from a file in memory.
class MemoryDemuxer {
 public:
  /// `options` is a list of "key=value" that is separated by colons.
  MemoryDemuxer(std::string_view content, const AVInputFormat* input_format, const std::string& options)
      : remainder_(content),
        io_(avio_alloc_context(static_cast<std::uint8_t*>(av_malloc(io_buffer_size)), io_buffer_size, 0, &remainder_,
                               read_memory, nullptr, nullptr)) {
    AVFormatContext* format = avformat_alloc_context();
    format->pb = io_.get();
    AVDictionary* dictionary = nullptr;
    av_dict_parse_string(&dictionary, options.c_str(), "=", ":", 0);
    const int result = avformat_open_input(&format, "", input_format, &dictionary);
    av_dict_free(&dictionary);
    format_.reset(format);
    check_libav_call(result, "read the subtitle file", ErrorCode::source_damaged);
  }

  const AVStream& get_stream(const AVPacket& packet) const { return *list_streams(*format_)[packet.stream_index]; }

  /// Returns null at the end.
  Packet read_packet() {
    Packet packet(av_packet_alloc());
    if (av_read_frame(format_.get(), packet.get()) < 0) {
      return nullptr;
    }
    packet->time_base = get_stream(*packet).time_base;
    return packet;
  }

 private:
  std::string_view remainder_;
  LibavPointer<AVIOContext, free_io_context> io_;
  LibavPointer<AVFormatContext, avformat_close_input> format_;
};

/// Returns the first packet of a track in a part of a .sub file, which is an MPEG program stream, or null.
Packet read_vobsub_packet(std::string_view data, int stream_number) {
  constexpr std::size_t maximum_distance = 256 << 10;
  MemoryDemuxer demuxer(data.substr(0, maximum_distance), av_find_input_format("mpeg"), "");
  Packet packet = demuxer.read_packet();
  while (packet && demuxer.get_stream(*packet).id != first_vobsub_stream_id + stream_number) {
    packet = demuxer.read_packet();
  }
  return packet;
}

/// Returns `content` up to the first NUL byte after its last timestamp, if that byte follows an empty line or precedes
/// binary data. UTF-16 and UTF-32 are returned unchanged.
std::string_view remove_trailing_garbage(std::string_view content) {
  constexpr std::size_t maximum_garbage_size = 1 << 20;
  static const std::regex timestamp_pattern(R"(\d:\d\d[:.,]\d|\d[}\]][{\[]\d{1,9}[}\]]|<sync)", std::regex::icase);
  if (content.find('\0') < 4 || content.starts_with("\xFF\xFE") || content.starts_with("\xFE\xFF")) {
    return content;
  }
  std::size_t offset = content.find('\0', content.size() - std::min(content.size(), maximum_garbage_size));
  for (std::cmatch match; offset != std::string_view::npos &&
                          std::regex_search(content.begin() + offset, content.end(), match, timestamp_pattern);) {
    offset = content.find('\0', offset + match.position());
  }
  if (offset == std::string_view::npos) {
    return content;
  }
  const std::string_view text = content.substr(0, offset);
  const std::string_view tail = content.substr(offset);
  const auto is_control_code = [](unsigned char byte) {
    return byte != 0 && (byte < '\t' || (byte > '\r' && byte < ' '));
  };
  const bool is_garbage = text.ends_with("\n\n") || text.ends_with("\n\r\n") ||
                          std::ranges::any_of(tail, is_control_code) ||
                          (remove_invalid_utf8(tail) != tail && remove_invalid_utf8(text) == text);
  return is_garbage ? text : content;
}

/// Returns `content` without NUL characters, at which libavformat stops reading. A long run of them is a hole, and ends
/// its line. Content with many runs is binary data or has an unrecognized encoding, and is returned unchanged.
std::string remove_null_characters(std::string_view content) {
  constexpr std::size_t minimum_hole_size = 16;
  constexpr std::size_t minimum_size_per_run = 10;
  std::string result;
  std::string_view text = content;
  std::size_t run_count = 0;
  for (std::size_t offset = text.find('\0'); offset != std::string_view::npos; offset = text.find('\0')) {
    const std::size_t end = std::min(text.find_first_not_of('\0', offset), text.size());
    result.append(text.substr(0, offset)).append(end - offset < minimum_hole_size ? "" : "\n");
    text.remove_prefix(end);
    ++run_count;
  }
  return run_count * minimum_size_per_run > content.size() ? std::string(content) : result.append(text);
}

/// Replaces CR, CR LF and CR CR LF, which results from converting a file to CR LF twice, with LF.
std::string normalize_line_endings(std::string_view text) {
  std::string result;
  for (std::size_t offset = text.find('\r'); offset != std::string_view::npos; offset = text.find('\r')) {
    const std::size_t end = std::min(text.find_first_not_of('\r', offset), text.size());
    result.append(text.substr(0, offset)).append(text.substr(end).starts_with('\n') ? 0 : end - offset, '\n');
    text.remove_prefix(end);
  }
  return result.append(text);
}

/// Returns a WebVTT file with only the cues of `text`. FFmpeg stops reading at the first other block.
std::string extract_webvtt_cues(std::string_view text) {
  static const std::regex timing_pattern(R"([ \t]*((?:\d+:){1,2}\d+\.\d+)[ \t]*-->[ \t]*((?:\d+:){1,2}\d+\.\d+))");
  constexpr std::size_t maximum_timing_size = 100;
  std::string cues = "WEBVTT\n";
  for (bool is_in_cue = false; !text.empty();) {
    const std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(line.size() + 1, text.size()));
    const std::string_view start = line.substr(0, maximum_timing_size);
    if (std::cmatch match;
        start.find("-->") != std::string_view::npos &&
        std::regex_search(start.begin(), start.end(), match, timing_pattern, std::regex_constants::match_continuous)) {
      cues += fmt::format("\n{} --> {}{}\n", match.str(1), match.str(2), line.substr(match.length()));
      is_in_cue = true;
    } else if (line.empty()) {
      is_in_cue = false;
    } else if (is_in_cue) {
      cues.append(line).push_back('\n');
    }
  }
  return cues;
}

/// Returns `content` with a byte order mark if it is UTF-16, in which every second byte of the timestamps is NUL.
std::string add_utf16_mark(std::string_view content) {
  constexpr std::size_t sample_size = 4 << 10;
  const std::string_view sample = content.substr(0, sample_size);
  std::array<std::size_t, 2> null_counts{};
  for (std::size_t offset = 0; offset < sample.size(); ++offset) {
    null_counts.at(offset % 2) += sample[offset] == '\0' ? 1 : 0;
  }
  const auto [low_count, high_count] = std::ranges::minmax(null_counts);
  if (8 * high_count <= sample.size() || 8 * low_count > high_count || content.starts_with("\xFF\xFE") ||
      content.starts_with("\xFE\xFF")) {
    return std::string(content);
  }
  return std::string(null_counts[1] > null_counts[0] ? "\xFF\xFE" : "\xFE\xFF").append(content);
}

/// Returns the UTF-8 subtitle file `content` in a form that libavformat recognizes and reads to its end.
std::string normalize_subtitle_file(std::string_view content) {
  constexpr std::size_t maximum_preamble_size = 4 << 10;
  constexpr std::string_view byte_order_mark = "\uFEFF";
  while (content.starts_with(byte_order_mark)) {
    content.remove_prefix(byte_order_mark.size());
  }
  std::string text = boost::trim_left_copy(normalize_line_endings(remove_null_characters(content)));
  const std::string start = text.substr(0, maximum_preamble_size);
  if (start.starts_with("WEBVTT")) {
    return extract_webvtt_cues(text);
  }
  if (start.starts_with('<') && boost::icontains(start, "<sami")) {
    return "<SAMI>" + text;
  }
  // The probes of ASS and SubRip accept nothing before the first section, or before the first cue's number.
  // SubRip's parser takes any spaces and a sign before each number, but its probe is stricter about the first cue.
  static const std::regex first_line_pattern(
      fmt::format(R"((?:^|\n)[ \t]{{0,99}}(?:(\[Script Info\])|)"
                  R"(\+?({0}:{0}:{0}[,.]{0})[ \t]{{0,99}}-->(?={0}:{0}:{0}[,.]{0})))",
                  R"([ \t]{0,9}[-+]?\d{1,9})"));
  static const std::regex microdvd_rate_pattern(R"(^\{[01]\}\{[01]\}\d{1,3}(,)\d{1,9} {0,9}\n)");
  if (std::smatch match; std::regex_search(start, match, first_line_pattern)) {
    text.replace(0, match.position() + match.length(),
                 match[1].matched ? match.str(1) : fmt::format("1\n{} --> ", match.str(2)));
  } else if (std::regex_search(start, match, microdvd_rate_pattern)) {
    text.at(match.position(1)) = '.';
  }
  return text;
}

/// Returns the SYNC tag of a SAMI event, and then each of its paragraphs.
std::vector<std::string_view> split_sami_event(const AVPacket& packet) {
  const std::string_view text = get_packet_data(packet);
  std::vector<std::string_view> parts;
  std::size_t begin = 0;
  for (std::size_t end = text.find('<'); end != std::string_view::npos; end = text.find('<', end + 1)) {
    if (boost::istarts_with(text.substr(end), "<p ") || boost::istarts_with(text.substr(end), "<p>")) {
      parts.push_back(text.substr(begin, end - begin));
      begin = end;
    }
  }
  parts.push_back(text.substr(begin));
  return parts;
}

/// Returns a SAMI `paragraph` without the spaces before its text, or an empty string if it has only tags and spaces.
std::string trim_sami_paragraph(std::string_view paragraph) {
  constexpr std::string_view hard_space = "&nbsp;";
  for (std::string tags; !paragraph.empty();) {
    std::size_t size = 1;
    if (paragraph.starts_with('<')) {
      size = std::min(paragraph.find('>'), paragraph.size() - 1) + 1;
      tags += paragraph.substr(0, size);
    } else if (paragraph.starts_with(hard_space)) {
      size = hard_space.size();
    } else if (static_cast<unsigned char>(paragraph.front()) > ' ') {
      return tags.append(paragraph);
    }
    paragraph.remove_prefix(size);
  }
  return "";
}

/// FFmpeg's decoder drops the whole event if any of its paragraphs begins with "&nbsp;".
void trim_sami_event(Packet& packet) {
  const std::vector<std::string_view> parts = split_sami_event(*packet);
  std::string paragraphs;
  for (const std::string_view paragraph : std::span(parts).subspan(1)) {
    paragraphs += trim_sami_paragraph(paragraph);
  }
  if (!paragraphs.empty()) {
    Packet trimmed = make_packet(std::string(parts.front()) + paragraphs);
    check_libav_call(av_packet_copy_props(trimmed.get(), packet.get()), "copy a packet");
    packet = std::move(trimmed);
  }
}

/// Returns the class of the first SAMI paragraph in `text`, which stands for its language, or an empty string.
std::string find_sami_class(std::string_view text) {
  static const std::regex pattern(R"(class ?= ?["']?([\w-]{1,32}))", std::regex::icase);
  std::cmatch match;
  return std::regex_search(text.begin(), text.end(), match, pattern) ? boost::to_lower_copy(match.str(1)) : "";
}

/// Trims each SAMI event, and makes it last until a later one of its language, or of none. libavformat ends it at any
/// next event.
void repair_sami_events(std::vector<Packet>& packets) {
  std::map<std::string, std::set<std::int64_t>> times_by_class;
  for (const Packet& packet : packets) {
    times_by_class[find_sami_class(get_packet_data(*packet))].insert(packet->pts);
    for (const std::string_view part : split_sami_event(*packet)) {
      if (const std::string name = find_sami_class(part); !name.empty()) {
        times_by_class[name].insert(packet->pts);
      }
    }
  }
  for (Packet& packet : packets) {
    trim_sami_event(packet);
    const std::string own_class = find_sami_class(get_packet_data(*packet));
    std::optional<std::int64_t> end;
    for (const std::string& name : {own_class, std::string()}) {
      if (const auto next = times_by_class[name].upper_bound(packet->pts); next != times_by_class[name].end()) {
        end = std::min(end.value_or(*next), *next);
      }
    }
    if (end && !own_class.empty()) {
      packet->duration = av_sat_sub64(*end, packet->pts);
    }
  }
}

}  // namespace

struct SidecarCues::ParsedTrack {
  void read_file(std::string_view content, double frames_per_second) {
    const AVRational rate = av_d2q(frames_per_second, 100'000);
    MemoryDemuxer demuxer(content, nullptr,
                          fmt::format("format_whitelist={}:subfps={}/{}", subtitle_formats, rate.num, rate.den));
    while (Packet packet = demuxer.read_packet()) {
      if (packets.empty()) {
        avcodec_parameters_copy(stream.codecpar, demuxer.get_stream(*packet).codecpar);
        stream.time_base = packet->time_base;
      }
      packets.push_back(std::move(packet));
    }
    if (const AVCodecID codec = stream.codecpar->codec_id; codec == AV_CODEC_ID_SAMI) {
      repair_sami_events(packets);
    } else if (codec == AV_CODEC_ID_SUBRIP || codec == AV_CODEC_ID_WEBVTT) {
      // These formats state the end of each cue.
      std::erase_if(packets, [](const Packet& packet) { return packet->duration == 0; });
    }
  }

  void read_vobsub(std::string_view index_text, std::string_view data, int track_number) {
    // The decoder takes the size and the palette from the text of the index.
    AVCodecParameters& codec = *stream.codecpar;
    codec.codec_type = AVMEDIA_TYPE_SUBTITLE;
    codec.codec_id = AV_CODEC_ID_DVD_SUBTITLE;
    set_extradata(codec, index_text);
    stream.time_base = {1, 1000};
    const VobSubTrack track = parse_vobsub_index(index_text).at(track_number);
    for (const auto& [time_s, offset] : track.cues) {
      if (Packet packet = read_vobsub_packet(data.substr(std::min(offset, data.size())), track.stream_number)) {
        packet->time_base = stream.time_base;
        packet->pts = packet->dts = std::llround(time_s * 1000);
        packet->duration = 0;
        packets.push_back(std::move(packet));
      }
    }
  }

  StreamOwner format{avformat_alloc_context()};
  AVStream& stream = *avformat_new_stream(format.get(), nullptr);
  std::vector<Packet> packets;
};

CuePackets SidecarCues::read_packets(const SourceTrack& track, std::string_view language, TimeWindow window) {
  const std::pair key(*track.file_index, track.stream_index);
  auto parsed = tracks_.find(key).value_or(nullptr);
  if (!parsed) {
    parsed = parse_track(track, language);
    std::int64_t size = 0;
    for (const Packet& packet : parsed->packets) {
      size += packet->size + packet_overhead_size;
    }
    tracks_.insert(key, parsed, std::min(size, maximum_sidecar_size));
  }
  CuePackets result{&parsed->stream, layout_.start_s - layout_.find_sidecar_origin_s()};
  const double minimum_duration_s =
      is_bitmap_stream(parsed->stream) ? maximum_bitmap_duration_s : default_cue_duration_s;
  for (const Packet& packet : parsed->packets) {
    const double begin_s = get_packet_time_s(*packet).value_or(INFINITY) - result.start_s;
    const double duration_s = std::max(to_source_time_s(packet->duration, parsed->stream), minimum_duration_s);
    if (begin_s < window.end_s && begin_s + duration_s > window.begin_s) {
      result.packets.emplace_back(parsed, packet.get());
    }
  }
  return result;
}

std::shared_ptr<const SidecarCues::ParsedTrack> SidecarCues::parse_track(const SourceTrack& track,
                                                                         std::string_view language) const {
  const Bytes content = source_.load_file(*track.file_index);
  auto parsed = std::make_shared<ParsedTrack>();
  if (track.data_file_index) {
    parsed->read_vobsub(content.view(), source_.load_file(*track.data_file_index).view(), track.stream_index);
  } else if (content.view().starts_with(pgs_signature)) {
    parsed->read_file(content.view(), layout_.frames_per_second);
  } else {
    const std::string text = add_utf16_mark(content.view());
    parsed->read_file(normalize_subtitle_file(convert_to_utf8(remove_trailing_garbage(text), language)),
                      layout_.frames_per_second);
  }
  return parsed;
}

}  // namespace playhead
