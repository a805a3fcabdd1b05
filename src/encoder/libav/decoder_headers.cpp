#include "encoder/libav/decoder_headers.hpp"

#include "encoder/libav/audio_decoder.hpp"
#include "encoder/libav/video_decoder.hpp"
#include "media/container/index/header_history.hpp"

namespace playhead {

StreamHeaders find_video_headers(const Demuxer& demuxer, const SourceLayout& layout, const AVPacket& keyframe,
                                 bool needs_verification) {
  if (get_part_stream(keyframe)) {
    return {};
  }
  const AVCodecParameters& codec = *demuxer.get_video_stream().codecpar;
  StreamHeaders headers = find_stream_headers(layout.video_headers, keyframe.pos);
  if (layout.has_all_headers || !(layout.has_in_band_headers || needs_verification) || !can_have_header_units(codec) ||
      has_sequence_header(codec, keyframe)) {
    return headers;
  }
  const auto is_decodable = [&layout](const Demuxer& reader, const StreamHeaders& candidate, const AVPacket& packet) {
    VideoDecoder decoder(reader, layout, candidate, std::numeric_limits<std::int64_t>::min(), DecodingMode::parallel);
    decoder.show_unrecovered_frames();
    decoder.decode_packet(packet);
    decoder.drain();
    return decoder.has_intact_first_frame();
  };
  return search_stream_headers(demuxer, layout, keyframe, std::move(headers), is_decodable);
}

StreamHeaders find_audio_headers(const Demuxer& demuxer, const SourceLayout& layout, const SourceTrack& track,
                                 std::span<const Packet> packets) {
  if (packets.empty()) {
    return {};
  }
  StreamHeaders headers = find_stream_headers(track.headers, packets.front()->pos);
  if (track.audio_file || layout.has_all_headers) {
    return headers;
  }
  const AVStream& stream = demuxer.get_initial_stream(track.stream_index);
  const auto is_decodable = [&stream](const Demuxer& /*reader*/, StreamHeaders candidate, const AVPacket& packet) {
    if (!needs_program_config(*stream.codecpar, packet)) {
      return true;
    }
    candidate.update_from_packet(*stream.codecpar, packet);
    const CodecContext decoder = open_audio_decoder(stream, candidate, packet);
    const Frame frame(av_frame_alloc());
    return decoder && avcodec_send_packet(decoder.get(), &packet) >= 0 &&
           avcodec_receive_frame(decoder.get(), frame.get()) >= 0;
  };
  return search_stream_headers(demuxer, layout, *packets.front(), std::move(headers), is_decodable);
}

}  // namespace playhead
