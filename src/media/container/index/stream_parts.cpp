#include "media/container/index/stream_parts.hpp"

#include <array>
#include <numeric>
#include <set>

#include "core/byte_order.hpp"
#include "media/container/demux/transport_reader.hpp"
#include "media/container/index/video_selection.hpp"
#include "media/container/timing/timestamp_jumps.hpp"

namespace playhead {
namespace {

/// The probes for timestamp jumps divide the file alike, and so reuse these blocks.
constexpr std::int64_t interval_count = 8;
constexpr std::int64_t part_probe_size = BlockCache::block_size;
/// Fewer frames of another stream are a fragment, which is skipped.
constexpr std::size_t minimum_part_frame_count = 16;
/// Indexing reads this size before the end of the file, and before a timestamp jump, in any case.
constexpr std::int64_t margin_size = 256 << 10;
constexpr std::int64_t maximum_video_sample_size = 16 << 20;
constexpr std::int64_t maximum_audio_sample_size = 2 << 20;
/// Bounds the work on a file whose timestamps are noise.
constexpr std::size_t maximum_jump_count = 256;

/// Returns the codec that the first start code of a video PES packet implies. It only has to tell streams apart.
AVCodecID guess_video_codec(std::string_view payload) {
  const std::size_t zero_count = payload.find_first_not_of('\0');
  if (zero_count < 2 || zero_count >= payload.size() - 1 || payload[zero_count] != 1) {
    return AV_CODEC_ID_NONE;
  }
  // MPEG-TS requires an access unit delimiter in H.264 and HEVC.
  static const std::map<int, AVCodecID> codecs{{0x09, AV_CODEC_ID_H264},       {0x46, AV_CODEC_ID_HEVC},
                                               {0x00, AV_CODEC_ID_MPEG2VIDEO}, {0xB3, AV_CODEC_ID_MPEG2VIDEO},
                                               {0xB8, AV_CODEC_ID_MPEG2VIDEO}, {0xB0, AV_CODEC_ID_MPEG4},
                                               {0xB6, AV_CODEC_ID_MPEG4}};
  const auto found = codecs.find(parse_integer<1>(payload, zero_count + 1));
  return found == codecs.end() ? AV_CODEC_ID_NONE : found->second;
}

/// A PID and a guessed codec.
using VideoIdentity = std::pair<int, AVCodecID>;

VideoIdentity identify_video(const TransportPacket& packet) {
  return {packet.packet_id, guess_video_codec(packet.payload)};
}

/// What libavformat finds at the start of a part.
struct PartStreams {
  /// `input` must be open. Throws ErrorCode::unsupported_media.
  explicit PartStreams(FormatInput& input) {
    input.probe_streams();
    const AVStream& video = select_video_stream(input);
    selected_video = {video.id, video.codecpar->codec_id};
    pixel_count = std::int64_t{video.codecpar->width} * video.codecpar->height;
    for (const AVStream* stream : list_streams(*input.get_format())) {
      const AVCodecParameters& codec = *stream->codecpar;
      packet_ids.insert(stream->id);
      const bool is_track = is_in_same_program(*input.get_format(), video, *stream);
      if (codec.codec_type == AVMEDIA_TYPE_AUDIO && is_track) {
        audio_ids.insert(stream->id);
      } else if (codec.codec_type == AVMEDIA_TYPE_VIDEO && codec.width > 0) {
        videos.emplace(stream->id, codec.codec_id);
      }
      if (const std::string_view language = get_language_tag(*stream); is_track && !language.empty()) {
        languages.emplace(codec.codec_type, language);
      }
      subtitle_count += is_subtitle_stream(stream) && is_track ? 1 : 0;
    }
  }

  bool replaces_streams(const PartStreams& previous) const {
    return !videos.contains(previous.selected_video) ||
           (selected_video == previous.selected_video && !std::ranges::includes(audio_ids, previous.audio_ids));
  }

  /// Whether a film with these streams has more, and loses nothing of `other`. Sound outweighs everything else.
  bool is_superset_of(const PartStreams& other) const {
    const std::array differences{pixel_count - other.pixel_count, subtitle_count - other.subtitle_count,
                                 std::ssize(audio_ids) - std::ssize(other.audio_ids)};
    return (std::ranges::min(differences) >= 0 && std::ranges::max(differences) > 0 &&
            std::ranges::includes(languages, other.languages)) ||
           (other.audio_ids.empty() && !audio_ids.empty());
  }

