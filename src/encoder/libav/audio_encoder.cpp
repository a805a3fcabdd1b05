#include "encoder/libav/audio_encoder.hpp"

#include <cstring>
#include <random>
#include <ranges>

#include "encoder/libav/audio_track_reader.hpp"
#include "encoder/libav/codec.hpp"
#include "encoder/libav/mp4_writer.hpp"
#include "encoder/libav/peak_limiter.hpp"
#include "encoder/libav/settings.hpp"

namespace playhead {
namespace {

/// The frames that let the encoder's rate control settle. Their packets are discarded.
constexpr int priming_frame_count = 7;
/// That of a tone with an amplitude of 0.3. The encoder saturates from about 0.45.
constexpr float loud_mean_square = 0.045F;
/// The peak amplitude of the dither relative to the root mean square of a frame, which puts it 49 dB below.
constexpr float dither_level = 0.006F;
/// The encoder's rate control winds up in silence, and needs this many frames of noise to recover before a loud one.
constexpr std::int64_t dither_lead_frame_count = 3;
constexpr float dither_lead_gain = 0.1F;
/// Only samples above this amplitude can exceed full scale after encoding.
constexpr float minimum_overload_amplitude = 0.5F;
constexpr int maximum_attempt_count = 3;

SampleRange add_join_margins(SampleRange samples) {
  return {samples.begin - leading_aac_frame_count * aac_frame_size,
          samples.end + trailing_aac_frame_count * aac_frame_size};
}

/// FFmpeg's AAC encoder refines its quantizer until it has spent its bits. On a loud, pure tone the quantizer then
/// saturates, unless faint noise takes those bits. The noise depends only on the frame, the next few and its position.
void dither_loud_frames(std::span<StereoSample> samples, std::int64_t first_sample) {
  float loud_level = 0;
  std::int64_t loud_offset = std::numeric_limits<int>::max();
  for (std::int64_t offset = std::ssize(samples) - aac_frame_size; offset >= 0; offset -= aac_frame_size) {
    const std::span frame = samples.subspan(offset, aac_frame_size);
    float mean_square = 0;
    for (const auto& [left, right] : frame) {
      mean_square += std::max(left * left, right * right) / aac_frame_size;
    }
    if (mean_square > loud_mean_square) {
      loud_level = std::sqrt(mean_square);
      loud_offset = offset;
    } else if (loud_offset - offset > dither_lead_frame_count * aac_frame_size) {
      continue;
    }
    const float scale = (offset == loud_offset ? 1 : dither_lead_gain) * dither_level * loud_level * 0x1p-31F;
    std::mt19937 random(first_sample + offset);
    for (float& value : frame | std::views::join) {
      value += scale * static_cast<float>(static_cast<std::int32_t>(random()));
    }
  }
}

/// Returns `samples` with their join margins.
std::vector<StereoSample> read_samples(const SegmentContext& segment, const SourceTrack& track, BlockCache* audio_file,
                                       SampleRange samples) {
  AudioTrackReader reader(segment, track, audio_file);
  const DecodedAudio decoded =
      reader.read_samples(add_join_margins(samples), add_join_margins({samples.end, samples.end}).begin, {});
  if (!decoded.has_sound) {
    reader.require_silence();
  }
  std::vector<StereoSample> output(decoded.samples.size() / 2);
  std::memcpy(output.data(), decoded.samples.data(), std::span(output).size_bytes());
  limit_peaks(output, output);
  dither_loud_frames(output, add_join_margins(samples).begin);
  return output;
}

/// Returns the frame at `offset` in `samples`. Before their beginning it mirrors them, which gives priming frames of
/// the same spectrum without reading earlier source bytes.
Frame make_audio_frame(const std::vector<StereoSample>& samples, std::int64_t offset) {
  Frame frame(av_frame_alloc());
  frame->format = AV_SAMPLE_FMT_FLTP;
  frame->nb_samples = aac_frame_size;
  av_channel_layout_default(&frame->ch_layout, 2);
  check_libav_call(av_frame_get_buffer(frame.get(), 0), "allocate an audio frame");
  for (const int channel : {0, 1}) {
    for (int index = 0; index < aac_frame_size; ++index) {
      reinterpret_cast<float*>(frame->data[channel])[index] =
          samples[std::abs(offset + index) % samples.size()][channel];
    }
  }
  return frame;
}

/// Returns packets whose times count from the first of `samples`. Those before it hold the priming frames.
std::vector<Packet> encode_frames(AVCodecContext& encoder, const std::vector<StereoSample>& samples) {
  std::vector<Packet> packets;
  const auto add_packet = [&packets](Packet packet) { packets.push_back(std::move(packet)); };
  for (std::int64_t offset = -priming_frame_count * aac_frame_size; offset < std::ssize(samples);
       offset += aac_frame_size) {
    const Frame frame = make_audio_frame(samples, offset);
    frame->pts = offset;
    encode_frame(encoder, frame.get(), add_packet);
  }
  encode_frame(encoder, nullptr, add_packet);
  return packets;
}

/// Returns the first `sample_count` samples that a player gets from the result of encode_frames().
std::vector<StereoSample> decode_frames(const AVCodecContext& encoder, std::span<const Packet> packets,
                                        std::size_t sample_count) {
  const CodecContext decoder(avcodec_alloc_context3(avcodec_find_decoder(encoder.codec_id)));
  set_extradata(*decoder,
                {reinterpret_cast<const char*>(encoder.extradata), static_cast<std::size_t>(encoder.extradata_size)});
  decoder->flags2 |= AV_CODEC_FLAG2_SKIP_MANUAL;
  open_codec(*decoder);
  std::vector<StereoSample> samples;
  const Frame frame(av_frame_alloc());
  for (const Packet& packet : packets) {
    check_libav_call(avcodec_send_packet(decoder.get(), packet.get()), "decode the encoded audio");
    check_libav_call(avcodec_receive_frame(decoder.get(), frame.get()), "decode the encoded audio");
    for (int index = 0; packet->pts >= 0 && index < frame->nb_samples; ++index) {
      samples.push_back(
          {reinterpret_cast<float*>(frame->data[0])[index], reinterpret_cast<float*>(frame->data[1])[index]});
    }
  }
  samples.resize(sample_count);
  return samples;
}

bool exceeds_amplitude(std::span<const StereoSample> samples, float amplitude) {
  return std::ranges::any_of(samples | std::views::join, [=](float value) { return std::abs(value) > amplitude; });
}

/// `samples` are those of `range` with its join margins. Encoding raises the peaks of noise and of square waves, so
/// they are limited again where the result exceeds full scale.
Bytes encode_samples(SegmentIndex index, const Rendition& rendition, SampleRange range,
                     std::vector<StereoSample> samples) {
  std::vector<Packet> packets;
  for (int attempt = 1;; ++attempt) {
    const CodecContext encoder = open_aac_encoder(rendition);
    packets = encode_frames(*encoder, samples);
    if (attempt == maximum_attempt_count || !exceeds_amplitude(samples, minimum_overload_amplitude)) {
      break;
    }
    const std::vector<StereoSample> decoded = decode_frames(*encoder, packets, samples.size());
    if (!exceeds_amplitude(decoded, 1)) {
      break;
    }
    limit_peaks(samples, decoded);
  }
  std::vector<Mp4Sample> frames;
  for (Packet& packet : packets) {
    if (const std::int64_t time = add_join_margins(range).begin + packet->pts; range.contains(time)) {
      frames.push_back({share_packet_data(std::move(packet)), time, aac_frame_size});
    }
  }
  return write_audio_segment(index, frames);
}

}  // namespace

CodecContext open_aac_encoder(const Rendition& rendition) {
  CodecContext encoder = allocate_encoder("aac");
  encoder->sample_fmt = AV_SAMPLE_FMT_FLTP;
  encoder->sample_rate = audio_sample_rate;
  encoder->time_base = {1, audio_sample_rate};
  encoder->bit_rate = rendition.bits_per_second;
  av_channel_layout_default(&encoder->ch_layout, 2);
  open_codec(*encoder, aac_options);
  return encoder;
}

std::future<Bytes> start_audio_segment(const SegmentContext& segment, const Rendition& rendition,
                                       BlockCache* audio_file) {
  const SampleRange range{get_first_sample(segment.timeline, segment.index),
                          get_first_sample(segment.timeline, segment.index + 1)};
  std::vector<StereoSample> samples = read_samples(segment, segment.layout.tracks.at(rendition.id), audio_file, range);
  return std::async(std::launch::async, encode_samples, segment.index, rendition, range, std::move(samples));
}

}  // namespace playhead
