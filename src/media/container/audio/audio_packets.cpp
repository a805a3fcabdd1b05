#include "media/container/audio/audio_packets.hpp"

#include <deque>

#include "media/container/demux/backward_seek.hpp"
#include "media/container/demux/cluster_tail.hpp"

namespace playhead {
namespace {

/// An interleaved track has a gap where this much video, in time or in bytes, holds none of its packets.
constexpr double maximum_search_duration_s = 20;
constexpr double maximum_search_size = 64 << 20;
/// Packets without a timestamp follow the last one with a timestamp within this duration of video.
constexpr double trailing_search_duration_s = 0.25;
/// Outside a track's extent, its packets are found if they are stored at most this long after their video.
constexpr double maximum_audio_lag_s = 0.7;
/// The end of a track's extent is an estimate.
constexpr double extent_margin_s = 0.5;
/// This many video frames can be stored ahead of their time, by seconds if the frame rate is variable.
constexpr int maximum_reorder_depth = 4;
/// A damaged timestamp of a Matroska block shifts its whole lace, for which mkvmerge takes 8 packets.
constexpr std::size_t maximum_outlier_count = 16;
/// A step between timestamps is checked if it exceeds twice the previous step by this much.
constexpr double minimum_outlier_distance_s = 0.15;

/// Whether `codec` may be HE-AAC. A header need not signal that, but then states a core rate of at most 24 kHz.
bool may_have_band_replication(const AVCodecParameters& codec) {
  if (codec.codec_id != AV_CODEC_ID_AAC && codec.codec_id != AV_CODEC_ID_AAC_LATM) {
    return false;
  }
  // ISO/IEC 14496-3, 1.6.2.1: 5 bits of object type, which is FFmpeg's profile plus 1, and 4 bits of frequency index.
  const auto is_high_efficiency = [](int object_type) { return object_type == 5 || object_type == 29; };
  constexpr int frequency_index_24_khz = 6;
  const int configuration = codec.extradata_size < 2 ? 0 : codec.extradata[0] << 8 | codec.extradata[1];
  return is_high_efficiency(codec.profile + 1) || is_high_efficiency(configuration >> 11) ||
         (configuration >> 7 & 15) >= frequency_index_24_khz || codec.sample_rate <= 24000;
}

/// Passes packets on, without the timestamps that lie outside those of the packets before and after them.
class OutlierFilter {
 public:
  OutlierFilter(Packet first, const std::function<Packet()>& read_next) : read_next_(read_next) {
    queue_.push_back(std::move(first));
  }

  Packet read_packet() {
    const auto time_s = peek_packet(0) ? get_packet_time_s(*queue_.front()) : std::nullopt;
    if (time_s && is_outlier(*time_s, previous_time_s_.value_or(-std::numeric_limits<double>::infinity()))) {
      queue_.front()->pts = queue_.front()->dts = AV_NOPTS_VALUE;
    } else if (time_s) {
      previous_step_s_ = std::max(*time_s - previous_time_s_.value_or(*time_s), 0.0);
      previous_time_s_ = time_s;
    }
    Packet packet = std::move(queue_.front());
    queue_.pop_front();
    return packet;
  }

 private:
  /// Returns null at the end.
  const AVPacket* peek_packet(std::size_t index) {
    while (queue_.size() <= index) {
      queue_.push_back(queue_.empty() || queue_.back() ? read_next_() : nullptr);
    }
    return queue_[index].get();
  }

  bool is_outlier(double time_s, double previous_s) {
    const double step_s = time_s - previous_s;
    if (step_s >= -minimum_outlier_distance_s && step_s <= 2 * previous_step_s_ + minimum_outlier_distance_s) {
      return false;
    }
    double latest_s = time_s;
    for (std::size_t index = 1; index <= maximum_outlier_count; ++index) {
      if (!peek_packet(index)) {
        // No packet can follow to show that an early timestamp at the track's end is wrong.
        return step_s < 0;
      }
      const double next_s = get_packet_time_s(*queue_[index]).value_or(latest_s);
      const bool is_jump = std::abs(next_s - std::exchange(latest_s, next_s)) > minimum_outlier_distance_s;
      if (is_jump && next_s > previous_s && (step_s < 0 || next_s < time_s)) {
        return true;
      }
    }
    return false;
  }