  VideoIdentity selected_video;
  /// Only the streams that have a picture.
  std::set<VideoIdentity> videos;
  std::set<int> audio_ids;
  std::set<int> packet_ids;
  std::set<std::pair<AVMediaType, std::string>> languages;
  std::int64_t subtitle_count = 0;
  std::int64_t pixel_count = 0;
};

void open_input(FormatInput& input, const AVInputFormat& format) {
  check_libav_call(input.open_format(format, 0), "read the MPEG-TS header", ErrorCode::unsupported_media);
}

class PartSearch {
 public:
  explicit PartSearch(FormatInput& input)
      : source_(input.get_source()), format_(*input.get_format()->iformat), first_streams_(input) {
    check_libav_call(av_opt_get_int(input.get_format()->priv_data, "ts_packetsize", 0, &packet_size_),
                     "get ts_packetsize");
  }

  StreamParts find_parts(const std::set<std::int64_t>& jump_offsets) {
    std::set<std::int64_t> video_changes = find_video_changes(jump_offsets);
    video_changes.insert(source_.get_size());
    std::set<std::int64_t> candidates = jump_offsets;
    candidates.insert(video_changes.begin(), video_changes.end());
    StreamParts parts{{{0, source_.get_size()}}};
    std::vector streams{first_streams_};
    for (auto candidate = candidates.begin(); *candidate < source_.get_size(); ++candidate) {
      const bool is_video_change = video_changes.contains(*candidate);
      const std::int64_t end = *(is_video_change ? video_changes : candidates).upper_bound(*candidate);
      if (!is_video_change && !may_replace_audio({*candidate, end}, streams.back())) {
        continue;
      }
      ByteRange& range = parts.ranges.back();
      const std::int64_t begin = find_table_offset(*candidate, streams.back().selected_video.first);
      const std::optional<PartStreams> next = begin > range.begin ? probe_streams({begin, end}) : std::nullopt;
      // A multiplex can begin with a frame of a sparse or stray stream, and its selected video then continues.
      if (!next || (range.begin == 0 && is_video_change && next->videos.size() > 1 &&
                    next->videos.contains(first_streams_.selected_video))) {
        continue;
      }
      // The probe of the whole file may have read beyond the first part.
      const std::optional<PartStreams> previous = range.begin == 0 ? probe_streams({0, begin}) : streams.back();
      if (!previous && is_video_change) {
        range.begin = begin;
        streams = {*next};
      } else if (previous && next->replaces_streams(*previous)) {
        range.end = begin;
        parts.ranges.push_back({begin, source_.get_size()});
        streams.back() = *previous;
        streams.push_back(*next);
      }
    }
    parts.primary_index = choose_primary_index(parts.ranges, streams);
    source_.trim();
    return parts.ranges.back().begin == 0 ? StreamParts() : parts;
  }

 private:
  using FrameSample = std::vector<TransportPacket>;

  /// Extrapolates from the sizes of the first frames of `range`.
  double estimate_frame_count(ByteRange range) {
    constexpr int sampled_frame_count = 100;
    source_.trim();
    ByteRange sample = range.intersect({0, range.begin + maximum_video_sample_size});
    TransportReader reader(source_, packet_size_, sample);
    int count = 0;
    while (const std::optional<TransportPacket> packet = reader.read_packet()) {
      if (packet->begins_video() && ++count == sampled_frame_count) {
        sample.end = packet->offset;
        break;
      }
    }
    return count * static_cast<double>(range.size()) / static_cast<double>(sample.size());
  }

  /// A later part becomes the primary one if it is far longer, or has more streams and is not much shorter.
  std::size_t choose_primary_index(std::span<const ByteRange> ranges, std::span<const PartStreams> streams) {
    constexpr double dominant_ratio = 10;
    constexpr double minimum_ratio = 0.5;
    std::size_t primary_index = 0;
    for (std::size_t index = 1; index < ranges.size(); ++index) {
      const double ratio =
          estimate_frame_count(ranges[index]) / std::max(estimate_frame_count(ranges[primary_index]), 1.0);
      if (ratio > dominant_ratio || (ratio > minimum_ratio && streams[index].is_superset_of(streams[primary_index]))) {
        primary_index = index;
      }
    }
    return primary_index;
  }

