#include "media/container/demux/cluster_tail.hpp"

#include "media/container/audio/audio_packets.hpp"
#include "media/container/index/matroska_scan.hpp"

namespace playhead {
namespace {

/// The rounding errors of the timestamps in a lace add up.
constexpr double timestamp_tolerance_s = 0.004;
/// Where files have been joined, the audio or the video has a gap of up to a few frames.
constexpr double maximum_tail_gap_s = 0.1;
/// A short cluster or the leading frames of an open GOP may follow the tail.
constexpr double maximum_distance_s = 0.8;
/// Covers the AAC encoder's leading frames, and video that is stored ahead of its time.
constexpr double tail_margin_s = 0.11;
/// Bounds the search for the audio packet that follows a tail.
constexpr int maximum_following_packet_count = 200;
/// Muxers end a cluster at 5 MiB.
constexpr std::int64_t maximum_cluster_size = 8 << 20;
/// The header of a cluster, and the packets of other tracks that precede a track's first one in it, are smaller.
constexpr std::int64_t maximum_cluster_head_size = 64 << 10;
constexpr std::int64_t maximum_cluster_header_size = 64;

/// Returns the timestamp at which `packets` end, if all have one duration. Only the first of a lace may have a time.
std::optional<std::int64_t> extrapolate_end(std::span<const Packet> packets) {
  const auto last_timed = std::ranges::find_if(std::views::reverse(packets),
                                               [](const Packet& packet) { return packet->pts != AV_NOPTS_VALUE; });
  const std::int64_t last_index = packets.rend() - last_timed - 1;
  if (last_index < 1 || packets.front()->pts == AV_NOPTS_VALUE) {
    return std::nullopt;
  }
  return packets.front()->pts + av_rescale((*last_timed)->pts - packets.front()->pts, std::ssize(packets), last_index);
}

/// Returns the first audio packet of the cluster at `offset`, or none if it begins after `begin_s`.
std::vector<Packet> read_cluster_start(Demuxer& demuxer, const AVStream& stream, std::int64_t offset, double begin_s) {
  demuxer.seek_to_offset(offset);
  std::vector<Packet> packets;
  for (int count = 0; count < maximum_following_packet_count; ++count) {
    if (Packet packet = demuxer.read_packet(); !packet || packet->stream_index == stream.index) {
      if (packet && get_packet_time_s(*packet).value_or(begin_s + 1) <= begin_s) {
        packets.push_back(std::move(packet));
      }
      break;
    }
  }
  return packets;
}

/// Returns the audio of `blocks` and the first packet after them. It infers the cluster's timestamp from the audio, and
/// returns none unless that puts the video of `blocks` just before `end_s`, or shortly before it and on the frame grid.
std::vector<Packet> read_blocks(Demuxer& demuxer, const SourceLayout& layout, const AVStream& stream, ByteRange blocks,
                                double end_s) {
  demuxer.seek_to_block(blocks);
  std::vector<Packet> packets;
  std::optional<double> video_time_s;
  for (int following_count = 0; packets.empty() || packets.back()->pos < blocks.end;) {
    Packet packet = demuxer.read_packet();
    if (!packet || (packet->pos >= blocks.end && ++following_count > maximum_following_packet_count)) {
      return {};
    }
    if (packet->stream_index == stream.index) {
      packets.push_back(std::move(packet));
    } else if (packet->stream_index == demuxer.get_video_stream().index && packet->pos < blocks.end) {
      video_time_s = std::max(video_time_s, get_packet_time_s(*packet));
    }
  }
  const std::span tail = std::span(packets).first(packets.size() - 1);
  const std::optional<std::int64_t> tail_end = extrapolate_end(tail);
  if (!tail_end || !video_time_s || packets.back()->pts == AV_NOPTS_VALUE) {
    return {};
  }
  const std::int64_t shift = packets.back()->pts - *tail_end;
  const double before_end_s = end_s - *video_time_s - to_source_time_s(shift, stream);
  const double frame_duration_s = 1 / layout.frames_per_second;
  const bool is_on_grid = std::abs(std::remainder(before_end_s, frame_duration_s)) <= timestamp_tolerance_s;
  if (std::abs(before_end_s - frame_duration_s) > maximum_tail_gap_s &&
      (!is_on_grid || before_end_s <= 0 || before_end_s > maximum_distance_s)) {
    return {};
  }
  for (const Packet& packet : tail) {
    packet->pts = packet->dts = packet->pts == AV_NOPTS_VALUE ? packet->pts : packet->pts + shift;
    packet->flags |= estimated_time_flag;
  }
  return packets;
}

}  // namespace

double get_cluster_tail_duration_s(const AVStream& stream) {
  // mkvmerge laces 8 frames. A FLAC frame lasts up to 105 ms, and one of the other usual codecs up to 32 ms.
  const double lace_s = 8 * (stream.codecpar->codec_id == AV_CODEC_ID_FLAC ? 0.105 : 0.032);
  return lace_s + get_decoder_warmup_s(stream) + tail_margin_s;
}

ByteRange estimate_cluster_tail(const std::vector<SeekPoint>& keyframes, const SeekPoint& keyframe, double duration_s) {
  if (&keyframe == keyframes.data()) {
    return {keyframe.offset, keyframe.offset};
  }
  const SeekPoint& previous = *std::prev(&keyframe);
  const double fraction = std::min(duration_s / (keyframe.time_s - previous.time_s), 1.0);
  return {keyframe.offset - std::llround(fraction * static_cast<double>(keyframe.offset - previous.offset)),
          keyframe.offset};
}

std::vector<Packet> read_cluster_tail(Demuxer& demuxer, const SourceLayout& layout, const AVStream& stream,
                                      const SeekPoint& keyframe, double begin_s) {
  BlockCache& source = demuxer.get_source();
  for (const double factor : {1.0, 1.4, 2.0, 4.0}) {
    const double duration_s = factor * get_cluster_tail_duration_s(stream);
    const ByteRange tail = estimate_cluster_tail(demuxer.get_keyframes(), keyframe, duration_s);
    source.prefetch_range(tail.begin, tail.size());
    // A short cluster may lie between the tail's first blocks and the keyframe.
    const std::int64_t cluster = std::min(find_cluster(source, tail.begin), tail.end);
    std::vector<Packet> packets = read_cluster_start(demuxer, stream, cluster, begin_s);
    if (const ByteRange blocks = find_last_blocks(source, {tail.begin, cluster}); packets.empty() && !blocks.empty()) {
      packets = read_blocks(demuxer, layout, stream, blocks, keyframe.time_s);
    }
    if (!packets.empty() && get_packet_time_s(*packets.front()) <= begin_s) {
      return packets;
    }
  }
  return {};
}

std::vector<Packet> read_headless_cluster(const FormatInput& file, std::int64_t begin_offset, const AVPacket& next) {
  BlockCache& source = file.get_source();
  const auto has_cluster = [&source](ByteRange range) {
    return source.read_range(range).find(encode_cluster_id()) != std::string::npos;
  };
  const ByteRange head{std::max(next.pos - maximum_cluster_head_size, begin_offset), next.pos};
  if (next.pts == AV_NOPTS_VALUE || !has_cluster(head)) {
    return {};
  }
  const std::int64_t cluster = find_cluster(source, head.begin);
  const ByteRange blocks = find_last_blocks(source, {std::max(cluster - maximum_cluster_size, begin_offset), cluster});
  FormatInput input(source);
  if (blocks.empty() || has_cluster({blocks.begin - maximum_cluster_header_size, blocks.begin}) ||
      input.open_format(*file.get_format()->iformat, 0) < 0) {
    return {};
  }
  const Overlay header = make_cluster_header(blocks);
  seek_to_cluster(input, *list_streams(*input.get_format())[next.stream_index], header.offset, header);
  std::vector<Packet> packets;
  for (Packet packet = input.read_packet(); packet && packet->pos < blocks.end; packet = input.read_packet()) {
    if (packet->stream_index == next.stream_index) {
      packets.emplace_back(av_packet_clone(packet.get()));
    }
  }
  const std::optional<std::int64_t> end = extrapolate_end(packets);
  packets.resize(end ? packets.size() : 0);
  for (const Packet& packet : packets) {
    packet->pts = packet->dts = packet->pts == AV_NOPTS_VALUE ? packet->pts : packet->pts + next.pts - end.value_or(0);
  }
  return packets;
}

}  // namespace playhead
