#include "encoder/libav/alternate_audio_encoder.hpp"

#include <algorithm>
#include <cmath>
#include <optional>
#include <vector>

#include "core/base64.hpp"
#include "encoder/libav/audio_track_reader.hpp"
#include "encoder/libav/codec.hpp"
#include "encoder/libav/mp4_writer.hpp"
#include "encoder/libav/settings.hpp"
#include "media/container/audio/aac_verifier.hpp"
#include "media/container/audio/alternate_audio.hpp"
#include "media/container/audio/dolby_audio.hpp"

namespace playhead {
namespace {

using FrameRange = Interval<std::int64_t>;

/// The fields of an AudioSampleEntry, which precede its boxes (ISO/IEC 14496-12, section 12.2.3).
constexpr std::size_t audio_entry_size = 28;

std::int64_t get_frame_time(const AlternateAudioFormat& format, std::int64_t number) {
  return format.first_sample + number * format.frame_size;
}

/// Rounds like get_first_sample().
std::int64_t get_first_frame_number(const AlternateAudioFormat& format, const Timeline& timeline, SegmentIndex index) {
  const double position =
      (timeline.get_segment_start_s(index) * format.sample_rate - static_cast<double>(format.first_sample)) /
      format.frame_size;
  return index.value == 0 ? 0 : std::llround(index < timeline.get_end() ? std::floor(position) : std::ceil(position));
}

/// A layout that the mixer lacks becomes 5.1, to which a decoder of AC-3 can change at any frame.
CodecContext open_encoder(const Rendition& rendition, const AlternateAudioFormat& format) {
  const char* dolby_name = rendition.codecs == "ec-3" ? "eac3" : "ac3";
  CodecContext encoder = allocate_encoder(is_aac(format) ? "aac" : dolby_name);
  encoder->sample_fmt = AV_SAMPLE_FMT_FLTP;
  encoder->sample_rate = format.sample_rate;
  encoder->time_base = {1, format.sample_rate};
  av_channel_layout_default(&encoder->ch_layout, rendition.channel_count <= 2 ? rendition.channel_count : 6);
  encoder->bit_rate = rendition.is_copied_audio ? get_filling_bit_rate(rendition) : rendition.bits_per_second;
  open_codec(*encoder, is_aac(format) ? aac_options : "");
  return encoder;
}

/// Returns a frame with the interleaved `samples` from `offset` on, and silence outside them.
Frame make_audio_frame(const AVCodecContext& encoder, std::span<const float> samples, std::int64_t offset) {
  const int channel_count = encoder.ch_layout.nb_channels;
  Frame frame(av_frame_alloc());
  frame->format = encoder.sample_fmt;
  frame->nb_samples = encoder.frame_size;
  frame->pts = offset;
  av_channel_layout_copy(&frame->ch_layout, &encoder.ch_layout);
  check_libav_call(av_frame_get_buffer(frame.get(), 0), "allocate an audio frame");
  for (int channel = 0; channel < channel_count; ++channel) {
    auto* output = reinterpret_cast<float*>(frame->data[channel]);
    for (int index = 0; index < encoder.frame_size; ++index) {
      const std::int64_t position = (offset + index) * channel_count + channel;
      output[index] = position >= 0 && position < std::ssize(samples) ? std::clamp(samples[position], -1.0F, 1.0F) : 0;
    }
  }
  return frame;
}

/// Returns the `frame_count` packets from which a decoder makes the `samples` that follow the first `lead_size`.
std::vector<Bytes> encode_frames(AVCodecContext& encoder, std::span<const float> samples, std::int64_t lead_size,
                                 std::int64_t frame_count) {
  std::vector<Bytes> packets;
  const auto add_packet = [&](Packet packet) {
    if (packet->pts >= lead_size && std::ssize(packets) < frame_count) {
      packets.push_back(share_packet_data(std::move(packet)));
    }
  };
  // Each transform overlaps the previous frame by the encoder's delay.
  for (std::int64_t number = -1; number < frame_count; ++number) {
    const std::int64_t offset = lead_size + encoder.initial_padding + number * encoder.frame_size;
    encode_frame(encoder, make_audio_frame(encoder, samples, offset).get(), add_packet);
  }
  encode_frame(encoder, nullptr, add_packet);
  return packets;
}

std::vector<Bytes> transcode_frames(const SegmentContext& segment, const Rendition& rendition, BlockCache* audio_file,
                                    FrameRange frames) {
  const SourceTrack& track = segment.layout.get_track(rendition);
  const AlternateAudioFormat& format = track.alternate.value();
  const CodecContext encoder = open_encoder(rendition, format);
  // A new decoder's output is exact only after this lead.
  constexpr std::int64_t lead_size = aac_frame_size;
  const SampleRange samples{get_frame_time(format, frames.begin) - lead_size,
                            get_frame_time(format, frames.end) + encoder->initial_padding};
  const PcmFormat pcm{format.sample_rate, encoder->ch_layout.nb_channels};
  const DecodedAudio decoded = AudioTrackReader(segment, track, audio_file)
                                   .read_samples(samples, get_frame_time(format, frames.end) - lead_size, pcm);
  return encode_frames(*encoder, decoded.samples, lead_size, frames.size());
}

struct CopiedFrames {
  std::vector<Bytes> data;
  /// The last packet with a stored timestamp that does not follow the next segment's first.
  Packet last_timed_packet;
};

/// Takes `frames` from the consecutive `packets`. It takes none if a timestamp lies between two frames, because only a
/// decoder can shift the sound by a part of one.
CopiedFrames select_frames(std::vector<Packet> packets, const AVStream& stream, const AlternateAudioFormat& format,
                           const SourceLayout& layout, FrameRange frames) {
  CopiedFrames copies{std::vector<Bytes>(frames.size())};
  std::optional<std::int64_t> number;
  for (Packet& packet : packets) {
    if (const std::optional<double> time_s = get_packet_time_s(*packet); !time_s) {
      number = number ? std::optional(*number + 1) : std::nullopt;
    } else if ((packet->flags & estimated_time_flag) != 0) {
      number = round_to_audio_frame(format, layout, *time_s);
    } else if (number = find_audio_frame_number(format, layout, *time_s); !number) {
      return {std::vector<Bytes>(frames.size())};
    } else if (*number <= frames.end) {
      copies.last_timed_packet.reset(av_packet_clone(packet.get()));
    }
    if (number && frames.contains(*number) && can_copy_audio_packet(format, stream, *packet)) {
      copies.data[*number - frames.begin] = share_packet_data(std::move(packet));
    }
  }
  return copies;
}

/// Empties those of the AAC `frames` that do not decode.
void remove_undecodable_frames(std::span<Bytes> frames, const AlternateAudioFormat& format, int channel_count) {
  AacVerifier verifier(format, channel_count);
  for (Bytes& frame : frames) {
    if (!frame.empty() && !verifier.verify_frame(frame.view())) {
      frame = {};
    }
  }
}

}  // namespace

Bytes make_alternate_init_segment(const Rendition& rendition, const SourceLayout& layout) {
  const AlternateAudioFormat& format = layout.get_track(rendition).alternate.value();
  std::string configuration = decode_base64(format.configuration);
  Bytes aac_segment = write_init_segment(format.sample_rate, [&](AVStream& stream) {
    AVCodecParameters& codec = *stream.codecpar;
    codec.codec_type = AVMEDIA_TYPE_AUDIO;
    codec.codec_id = AV_CODEC_ID_AAC;
    codec.sample_rate = format.sample_rate;
    codec.frame_size = format.frame_size;
    codec.bit_rate = rendition.bits_per_second;
    av_channel_layout_default(&codec.ch_layout, rendition.channel_count);
    set_extradata(codec, configuration);
  });
  if (is_aac(format)) {
    return aac_segment;
  }
  if (!rendition.is_copied_audio) {
    const Bytes silence = encode_frames(*open_encoder(rendition, format), {}, 0, 1).at(0);
    configuration = parse_dolby_audio(silence.view()).value().configuration_box;
  }
  return edit_init_segment(aac_segment, rendition.codecs, "dby1", [&configuration](std::string_view entry) {
    return std::string(entry.substr(0, audio_entry_size)) + configuration;
  });
}

std::optional<std::int64_t> AlternateAudioEncoder::find_resume_offset(const SourceTrack& track, SegmentIndex index) {
  const auto position = track.audio_file ? std::nullopt : resume_positions_.find({track.stream_index, index});
  return position ? std::optional(position->offset) : std::nullopt;
}

std::vector<Bytes> AlternateAudioEncoder::copy_frames(const SegmentContext& segment, const SourceTrack& track,
                                                      BlockCache* audio_file, FrameRange frames) {
  const AlternateAudioFormat& format = track.alternate.value();
  const auto get_middle_s = [&](std::int64_t number) {
    return segment.layout.start_s +
           (static_cast<double>(get_frame_time(format, number)) + format.frame_size / 2.0) / format.sample_rate;
  };
  const TimeWindow window{get_middle_s(frames.begin), get_middle_s(frames.end - 2)};
  AudioTrackReader reader(segment, track, audio_file);
  const auto position = audio_file ? std::nullopt : resume_positions_.find({track.stream_index, segment.index});
  CopiedFrames copies;
  if (position) {
    constexpr double maximum_lag_s = 2;
    segment.demuxer.seek_to_packet(*position);
    copies = select_frames(read_next_audio_packets(segment.demuxer, track.stream_index, window, maximum_lag_s),
                           reader.get_stream(), format, segment.layout, frames);
  }
  if (!position || std::ranges::any_of(copies.data, &Bytes::empty)) {
    copies = select_frames(reader.read_packets(window), reader.get_stream(), format, segment.layout, frames);
  }
  if (!audio_file && copies.last_timed_packet) {
    if (const std::optional<PacketPosition> next = segment.demuxer.locate_packet(*copies.last_timed_packet)) {
      resume_positions_.insert({track.stream_index, segment.index + 1}, *next, 1);
    }
  }
  return std::move(copies.data);
}

Bytes AlternateAudioEncoder::make_segment(const SegmentContext& segment, const Rendition& rendition,
                                          BlockCache* audio_file) {
  const SourceTrack& track = segment.layout.get_track(rendition);
  const AlternateAudioFormat& format = track.alternate.value();
  const FrameRange frames{get_first_frame_number(format, segment.timeline, segment.index),
                          get_first_frame_number(format, segment.timeline, segment.index + 1)};
  std::vector<Bytes> packets =
      rendition.is_copied_audio ? copy_frames(segment, track, audio_file, frames) : std::vector<Bytes>(frames.size());
  if (is_aac(format) && (!is_scanned_ || track.is_damaged)) {
    remove_undecodable_frames(packets, format, rendition.channel_count);
  }
  if (const auto first_missing = std::ranges::find_if(packets, &Bytes::empty); first_missing != packets.end()) {
    const std::span remainder(first_missing, packets.end());
    const std::vector<Bytes> encoded =
        transcode_frames(segment, rendition, audio_file, {frames.end - std::ssize(remainder), frames.end});
    for (std::size_t index = 0; index < remainder.size(); ++index) {
      remainder[index] = remainder[index].empty() ? encoded.at(index) : remainder[index];
    }
  }
  std::vector<Mp4Sample> samples;
  for (std::int64_t number = frames.begin; Bytes& packet : packets) {
    // The first frame may begin just before the film.
    const std::int64_t time = std::max(get_frame_time(format, number), 0L);
    samples.push_back({std::move(packet), time, get_frame_time(format, ++number) - time});
  }
  return write_audio_segment(segment.index, samples);
}

}  // namespace playhead