  bool is_current_video(const TransportPacket& frame) const { return current_videos_.contains(identify_video(frame)); }

  /// Returns up to `count` video frames from `offset` on, which end before one of `current_videos_`.
  FrameSample read_other_frames(std::int64_t offset, std::size_t count = minimum_part_frame_count) {
    source_.trim();
    TransportReader reader(source_, packet_size_, {offset, offset + maximum_video_sample_size});
    FrameSample frames;
    while (frames.size() < count) {
      const std::optional<TransportPacket> packet = reader.read_packet();
      if (!packet || (packet->begins_video() && is_current_video(*packet))) {
        break;
      }
      if (packet->begins_video()) {
        frames.push_back(*packet);
      }
    }
    return frames;
  }

  bool has_other_video(std::int64_t offset) { return read_other_frames(offset).size() == minimum_part_frame_count; }

  /// Returns an offset in `range` that has another video, if the range ends with one.
  std::optional<std::int64_t> probe_range_end(ByteRange range) {
    for (std::int64_t size = margin_size; size <= maximum_video_sample_size; size *= 2) {
      source_.trim();
      TransportReader reader(source_, packet_size_, range.intersect({range.end - size, range.end}));
      std::vector<std::int64_t> offsets;
      bool has_current_video = false;
      while (const std::optional<TransportPacket> packet = reader.read_packet()) {
        if (packet->begins_video() && is_current_video(*packet)) {
          has_current_video = true;
          offsets.clear();
        } else if (packet->begins_video()) {
          offsets.push_back(packet->offset);
        }
        if (offsets.size() == minimum_part_frame_count) {
          return offsets.front();
        }
      }
      if (has_current_video || size >= range.size()) {
        break;
      }
    }
    return std::nullopt;
  }

  /// Bisects `range`, which begins with the current video and ends with another. Makes the video after the change the
  /// current one, and returns the offset of its first frame.
  std::int64_t apply_next_change(ByteRange range) {
    while (range.size() > 1) {
      const std::int64_t middle = std::midpoint(range.begin, range.end);
      (has_other_video(middle) ? range.end : range.begin) = middle;
    }
    const FrameSample frames = read_other_frames(range.end, 4 * minimum_part_frame_count);
    // The first frames may be a fragment of a third stream, and the last may belong to the next part.
    set_current_videos(frames, identify_video(frames.at(minimum_part_frame_count - 1)));
    return std::ranges::find_if(frames, [this](const auto& frame) { return is_current_video(frame); })->offset;
  }

  /// Selects `identity`, which must be among `frames`, and the other programs that are interleaved with it.
  void set_current_videos(std::span<const TransportPacket> frames, VideoIdentity identity) {
    frames = {std::ranges::find(frames, identity, identify_video), frames.end()};
    while (identify_video(frames.back()) != identity) {
      frames = frames.first(frames.size() - 1);
    }
    current_videos_.clear();
    std::ranges::transform(frames, std::inserter(current_videos_, current_videos_.end()), identify_video);
  }

  std::set<std::int64_t> find_video_changes(const std::set<std::int64_t>& jump_offsets) {
    std::set<std::int64_t> probe_offsets = jump_offsets;
    probe_offsets.insert(source_.get_size());
    source_.prefetch_range(source_.get_size() - margin_size, margin_size);
    for (std::int64_t index = 1; index < interval_count; ++index) {
      source_.prefetch_range(*probe_offsets.insert(source_.get_size() / interval_count * index).first, part_probe_size);
    }
    const FrameSample head = read_other_frames(0);
    if (head.empty()) {
      return {};
    }
    set_current_videos(head, identify_video(head.front()));
    std::set<std::int64_t> changes;
    if (has_stale_audio_before(head.front().offset)) {
      changes.insert(head.front().offset);
    }
    std::int64_t current_offset = 0;
    for (const std::int64_t offset : probe_offsets) {
      const bool is_end = offset == source_.get_size() || jump_offsets.contains(offset);
      while (current_offset < offset) {
        // Another video can end at a jump, and can begin there.
        const std::int64_t other_offset = is_end ? probe_range_end({current_offset, offset}).value_or(offset) : offset;
        if (!has_other_video(other_offset)) {
          break;
        }
        const std::int64_t change_offset = apply_next_change({current_offset, other_offset});
        changes.insert(change_offset);
        current_offset = std::max(change_offset, current_offset + packet_size_);
      }
    }
    return changes;
  }

