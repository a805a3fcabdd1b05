#include "media/container/audio/audio_codec.hpp"

#include <array>

namespace playhead {
namespace {

/// Returns the identification header (RFC 7845, 5.1) of the standard layout with `channel_count` channels.
std::string make_opus_header(int channel_count) {
  using namespace std::literals;
  // The mapping family, and for family 1 the stream count, the coupled stream count and the channel mapping.
  constexpr std::array mappings{"\0"sv,
                                "\0"sv,
                                "\1\2\1\0\2\1"sv,
                                "\1\2\2\0\1\2\3"sv,
                                "\1\3\2\0\4\1\2\3"sv,
                                "\1\4\2\0\4\1\2\3\5"sv,
                                "\1\4\3\0\4\1\2\3\5\6"sv,
                                "\1\5\3\0\6\1\2\3\4\5\7"sv};
  // Version 1, no pre-skip, 48 kHz and no gain.
  std::string header = "OpusHead\1"s + static_cast<char>(channel_count) + "\0\0\x80\xBB\0\0\0\0"s;
  return header.append(mappings.at(channel_count - 1));
}

}  // namespace

CodecContext AudioCodec::allocate_context() const {
  CodecContext context(avcodec_alloc_context3(avcodec_find_decoder(id)));
  check_libav_call(context ? 0 : AVERROR(ENOMEM), "allocate an audio codec");
  if (channel_count > 0) {
    av_channel_layout_default(&context->ch_layout, channel_count);
  }
  if (id == AV_CODEC_ID_OPUS) {
    context->sample_rate = 48'000;
    set_extradata(*context, make_opus_header(channel_count > 0 ? channel_count : 2));
  }
  return context;
}

std::optional<AudioCodec> get_changed_codec(const AVPacket& packet) {
  return packet.opaque_ref ? std::optional(*reinterpret_cast<const AudioCodec*>(packet.opaque_ref->data))
                           : std::nullopt;
}

void set_changed_codec(AVPacket& packet, AudioCodec codec) {
  check_libav_call(av_buffer_realloc(&packet.opaque_ref, sizeof(codec)), "allocate a packet's codec");
  std::construct_at(reinterpret_cast<AudioCodec*>(packet.opaque_ref->data), codec);
}

void update_changed_codec(AVPacket& packet, const AVCodecParameters& source, const AVCodecParameters& destination) {
  constexpr int maximum_channel_count = 8;
  const bool needs_channel_count = source.codec_id == AV_CODEC_ID_OPUS || source.codec_id == AV_CODEC_ID_TRUEHD;
  const AudioCodec codec = get_changed_codec(packet).value_or(AudioCodec{
      source.codec_id, needs_channel_count ? std::min(source.ch_layout.nb_channels, maximum_channel_count) : 0});
  av_buffer_unref(&packet.opaque_ref);
  if (!codec.matches_parameters(destination)) {
    set_changed_codec(packet, codec);
  }
}

}  // namespace playhead
