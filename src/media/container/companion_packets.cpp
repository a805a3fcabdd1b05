#include "media/container/companion_packets.hpp"

#include "media/container/backward_seek.hpp"

namespace playhead {
namespace {

/// How far apart in time a video packet and its neighbour in the file are assumed to be at most.
constexpr double maximum_audio_skew_s = 1.5;
/// This many video frames can be stored ahead of their time, by seconds if the frame rate is variable.
constexpr int maximum_reorder_depth = 4;

/// Returns the next packet of `stream`, or null at the end of the file or once the video is past `limit_s`.
Packet read_stream_packet(Demuxer& demuxer, const AVStream& stream, double limit_s) {
  int late_frame_count = 0;
  while (Packet packet = demuxer.read_packet()) {
    if (packet->stream_index == stream.index && packet->size > 0) {
      return packet;
    }
    if (packet->stream_index == demuxer.get_video_stream().index && get_packet_time_s(*packet) > limit_s &&
        ++late_frame_count > maximum_reorder_depth) {
      break;
    }
  }
  return nullptr;
}

Packet read_timestamped_packet(Demuxer& demuxer, const AVStream& stream, double limit_s) {
  Packet packet = read_stream_packet(demuxer, stream, limit_s);
  while (packet && !get_packet_time_s(*packet)) {
    packet = read_stream_packet(demuxer, stream, limit_s);
  }
  return packet;
}

}  // namespace

double get_decoder_warmup_s(const AVStream& stream) {
  switch (stream.codecpar->codec_id) {
    case AV_CODEC_ID_OPUS:    // Predicts band energies from earlier frames.
    case AV_CODEC_ID_MP3:     // Stores part of a frame in earlier ones.
    case AV_CODEC_ID_TRUEHD:  // Starts only at a major sync frame.
    case AV_CODEC_ID_VORBIS:  // Outputs nothing for its first packet.
      return 0.125;
    default:  // Overlaps each transform with the previous one.
      return 0.015;
  }
}

std::vector<Packet> read_companion_packets(Demuxer& demuxer, const SourceLayout& layout, const AVStream& stream,
                                           double seek_time_s, TimeWindow window) {
  const double limit_s = window.end_s + maximum_audio_skew_s;
  BackwardSeek seek(demuxer, layout, stream, seek_time_s);
  Packet packet = read_timestamped_packet(demuxer, stream, limit_s);
  while ((!packet || get_packet_time_s(*packet) > window.begin_s) &&
         seek.get_time_s() > window.begin_s - maximum_audio_skew_s && seek.step_back()) {
    packet = read_timestamped_packet(demuxer, stream, limit_s);
  }
  std::vector<Packet> packets;
  while (packet) {
    const bool is_last = get_packet_time_s(*packet) >= window.end_s;
    packets.push_back(std::exchange(packet, is_last ? nullptr : read_stream_packet(demuxer, stream, limit_s)));
  }
  return packets;
}

}  // namespace playhead
