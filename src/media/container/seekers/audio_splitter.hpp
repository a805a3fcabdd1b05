#pragma once

#include <deque>

#include "media/container/audio/audio_codec.hpp"
#include "media/container/seekers/opus_channel_finder.hpp"

namespace playhead {

/// Splits the payloads of one audio stream of MPEG-TS that follow a seek into frames. Unlike libavformat, it follows a
/// change of the codec, which it recognizes by the frames' headers.
class AudioSplitter {
 public:
  static bool supports_codec(AVCodecID codec);

  /// `initial_codec` must outlive this.
  AudioSplitter(const AVCodecParameters& initial_codec, OpusChannelFinder opus_channels);

  /// Both append the frames that become complete to `frames`. See get_changed_codec().
  void add_payload(const AVPacket& payload, std::deque<Packet>& frames);
  void flush(std::deque<Packet>& frames);

 private:
  static void close_parser(AVCodecParserContext** parser) { av_parser_close(*parser); }

  AVCodecID identify_payload(std::string_view data);
  bool is_pending_codec_confirmed() const;
  /// Passes `pending_payloads_` on as data of `pending_codec_` if that is confirmed, or else of `codec_`.
  void release_pending_payloads(std::deque<Packet>& frames);
  void split_payload(const AVPacket& payload, AVCodecID family, std::deque<Packet>& frames);
  void open_parser(AudioCodec codec);
  void split_lpcm(std::string_view data, std::deque<Packet>& frames);
  AVPacket& append_frame(std::string_view data, std::deque<Packet>& frames) const;
  /// Returns the size of the prefix of `data` that the parser has consumed. Empty `data` ends the stream.
  std::size_t parse_bytes(std::string_view data, std::deque<Packet>& frames);

  const AVCodecParameters& initial_codec_;
  OpusChannelFinder opus_channels_;
  AVCodecID codec_ = AV_CODEC_ID_NONE;
  int opus_channel_count_ = 0;
  /// Null for LPCM.
  LibavPointer<AVCodecParserContext, close_parser> parser_;
  CodecContext context_;
  /// The stream of the latest payload, and those of its properties that have not been passed on yet.
  Packet properties_{av_packet_alloc()};
  /// The end of the payloads since the parser was opened.
  std::string recent_bytes_;
  /// The latest payloads, if they resemble frames of `pending_codec_`, which is not `codec_`.
  std::vector<Packet> pending_payloads_;
  AVCodecID pending_codec_ = AV_CODEC_ID_NONE;
  std::size_t pending_frame_count_ = 0;
};

}  // namespace playhead
