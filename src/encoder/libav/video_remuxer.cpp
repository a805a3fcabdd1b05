#include "encoder/libav/video_remuxer.hpp"

#include "encoder/libav/fragment_muxer.hpp"
#include "media/container/backward_seek.hpp"

namespace playhead {
namespace {

/// Matroska rounds times to milliseconds, so a time this close to the frame grid is on it.
constexpr double grid_tolerance_s = 0.001;
constexpr std::int64_t maximum_segment_size = 60 << 20;

/// Stands in for a source of which only the header is needed.
class HeaderOnlySource final : public SourceReader {
 public:
  explicit HeaderOnlySource(std::int64_t size) : size_(size) {}

  std::int64_t get_size() const override { return size_; }
  std::size_t read(std::int64_t offset, std::span<char> /*buffer*/) override {
    throw std::logic_error(fmt::format("offset {} is not among the index's header blocks", offset));
  }

 private:
  std::int64_t size_;
};

/// A multiple of the frame rate's numerator, so that frames on the grid have whole times.
AVRational get_time_base(const Timeline& timeline) {
  constexpr std::int64_t minimum_ticks_per_second = 48'000;
  std::int64_t ticks_per_second = timeline.frame_rate_numerator;
  while (ticks_per_second < minimum_ticks_per_second) {
    ticks_per_second *= 2;
  }
  return {1, static_cast<int>(ticks_per_second)};
}

FragmentMuxer open_muxer(const AVStream& input, const Rendition& rendition, const Timeline& timeline,
                         SegmentIndex index) {
  return {get_time_base(timeline), index, [&](AVStream& output) {
            AVCodecParameters& codec = *output.codecpar;
            check_libav_call(avcodec_parameters_copy(&codec, input.codecpar), "describe the output stream");
            const std::string& name = rendition.codecs;
            codec.codec_tag = MKTAG(name.at(0), name.at(1), name.at(2), name.at(3));
            if (input.sample_aspect_ratio.num > 0) {
              codec.sample_aspect_ratio = input.sample_aspect_ratio;
            }
            output.sample_aspect_ratio = codec.sample_aspect_ratio;
            if (codec.codec_id == AV_CODEC_ID_VP9) {
              codec.format = name.ends_with(".10") ? AV_PIX_FMT_YUV420P10LE : AV_PIX_FMT_YUV420P;
            }
          }};
}

struct SegmentPackets {
  std::vector<Packet> packets;
  /// The source time of the next segment's first packet, or the end of the video.
  double end_s = 0;
};

/// Returns the first output frame at or after the presentation time of `packet`.
std::int64_t get_output_frame(const SegmentContext& segment, const AVPacket& packet) {
  const double time_s = to_source_time_s(packet.pts, segment.demuxer.get_video_stream());
  return (segment.layout.get_frame_number(time_s) + segment.layout.frame_step - 1) / segment.layout.frame_step;
}

/// The first packet for which this holds begins `segment` and ends the one before.
bool reaches_segment(const SegmentContext& segment, const AVPacket& packet) {
  const auto& [demuxer, layout, timeline, index] = segment;
  if (!timeline.is_seek_point(index)) {
    return index < timeline.get_end() && get_output_frame(segment, packet) >= segment.get_frames().begin;
  }
  // The timeline was cut at the keyframe's time in the index, rounded to an output frame. Other packets can be shown
  // between that cut and the keyframe.
  const AVStream& stream = demuxer.get_video_stream();
  const double time_s = demuxer.has_packet_index() ? demuxer.estimate_entry_time_s(stream, {.timestamp = packet.dts})
                                                   : to_source_time_s(packet.pts, stream);
  const double keyframe_time_s = find_seek_point(demuxer.get_keyframes(), segment.get_seek_time_s()).time_s;
  return (packet.flags & AV_PKT_FLAG_KEY) != 0 &&
         layout.get_frame_number(time_s) >= layout.get_frame_number(keyframe_time_s);
}

/// Returns nullopt if the demuxer may be past the segment's first packet.
std::optional<SegmentPackets> read_packets(const SegmentContext& segment, bool is_at_start, EncodeMonitor& monitor) {
  const auto& [demuxer, layout, timeline, index] = segment;
  const SegmentContext next_segment{demuxer, layout, timeline, index + 1};
  SegmentPackets result{.end_s =
                            layout.start_s + static_cast<double>(layout.video_frames.end) / layout.frames_per_second};
  std::int64_t size = 0;
  bool has_keyframe = is_at_start;
  while (Packet packet = demuxer.read_video_packet()) {
    monitor.report_progress(0);
    if (packet->pts == AV_NOPTS_VALUE) {
      continue;
    }
    // No packet before a keyframe is shown after it.
    if ((packet->flags & AV_PKT_FLAG_KEY) != 0 &&
        (get_output_frame(segment, *packet) <= segment.get_frames().begin || timeline.is_seek_point(index))) {
      has_keyframe = true;
    }
    const bool is_past_end = reaches_segment(next_segment, *packet);
    if (result.packets.empty() && !is_past_end && !reaches_segment(segment, *packet)) {
      continue;
    }
    if (!has_keyframe) {
      return std::nullopt;
    }
    if (is_past_end) {
      result.end_s = to_source_time_s(packet->pts, demuxer.get_video_stream());
      break;
    }
    size += packet->size;
    if (size > maximum_segment_size) {
      throw Error(ErrorCode::source_damaged,
                  fmt::format("segment {} of the source exceeds {} MiB", index, maximum_segment_size >> 20));
    }
    result.packets.push_back(std::move(packet));
  }
  return result;
}

}  // namespace

Bytes make_remuxed_init_segment(const MediaIndex& index) {
  ContainerState state = parse_container_state(index.container_state);
  HeaderOnlySource source(index.source_size);
  BlockCache cache(source, std::move(state.header_blocks));
  const Demuxer demuxer(cache, state.layout);
  return open_muxer(demuxer.get_video_stream(), *index.info.find_rendition(source_rendition), index.info.timeline, {})
      .get_init_segment();
}

Bytes remux_video_segment(const SegmentContext& segment, const Rendition& rendition, EncodeMonitor& monitor) {
  const auto& [demuxer, layout, timeline, index] = segment;
  const AVStream& stream = demuxer.get_video_stream();
  BackwardSeek seek(demuxer, layout, stream, segment.get_seek_time_s());
  std::optional<SegmentPackets> result;
  while (!(result = read_packets(segment, seek.is_at_start(), monitor))) {
    seek.step_back();
  }
  const auto& [packets, end_s] = *result;
  if (packets.empty()) {
    throw Error(ErrorCode::source_damaged, fmt::format("segment {} of the source has no {}; use another rendition",
                                                       index, timeline.is_seek_point(index) ? "keyframe" : "frame"));
  }

  const auto get_ticks = [&segment](double source_time_s) {
    const double time_s = source_time_s - segment.layout.start_s;
    const double grid_s = std::round(time_s * segment.layout.frames_per_second) / segment.layout.frames_per_second;
    return std::llround((std::abs(time_s - grid_s) <= grid_tolerance_s ? grid_s : time_s) *
                        get_time_base(segment.timeline).den);
  };
  // The decoding times run evenly from this segment's first presentation time to the next one's, so they never have a
  // gap or an overlap, whichever segment a player loads first.
  const std::int64_t count = std::ssize(packets);
  const std::int64_t begin = get_ticks(to_source_time_s(packets.front()->pts, stream));
  const std::int64_t duration = std::max<std::int64_t>(get_ticks(end_s) - begin, count);
  // The muxer wants no decoding time after its presentation time, and shifts them all until the first two are equal.
  const std::int64_t shift = duration + std::int64_t{10} * get_time_base(timeline).den;
  FragmentMuxer muxer = open_muxer(stream, rendition, timeline, index);
  for (std::int64_t number = 0; const Packet& packet : packets) {
    const std::int64_t offset = duration * number / count;
    packet->dts = begin + offset - shift;
    packet->pts = std::max<std::int64_t>(get_ticks(to_source_time_s(packet->pts, stream)), packet->dts);
    packet->duration = duration * ++number / count - offset;
    packet->stream_index = 0;
    packet->flags &= AV_PKT_FLAG_KEY;
    av_packet_free_side_data(packet.get());
    muxer.write_packet(*packet);
  }
  return muxer.finish_fragment();
}

}  // namespace playhead