  const std::function<Packet()>& read_next_;
  std::deque<Packet> queue_;
  std::optional<double> previous_time_s_;
  double previous_step_s_ = 0;
};

class AudioPacketReader {
 public:
  AudioPacketReader(Demuxer& demuxer, const SourceLayout& layout, const SourceTrack& track)
      : demuxer_(demuxer), layout_(layout), track_(track), stream_(demuxer.get_stream(track.stream_index)) {
    const double bytes_per_second =
        static_cast<double>(demuxer.get_source().get_size()) / (layout.end_s - layout.start_s);
    if (track.extent.is_interleaved) {
      search_duration_s_ = std::min(maximum_search_duration_s, maximum_search_size / bytes_per_second);
    }
  }

  /// Returns the first packet with a timestamp at a position that is early enough for `begin_s`.
  Packet seek_to_packet(double begin_s, double seek_time_s) {
    const AudioExtent& extent = track_.extent;
    if (!extent.is_interleaved && demuxer_.can_seek_to_offset()) {
      demuxer_.seek_to_offset(search_position(demuxer_, stream_, extent.first, extent.last, begin_s).offset);
      return read_timestamped_packet();
    }
    BackwardSeek seek(demuxer_, layout_, stream_, demuxer_.has_packet_index() ? begin_s : seek_time_s);
    std::optional<double> found_time_s;
    double limit_s = seek.get_time_s() - search_duration_s_;
    for (bool is_first_position = true;; is_first_position = false) {
      Packet packet = read_timestamped_packet(std::max(seek_time_s - seek.get_time_s(), 0.0));
      const auto time_s = packet ? get_packet_time_s(*packet) : std::nullopt;
      if (time_s != std::exchange(found_time_s, time_s)) {
        limit_s = seek.get_time_s() - search_duration_s_;
      }
      if ((time_s && *time_s <= std::max(begin_s, extent.first.time_s + timestamp_tolerance_s)) ||
          seek.get_time_s() < limit_s || seek.is_at_start()) {
        return packet;
      }
      if (is_first_position && enter_cluster_tail(begin_s, seek_time_s)) {
        return read_packet(search_duration_s_);
      }
      seek.step_back();
    }
  }

  /// Returns the next packet of the track, or null at the end of the file or after `duration_s` of video without one.
  /// The video before `gap_start_s` does not count.
  Packet read_packet(double duration_s, double gap_start_s = std::numeric_limits<double>::lowest()) {
    if (!tail_packets_.empty()) {
      Packet packet = std::move(tail_packets_.back());
      tail_packets_.pop_back();
      return packet;
    }
    std::optional<double> limit_s;
    int late_frame_count = 0;
    while (Packet packet = demuxer_.read_packet()) {
      if (packet->stream_index == stream_.index && packet->size > 0) {
        return packet;
      }
      if (const auto time_s = get_packet_time_s(*packet);
          time_s && packet->stream_index == demuxer_.get_video_stream().index) {
        limit_s = limit_s.value_or(std::max(*time_s, gap_start_s) + duration_s);
        if (time_s > limit_s && ++late_frame_count > maximum_reorder_depth) {
          break;
        }
      }
    }
    return nullptr;
  }

  /// Whether a packet of `window` is stored among the video of that time.
  bool has_packet_among_video(TimeWindow window, double seek_time_s) {
    const BackwardSeek seek(demuxer_, layout_, stream_, seek_time_s);
    std::optional<double> time_s;
    while (time_s < window.begin_s) {
      const Packet packet = read_packet(window.end_s + maximum_audio_lag_s - time_s.value_or(seek.get_time_s()));
      if (!packet) {
        return false;
      }
      time_s = std::max(time_s, get_packet_time_s(*packet));
    }
    return time_s < window.end_s;
  }

  double get_search_duration_s() const { return search_duration_s_; }

  /// Covers the rounding of a timestamp that has been stored as a number of seconds.
  static constexpr double timestamp_tolerance_s = 1e-6;

 private:
  bool enter_cluster_tail(double begin_s, double seek_time_s) {
    if (demuxer_.get_container() == Container::matroska && !demuxer_.get_keyframes().empty()) {
      const SeekPoint& keyframe = find_seek_point(demuxer_.get_keyframes(), seek_time_s);
      tail_packets_ = read_cluster_tail(demuxer_, layout_, stream_, keyframe, begin_s);
      std::ranges::reverse(tail_packets_);
    }
    return !tail_packets_.empty();
  }

