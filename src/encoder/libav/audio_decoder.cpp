#include "encoder/libav/audio_decoder.hpp"

#include "encoder/libav/audio_timing.hpp"
#include "encoder/libav/codec.hpp"
#include "encoder/libav/frame_filter.hpp"
#include "encoder/libav/lpcm_alignment.hpp"
#include "media/container/audio/audio_codec.hpp"

namespace playhead {
namespace {

/// The headroom of the integer resampler's input, in which the channels of 22.2 add up.
constexpr float downmix_headroom = 16;

/// Resamples in integers, because the floating-point routines differ between processors.
std::string describe_filters(const AVFrame& frame, PcmFormat format) {
  return fmt::format(
      "abuffer=sample_rate={}:sample_fmt=flt:channel_layout={}c,aresample={}:osf=flt:tsf=s32p:async=1:"
      "min_hard_comp={},abuffersink",
      frame.sample_rate, format.channel_count, format.sample_rate, minimum_gap_s);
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

/// Returns the extradata that `headers` have for the codec of `packet`, which may be empty.
std::string_view get_new_extradata(const StreamHeaders& headers, const AVPacket& packet) {
  if (const std::optional<AudioCodec> codec = get_changed_codec(packet)) {
    return codec->id == AV_CODEC_ID_AAC && !headers.units.empty() ? headers.units.front() : std::string_view();
  }
  return headers.extradata;
}

/// ISO/IEC 14496-3, 1.6.3.4. Band replication doubles this rate and the size of a frame.
int get_adts_sample_rate(const AVPacket& packet) {
  constexpr std::array<int, 16> rates{96000, 88200, 64000, 48000, 44100, 32000, 24000,
                                      22050, 16000, 12000, 11025, 8000,  7350};
  return rates[packet.data[2] >> 2 & 15];
}

/// Whether `packet`, an element of `packets`, is known to begin a Matroska lace, whose packets share one position.
bool has_stored_timestamp(const Packet& packet, std::span<const Packet> packets) {
  return &packet != packets.data() && (packet->pos < 0 || packet->pos != (*std::prev(&packet))->pos);
}

std::vector<AudioFrame> decode_packets(const AVStream& stream, StreamHeaders headers, std::span<const Packet> packets,
                                       int channel_count) {
  CodecContext decoder;
  std::optional<std::string> decoder_extradata;
  std::optional<AudioCodec> decoder_codec;
  std::vector<AudioFrame> frames;
  for (const Packet& packet : packets) {
    headers.update_from_packet(*stream.codecpar, *packet);
    const std::string_view new_extradata = get_new_extradata(headers, *packet);
    const std::string_view extradata = new_extradata.empty() ? get_extradata(*stream.codecpar) : new_extradata;
    if (const auto codec = get_changed_codec(*packet); extradata != decoder_extradata || codec != decoder_codec) {
      decoder_extradata = extradata;
      decoder_codec = codec;
      decoder = open_audio_decoder(stream, headers, *packet);
    }
    if (!decoder) {
      continue;
    }
    const Packet timed_packet = stream.codecpar->codec_id == AV_CODEC_ID_PCM_DVD && &packet == packets.data()
                                    ? align_lpcm_packet(packets)
                                    : Packet(av_packet_clone(packet.get()));
    if (!get_side_data(*packet, AV_PKT_DATA_NEW_EXTRADATA).empty()) {
      // A running decoder handles a new configuration less well than a new one, and resets itself for a repeated one.
      av_packet_free_side_data(timed_packet.get());
    }
    if ((packet->flags & estimated_time_flag) != 0) {
      timed_packet->pts = timed_packet->dts = AV_NOPTS_VALUE;
    }
    // A damaged packet yields no frame.
    avcodec_send_packet(decoder.get(), timed_packet.get());
    for (const Frame frame(av_frame_alloc()); avcodec_receive_frame(decoder.get(), frame.get()) == 0;) {
      // With extradata, the AAC decoder keeps the rate with which it was opened.
      if (needs_program_config(*stream.codecpar, *packet)) {
        frame->sample_rate = get_adts_sample_rate(*packet) * frame->nb_samples / static_cast<int>(aac_frame_size);
      }
      if (frame->sample_rate <= 0) {
        continue;
      }
      frames.push_back(
          {mix_audio_frame(*frame, channel_count, 1 / downmix_headroom), has_stored_timestamp(packet, packets)});
      frames.back().frame->time_base = packet->time_base;
      frames.back().frame->best_effort_timestamp = frame->best_effort_timestamp;
    }
  }
  return frames;
}

}  // namespace

TimeWindow get_audio_window(const AVStream& stream, const SourceLayout& layout, SampleRange samples, PcmFormat format,
                            std::span<const Packet> packets) {
  const bool has_changed_codec =
      std::ranges::any_of(packets, [](const Packet& packet) { return get_changed_codec(*packet).has_value(); });
  const double warmup_s = has_changed_codec ? maximum_decoder_warmup_s : get_decoder_warmup_s(stream);
  return {layout.start_s + static_cast<double>(samples.begin) / format.sample_rate - warmup_s,
          layout.start_s + static_cast<double>(samples.end) / format.sample_rate + timestamp_precision_s};
}

CodecContext open_audio_decoder(const AVStream& stream, const StreamHeaders& headers, const AVPacket& packet) {
  const std::optional<AudioCodec> changed_codec = get_changed_codec(packet);
  if (changed_codec && changed_codec->channel_count == AudioCodec::unknown_mapping) {
    throw Error(ErrorCode::source_damaged,
                "cannot decode the Opus audio: its program map table states no standard channel mapping");
  }
  CodecContext decoder = changed_codec ? changed_codec->allocate_context() : allocate_decoder(stream);
  decoder->pkt_timebase = stream.time_base;
  if (needs_program_config(*stream.codecpar, packet)) {
    decoder->sample_rate = get_adts_sample_rate(packet);
  }
  // Timestamps already account for the samples that a decoder would drop at its start.
  decoder->flags2 |= AV_CODEC_FLAG2_SKIP_MANUAL;
  const std::string_view extradata = get_new_extradata(headers, packet);
  if (!extradata.empty()) {
    set_extradata(*decoder, extradata);
  }
  try {
    open_codec(*decoder);
  } catch (const Error& error) {
    // Damaged bytes of a packet can look like a header.
    if (error.get_code() != ErrorCode::source_damaged || extradata.empty()) {
      throw;
    }
    return nullptr;
  }
  return decoder;
}

DecodedAudio decode_audio(const AVStream& stream, const SourceLayout& layout, const SourceTrack& track,
                          StreamHeaders headers, std::span<const Packet> packets, SampleRange samples, PcmFormat format,
                          std::optional<double> time_scale) {
  const int channel_count = format.channel_count;
  DecodedAudio output{std::vector<float>(samples.size() * channel_count)};
  FrameFilter resampler([&](Frame frame) {
    if (const SampleRange overlap = samples.intersect({frame->pts, frame->pts + frame->nb_samples}); !overlap.empty()) {
      output.has_sound = true;
      const auto* input = reinterpret_cast<const float*>(frame->data[0]) + (overlap.begin - frame->pts) * channel_count;
      std::transform(input, input + overlap.size() * channel_count,
                     output.samples.begin() + (overlap.begin - samples.begin) * channel_count,
                     [](float sample) { return sample * downmix_headroom; });
    }
  });
  const std::span selected = select_packets(packets, get_audio_window(stream, layout, samples, format, packets));
  for (const Packet& packet : std::span(packets.data(), selected.data())) {
    headers.update_from_packet(*stream.codecpar, *packet);
  }
  std::vector<AudioFrame> frames = decode_packets(stream, std::move(headers), selected, channel_count);
  output.time_scale = time_scale ? *time_scale : measure_time_scale(frames, track);
  assign_sample_times(frames, stream, layout, track, output.time_scale);
  for (const AudioFrame& audio : frames) {
    if (audio.is_discontinuous) {
      resampler.flush();
    }
    resampler.filter_frame(*audio.frame, describe_filters(*audio.frame, format));
  }
  resampler.flush();
  return output;
}

}  // namespace playhead
