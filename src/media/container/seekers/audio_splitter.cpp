#include "media/container/seekers/audio_splitter.hpp"

#include <algorithm>
#include <array>

extern "C" {
#include <libavcodec/ac3_parser.h>
}

#include "core/byte_order.hpp"
#include "media/container/seekers/aligned_audio.hpp"

namespace playhead {
namespace {

/// Each stands for the codecs that have its sync word, its parser and its decoder.
constexpr std::array codec_families{AV_CODEC_ID_EAC3, AV_CODEC_ID_MP3, AV_CODEC_ID_AAC, AV_CODEC_ID_AAC_LATM,
                                    AV_CODEC_ID_DTS};
constexpr std::size_t header_size = 10;
/// Holds five frames of any of these codecs.
constexpr std::size_t recent_size = 16 << 10;
/// How many frame boundaries identify a codec in the recent bytes, and from the first byte of a payload. Random bytes
/// have a header at one offset in 2,000.
constexpr int unaligned_boundary_count = 5;
constexpr int aligned_boundary_count = 2;
/// How many consecutive frames identify a codec without sync words. One payload of random bytes in 4,000 resembles a
/// TrueHD frame, and about one in 200,000 that of another such codec.
constexpr std::size_t confirming_truehd_frame_count = 8;
constexpr std::size_t confirming_header_count = 2;
/// A Blu-ray stream alternates between TrueHD and the same sound in AC-3, whose frames last 32 ms. So it has changed
/// to TrueHD only after this duration, or this number of payloads, without another codec.
constexpr double minimum_truehd_duration_s = 0.2;
constexpr std::size_t minimum_truehd_payload_count = 240;

AVCodecID get_codec_family(AVCodecID codec) {
  if (codec == AV_CODEC_ID_AC3) {
    return AV_CODEC_ID_EAC3;
  }
  return codec == AV_CODEC_ID_MP1 || codec == AV_CODEC_ID_MP2 ? AV_CODEC_ID_MP3 : codec;
}

/// ISO/IEC 11172-3 and 13818-3, 2.4.2.3, for layers II and III.
std::size_t get_mpeg_frame_size(std::uint64_t header) {
  constexpr std::array<std::array<std::size_t, 16>, 3> kilobit_rates{
      {{0, 8, 16, 24, 32, 40, 48, 56, 64, 80, 96, 112, 128, 144, 160},
       {0, 32, 40, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320},
       {0, 32, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384}}};
  constexpr std::array<std::size_t, 3> sample_rates{44100, 48000, 32000};
  const bool is_mpeg1 = (header >> 19 & 1) != 0;
  const std::size_t layer = 4 - (header >> 17 & 3);
  const std::size_t rate_index = header >> 10 & 3;
  if (header >> 20 != 0xFFF || (layer != 2 && layer != 3) || rate_index >= sample_rates.size()) {
    return 0;
  }
  const std::size_t size = (is_mpeg1 || layer == 3 ? 144'000 : 288'000) *
                           kilobit_rates[is_mpeg1 ? 4 - layer : 0][header >> 12 & 15] / sample_rates[rate_index];
  return size == 0 ? 0 : size + (header >> 9 & 1);
}

/// Returns the size of the frame of `family` that begins with `header`, or 0 if none does. `header` must have at least
/// `header_size` bytes.
std::size_t get_frame_size(AVCodecID family, std::string_view header) {
  const std::uint64_t bits = std::uint64_t{parse_integer<4>(header)} << 32 | parse_integer<4>(header, 4);
  switch (family) {
    case AV_CODEC_ID_MP3:
      return get_mpeg_frame_size(bits >> 32);
    case AV_CODEC_ID_AAC:
      // ISO/IEC 14496-3, 1.A.2.2.
      return (bits >> 48 & 0xFFF6) == 0xFFF0 ? bits >> 21 & 0x1FFF : 0;
    case AV_CODEC_ID_AAC_LATM:
      // ISO/IEC 14496-3, 1.7.2.
      return bits >> 53 == 0x2B7 ? 3 + (bits >> 40 & 0x1FFF) : 0;
    case AV_CODEC_ID_DTS:
      // ETSI TS 102 114, 5.3.1.
      return bits >> 32 == 0x7FFE8001 ? 1 + (bits >> 4 & 0x3FFF) : 0;
    default:
      break;
  }
  if (bits >> 48 != 0x0B77) {
    return 0;
  }
  std::array<std::uint8_t, header_size + AV_INPUT_BUFFER_PADDING_SIZE> padded{};
  std::ranges::copy(header.substr(0, header_size), padded.begin());
  std::uint8_t bitstream_id = 0;
  std::uint16_t size = 0;
  return av_ac3_parse_header(padded.data(), header_size, &bitstream_id, &size) < 0 ? 0 : size;
}

/// Whether `data` begins with `count` boundaries of consecutive frames of `family`. Its end can be the last of them.
bool has_frame_boundaries(AVCodecID family, std::string_view data, int count) {
  for (; count > 0 && data.size() >= header_size; --count) {
    const std::size_t size = get_frame_size(family, data);
    if (size == 0 || (count > 1 && size > data.size())) {
      return false;
    }
    data.remove_prefix(std::min(size, data.size()));
  }
  return count <= (data.empty() ? 1 : 0);
}

/// Whether a frame of `family` begins `payload`, or follows in it on one that begins earlier in `recent_bytes`.
bool continues_family(AVCodecID family, std::string_view payload, std::string_view recent_bytes) {
  bool continues = has_frame_boundaries(family, payload, 1);
  for (std::size_t offset = recent_bytes.size() - payload.size(); !continues && offset-- > 0;) {
    const std::string_view data = recent_bytes.substr(offset);
    continues = has_frame_boundaries(family, data, 2) && get_frame_size(family, data) + payload.size() > data.size();
  }
  return continues;
}

/// Returns the family of the frames that begin `payload`, or else of the last run of frames in `recent_bytes`.
std::optional<AVCodecID> identify_family(std::string_view payload, std::string_view recent_bytes) {
  const auto find_family = [](std::string_view data, int boundary_count) {
    const auto* family = std::ranges::find_if(
        codec_families, [&](AVCodecID candidate) { return has_frame_boundaries(candidate, data, boundary_count); });
    return family == codec_families.end() ? std::nullopt : std::optional(*family);
  };
  std::optional<AVCodecID> family = find_family(payload, aligned_boundary_count);
  for (std::size_t offset = recent_bytes.size(); !family && offset-- > 0;) {
    family = find_family(recent_bytes.substr(offset), unaligned_boundary_count);
  }
  return family;
}

}  // namespace

bool AudioSplitter::supports_codec(AVCodecID codec) {
  return is_aligned_codec(codec) || std::ranges::count(codec_families, get_codec_family(codec)) > 0;
}

AudioSplitter::AudioSplitter(const AVCodecParameters& initial_codec, OpusChannelFinder opus_channels)
    : initial_codec_(initial_codec), opus_channels_(opus_channels) {
  open_parser({initial_codec.codec_id});
}

void AudioSplitter::add_payload(const AVPacket& payload, std::deque<Packet>& frames) {
  const std::string_view data = get_packet_data(payload);
  const AVCodecID family = identify_payload(data);
  if (family != pending_codec_) {
    if (is_pending_codec_confirmed() && has_frame_boundaries(AV_CODEC_ID_EAC3, data, aligned_boundary_count)) {
      pending_payloads_.clear();
    }
    release_pending_payloads(frames);
  }
  if (family == codec_ || !is_aligned_codec(family)) {
    split_payload(payload, family, frames);
    return;
  }
  pending_codec_ = family;
  pending_payloads_.emplace_back(av_packet_clone(&payload));
  pending_frame_count_ += split_aligned_frames(data, family).value_or(AlignedFrames()).frames.size();
  const auto first_time_s = get_packet_time_s(*pending_payloads_.front());
  if (is_pending_codec_confirmed() &&
      (family != AV_CODEC_ID_TRUEHD || pending_payloads_.size() == minimum_truehd_payload_count ||
       (first_time_s && get_packet_time_s(payload) > *first_time_s + minimum_truehd_duration_s))) {
    release_pending_payloads(frames);
  }
}

void AudioSplitter::flush(std::deque<Packet>& frames) {
  release_pending_payloads(frames);
  if (parser_) {
    parse_bytes({}, frames);
  }
}

AVCodecID AudioSplitter::identify_payload(std::string_view data) {
  recent_bytes_.erase(0, recent_bytes_.size() - std::min(recent_bytes_.size(), recent_size)).append(data);
  const AVCodecID previous_family = get_codec_family(codec_);
  const bool has_sync_words = !is_aligned_codec(previous_family);
  if (has_sync_words && has_frame_boundaries(previous_family, data, aligned_boundary_count)) {
    return previous_family;
  }
  if (const auto aligned = split_aligned_frames(data, previous_family)) {
    return aligned->codec == AV_CODEC_ID_TRUEHD ? identify_family(data, {}).value_or(aligned->codec) : aligned->codec;
  }
  return has_sync_words && continues_family(previous_family, data, recent_bytes_)
             ? previous_family
             : identify_family(data, recent_bytes_).value_or(previous_family);
}

bool AudioSplitter::is_pending_codec_confirmed() const {
  return pending_frame_count_ >=
         (pending_codec_ == AV_CODEC_ID_TRUEHD ? confirming_truehd_frame_count : confirming_header_count);
}

void AudioSplitter::release_pending_payloads(std::deque<Packet>& frames) {
  const AVCodecID family = is_pending_codec_confirmed() ? pending_codec_ : get_codec_family(codec_);
  pending_frame_count_ = 0;
  for (const Packet& payload : std::exchange(pending_payloads_, {})) {
    split_payload(*payload, family, frames);
  }
}

void AudioSplitter::split_payload(const AVPacket& payload, AVCodecID family, std::deque<Packet>& frames) {
  std::string_view data = get_packet_data(payload);
  const AVCodecID codec = family == get_codec_family(initial_codec_.codec_id) ? initial_codec_.codec_id : family;
  const int opus_channel_count = codec == AV_CODEC_ID_OPUS ? opus_channels_.find_channel_count(payload.pos) : 0;
  if (codec != codec_ || opus_channel_count != opus_channel_count_) {
    if (parser_) {
      parse_bytes({}, frames);
    }
    open_parser({codec, opus_channel_count});
    recent_bytes_ = data;
  }
  av_packet_unref(properties_.get());
  check_libav_call(av_packet_copy_props(properties_.get(), &payload), "copy a packet");
  if (!parser_) {
    split_lpcm(data, frames);
  }
  while (parser_ && !data.empty()) {
    data.remove_prefix(parse_bytes(data, frames));
  }
}

void AudioSplitter::open_parser(AudioCodec codec) {
  codec_ = codec.id;
  opus_channel_count_ = codec.channel_count;
  parser_.reset(av_parser_init(codec_));
  const bool is_lpcm = codec_ == AV_CODEC_ID_PCM_BLURAY || codec_ == AV_CODEC_ID_S302M;
  check_libav_call(parser_ || is_lpcm ? 0 : AVERROR(ENOMEM), "open an audio parser");
  context_ = codec.allocate_context();
  if (codec_ == AV_CODEC_ID_OPUS && codec.matches_parameters(initial_codec_) && initial_codec_.extradata_size > 0) {
    set_extradata(*context_, get_extradata(initial_codec_));
  }
}

void AudioSplitter::split_lpcm(std::string_view data, std::deque<Packet>& frames) {
  const AlignedFrames aligned = split_aligned_frames(data, codec_).value_or(AlignedFrames{codec_, {data}});
  for (const std::string_view frame_data : aligned.frames) {
    AVPacket& frame = append_frame(frame_data, frames);
    frame.pts = std::exchange(properties_->pts, AV_NOPTS_VALUE);
    frame.dts = std::exchange(properties_->dts, AV_NOPTS_VALUE);
    frame.pos = std::exchange(properties_->pos, -1);
    frame.duration = std::llround(get_lpcm_duration_s(codec_, frame_data) / av_q2d(frame.time_base));
  }
}

AVPacket& AudioSplitter::append_frame(std::string_view data, std::deque<Packet>& frames) const {
  AVPacket& frame = *frames.emplace_back(make_packet(data));
  frame.stream_index = properties_->stream_index;
  frame.time_base = properties_->time_base;
  frame.flags = AV_PKT_FLAG_KEY;
  // FFmpeg's TrueHD decoder needs the channel count that the parser has found.
  const AudioCodec codec{codec_, codec_ == AV_CODEC_ID_TRUEHD ? context_->ch_layout.nb_channels : opus_channel_count_};
  if (!codec.matches_parameters(initial_codec_)) {
    set_changed_codec(frame, codec);
  }
  return frame;
}

std::size_t AudioSplitter::parse_bytes(std::string_view data, std::deque<Packet>& frames) {
  std::uint8_t* frame_data = nullptr;
  int frame_size = 0;
  const int consumed_size = av_parser_parse2(
      parser_.get(), context_.get(), &frame_data, &frame_size, reinterpret_cast<const std::uint8_t*>(data.data()),
      static_cast<int>(data.size()), std::exchange(properties_->pts, AV_NOPTS_VALUE),
      std::exchange(properties_->dts, AV_NOPTS_VALUE), std::exchange(properties_->pos, -1));
  if (frame_size > 0) {
    AVPacket& frame = append_frame({reinterpret_cast<char*>(frame_data), static_cast<std::size_t>(frame_size)}, frames);
    frame.pts = parser_->pts;
    frame.dts = parser_->dts;
    frame.pos = parser_->pos;
    if (context_->sample_rate > 0) {
      frame.duration = av_rescale_q_rnd(parser_->duration, {1, context_->sample_rate}, frame.time_base, AV_ROUND_DOWN);
    }
  }
  return consumed_size;
}

}  // namespace playhead
