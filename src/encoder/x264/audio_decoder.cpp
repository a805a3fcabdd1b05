#include "encoder/x264/audio_decoder.hpp"

#include "encoder/x264/codec.hpp"
#include "encoder/x264/frame_filter.hpp"

namespace playhead {
namespace {

/// The difference of two Matroska timestamps is wrong by up to 1 ms.
constexpr double timestamp_precision_s = 0.0015;
/// A smaller difference between a timestamp and the count of samples is jitter; a larger one is a gap or an overlap.
constexpr double maximum_jitter_s = 0.015;
constexpr int vorbis_frame_size_divisor = 64;

/// Resamples in integers, because the floating-point routines differ between processors.
std::string describe_filters(const AVFrame& frame) {
  std::array<char, 256> layout{};
  av_channel_layout_describe(&frame.ch_layout, layout.data(), layout.size());
  return fmt::format(
      "abuffer=sample_rate={}:sample_fmt={}:channel_layout={},"
      "aresample={}:ochl=stereo:osf=flt:tsf=s32p:async=1:min_hard_comp={},abuffersink",
      frame.sample_rate, frame.format, layout.data(), audio_sample_rate, maximum_jitter_s);
}

/// Returns the film time of the first sample of `frame`. If a rounded timestamp is about a whole number of frames from
/// the track's grid origin, rounding to that number recovers the precision that it lacks.
double get_frame_time_s(const AVFrame& frame, const SegmentContext& segment, const SourceTrack& track) {
  const AVStream& stream = segment.demuxer.get_stream(track.stream_index);
  const double rate = frame.sample_rate;
  const double origin_s = track.frame_grid_origin_s.value_or(0);
  double offset_s = to_source_time_s(frame.best_effort_timestamp, stream) - origin_s;
  const int frame_size = stream.codecpar->codec_id == AV_CODEC_ID_VORBIS ? vorbis_frame_size_divisor : frame.nb_samples;
  if (const double error_s = std::remainder(offset_s, frame_size / rate);
      track.frame_grid_origin_s && std::abs(error_s) < timestamp_precision_s) {
    offset_s -= error_s;
  }
  return (std::round(offset_s * rate) + std::round((origin_s - segment.layout.start_s) * rate)) / rate;
}

std::span<const Packet> select_packets(std::span<const Packet> packets, TimeWindow window) {
  auto first = packets.begin();
  auto end = first;
  for (; end != packets.end(); ++end) {
    const auto time_s = get_packet_time_s(**end);
    if (time_s >= window.end_s) {
      break;
    }
    if (time_s && *time_s <= window.begin_s) {
      first = end;
    }
  }
  return {first, end};
}

std::vector<Frame> decode_packets(const AVStream& stream, std::span<const Packet> packets) {
  const CodecContext decoder = allocate_decoder(stream);
  // Timestamps already account for the samples that a decoder would drop at its start.
  decoder->flags2 |= AV_CODEC_FLAG2_SKIP_MANUAL;
  open_codec(*decoder);
  std::vector<Frame> frames;
  for (const Packet& packet : packets) {
    // A damaged packet yields no frame.
    avcodec_send_packet(decoder.get(), packet.get());
    for (Frame frame(av_frame_alloc()); avcodec_receive_frame(decoder.get(), frame.get()) == 0;) {
      if (frame->ch_layout.order == AV_CHANNEL_ORDER_UNSPEC) {
        av_channel_layout_default(&frame->ch_layout, frame->ch_layout.nb_channels);
      }
      frames.push_back(std::exchange(frame, Frame(av_frame_alloc())));
    }
  }
  return frames;
}

}  // namespace

TimeWindow get_audio_window(const AVStream& stream, const SourceLayout& layout, SampleRange samples) {
  return {layout.start_s + static_cast<double>(samples.begin) / audio_sample_rate - get_decoder_warmup_s(stream),
          layout.start_s + static_cast<double>(samples.end) / audio_sample_rate + timestamp_precision_s};
}

std::vector<StereoSample> decode_audio(const SegmentContext& segment, const SourceTrack& track,
                                       std::span<const Packet> packets, SampleRange samples) {
  std::vector<StereoSample> output(samples.size());
  FrameFilter resampler([&](Frame frame) {
    if (const SampleRange overlap = samples.intersect({frame->pts, frame->pts + frame->nb_samples}); !overlap.empty()) {
      std::copy_n(reinterpret_cast<const StereoSample*>(frame->data[0]) + (overlap.begin - frame->pts), overlap.size(),
                  output.begin() + (overlap.begin - samples.begin));
    }
  });
  const AVStream& stream = segment.demuxer.get_stream(track.stream_index);
  std::optional<double> next_time_s;
  for (const Frame& frame :
       decode_packets(stream, select_packets(packets, get_audio_window(stream, segment.layout, samples)))) {
    if (frame->best_effort_timestamp != AV_NOPTS_VALUE) {
      const double time_s = get_frame_time_s(*frame, segment, track);
      if (!next_time_s || std::abs(time_s - *next_time_s) > maximum_jitter_s) {
        resampler.flush();
        next_time_s = time_s;
      }
    }
    if (next_time_s) {
      frame->pts = std::llround(*next_time_s * frame->sample_rate);
      *next_time_s += 1.0 * frame->nb_samples / frame->sample_rate;
      resampler.filter_frame(*frame, describe_filters(*frame));
    }
  }
  resampler.flush();
  return output;
}

}  // namespace playhead