  /// Whether a short stretch of audio precedes the first frame, and its timestamps then jump.
  bool has_stale_audio_before(std::int64_t frame_offset) {
    TransportReader reader(source_, packet_size_, {0, frame_offset <= margin_size ? maximum_audio_sample_size : 0});
    std::map<int, double> times_s;
    while (const std::optional<TransportPacket> packet = reader.read_packet()) {
      if (packet->offset >= frame_offset && times_s.empty()) {
        break;
      }
      if (!packet->time_s || !first_streams_.audio_ids.contains(packet->packet_id)) {
        continue;
      }
      if (packet->offset < frame_offset) {
        times_s[packet->packet_id] = *packet->time_s;
      } else if (times_s.contains(packet->packet_id)) {
        return is_timestamp_jump({.decoding_time_s = times_s.at(packet->packet_id)},
                                 {.decoding_time_s = *packet->time_s});
      }
    }
    return false;
  }

  /// Whether the start of `range` lacks an audio stream of `previous`, and has a stream that `previous` lacks.
  bool may_replace_audio(ByteRange range, const PartStreams& previous) {
    source_.trim();
    TransportReader reader(source_, packet_size_, range.intersect({0, range.begin + maximum_audio_sample_size}));
    bool has_new_stream = false;
    for (std::set<int> missing_ids = previous.audio_ids; !missing_ids.empty();) {
      const std::optional<TransportPacket> packet = reader.read_packet();
      if (!packet) {
        return has_new_stream;
      }
      missing_ids.erase(packet->packet_id);
      has_new_stream |= packet->stream_id != 0 && !previous.packet_ids.contains(packet->packet_id);
    }
    return false;
  }

  /// Returns the offset of the last program association table between the video with `previous_id` and the frame at
  /// `frame_offset`, or else `frame_offset`.
  std::int64_t find_table_offset(std::int64_t frame_offset, int previous_id) {
    TransportReader reader(source_, packet_size_, {frame_offset - margin_size, frame_offset});
    std::int64_t offset = frame_offset;
    while (const std::optional<TransportPacket> packet = reader.read_packet()) {
      if (packet->packet_id == 0) {
        offset = packet->offset;
      } else if (packet->packet_id == previous_id || packet->begins_video()) {
        offset = frame_offset;
      }
    }
    return offset;
  }

  /// Returns nullopt if `range` has no picture.
  std::optional<PartStreams> probe_streams(ByteRange range) {
    source_.trim();
    try {
      const SourceLayout layout;
      // This throws unless the video has a keyframe.
      const Demuxer demuxer(source_, layout, range);
      FormatInput input(source_, range);
      open_input(input, format_);
      const PartStreams streams(input);
      return streams.pixel_count > 0 ? std::optional(streams) : std::nullopt;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::unsupported_media) {
        throw;
      }
      return std::nullopt;
    }
  }

  BlockCache& source_;
  const AVInputFormat& format_;
  const PartStreams first_streams_;
  std::int64_t packet_size_ = 0;
  /// The video streams of the part that the search has reached. A multiplex has several.
  std::set<VideoIdentity> current_videos_;
};

}  // namespace

StreamParts find_stream_parts(BlockCache& source, const SourceLayout& layout) {
  FormatInput input(source);
  const AVInputFormat* format = input.probe_format();
  if (format != av_find_input_format("mpegts")) {
    return {};
  }
  open_input(input, *format);
  const std::span jumps = layout.timestamp_jumps;
  std::set<std::int64_t> jump_offsets = layout.corrections.part_end_offsets;
  for (const TimestampJump& jump : jumps.first(std::min(jumps.size(), maximum_jump_count))) {
    jump_offsets.insert(jump.position.offset);
  }
  return PartSearch(input).find_parts(jump_offsets);
}

}  // namespace playhead