  Packet read_timestamped_packet(double extra_duration_s = 0) {
    Packet packet = read_packet(search_duration_s_ + extra_duration_s);
    while (packet && !get_packet_time_s(*packet)) {
      packet = read_packet(search_duration_s_);
    }
    return packet;
  }

  Demuxer& demuxer_;
  const SourceLayout& layout_;
  const SourceTrack& track_;
  const AVStream& stream_;
  double search_duration_s_ = std::numeric_limits<double>::infinity();
  /// The packets that precede the demuxer's position, the first one last.
  std::vector<Packet> tail_packets_;
};

}  // namespace

double get_decoder_warmup_s(const AVStream& stream) {
  if (may_have_band_replication(*stream.codecpar)) {
    // The upper half of the spectrum is missing until an SBR header, which encoders repeat at least once a second.
    return maximum_decoder_warmup_s;
  }
  switch (stream.codecpar->codec_id) {
    case AV_CODEC_ID_AAC:
    case AV_CODEC_ID_AC3:
    case AV_CODEC_ID_EAC3:
    case AV_CODEC_ID_DTS:
    case AV_CODEC_ID_FLAC:
      // These overlap each transform with the previous one at most.
      return 0.015;
    case AV_CODEC_ID_MP2:
    case AV_CODEC_ID_MP3:
      // A stream can change its layer, and either decoder decodes both.
      // Up to 511 bytes of a frame are stored in earlier ones, which are nine at the lowest bit rate.
      return 0.35;
    case AV_CODEC_ID_WMAV1:
    case AV_CODEC_ID_WMAV2:
    case AV_CODEC_ID_WMAPRO:
    case AV_CODEC_ID_COOK:
      // These discard their first frames, which span packets.
      return 0.5;
    default:
      // Opus predicts band energies from earlier frames, TrueHD starts only at a major sync frame, and Vorbis outputs
      // nothing for its first packet.
      return av_get_exact_bits_per_sample(stream.codecpar->codec_id) >= 8 ? 0.015 : 0.125;
  }
}

std::vector<Packet> collect_audio_packets(Packet first, TimeWindow window, const std::function<Packet()>& read_next) {
  OutlierFilter filter(std::move(first), read_next);
  std::vector<Packet> packets;
  while (Packet packet = filter.read_packet()) {
    const auto time_s = get_packet_time_s(*packet);
    if (time_s && *time_s <= window.begin_s) {
      packets.clear();
    }
    packets.push_back(std::move(packet));
    if (time_s >= window.end_s) {
      break;
    }
  }
  return packets;
}

std::vector<Packet> read_next_audio_packets(Demuxer& demuxer, int stream_index, TimeWindow window,
                                            double maximum_lag_s) {
  const auto read_next = [&] {
    Packet packet = demuxer.read_packet();
    while (packet && (packet->stream_index != stream_index || packet->size == 0)) {
      packet = get_packet_time_s(*packet) > window.end_s + maximum_lag_s ? nullptr : demuxer.read_packet();
    }
    return packet;
  };
  return collect_audio_packets(read_next(), window, read_next);
}

std::vector<Packet> read_audio_packets(Demuxer& demuxer, const SourceLayout& layout, const SourceTrack& track,
                                       double seek_time_s, TimeWindow window) {
  const AudioExtent& extent = track.extent;
  if (extent.is_empty() || window.end_s < extent.first.time_s || window.begin_s - extent_margin_s > extent.end_s) {
    const SourceTrack unbounded_track{.stream_index = track.stream_index};
    return extent.is_estimated &&
                   AudioPacketReader(demuxer, layout, unbounded_track).has_packet_among_video(window, seek_time_s)
               ? read_audio_packets(demuxer, layout, unbounded_track, seek_time_s, window)
               : std::vector<Packet>();
  }
  AudioPacketReader reader(demuxer, layout, track);
  bool has_last_packet = false;
  const auto record_packet = [&](Packet packet) {
    if (const auto time_s = packet ? get_packet_time_s(*packet) : std::nullopt) {
      has_last_packet = *time_s >= extent.last.time_s - AudioPacketReader::timestamp_tolerance_s;
    }
    return packet;
  };
  // The first packet can precede a gap that ends within the window.
  return collect_audio_packets(record_packet(reader.seek_to_packet(window.begin_s, seek_time_s)), window, [&] {
    return record_packet(has_last_packet ? reader.read_packet(trailing_search_duration_s)
                                         : reader.read_packet(reader.get_search_duration_s(), seek_time_s));
  });
}

}  // namespace playhead
