#include "encoder/libav/fragment_muxer.hpp"

#include "encoder/libav/codec.hpp"
#include "encoder/libav/settings.hpp"

namespace playhead {
namespace {

Bytes close_output_buffer(AVFormatContext& format) {
  std::uint8_t* buffer = nullptr;
  const int size = avio_close_dyn_buf(std::exchange(format.pb, nullptr), &buffer);
  const std::unique_ptr<void, decltype(&av_free)> owner(buffer, av_free);
  return Bytes(std::string(buffer, buffer + size));
}

}  // namespace

FragmentMuxer::FragmentMuxer(const AVCodecContext& encoder, SegmentIndex index)
    : FragmentMuxer(encoder.time_base, index, [&encoder](AVStream& stream) {
        check_libav_call(avcodec_parameters_from_context(stream.codecpar, &encoder), "describe the output stream");
      }) {}

FragmentMuxer::FragmentMuxer(AVRational time_base, SegmentIndex index,
                             const std::function<void(AVStream&)>& describe_stream)
    : time_base_(time_base) {
  AVFormatContext* format = nullptr;
  check_libav_call(avformat_alloc_output_context2(&format, nullptr, "mp4", nullptr), "create the MP4 muxer");
  format_.reset(format);
  set_libav_options(format, fmt::format("{},fragment_index={}", muxer_options, index + 1));
  AVStream* stream = avformat_new_stream(format, nullptr);
  stream->time_base = time_base;
  describe_stream(*stream);
  check_libav_call(avio_open_dyn_buf(&format->pb), "allocate an output buffer");
  check_libav_call(avformat_write_header(format, nullptr), "write the init segment");
  init_segment_ = close_output_buffer(*format);
  check_libav_call(avio_open_dyn_buf(&format->pb), "allocate an output buffer");
}

void FragmentMuxer::write_packet(AVPacket& packet) {
  av_packet_rescale_ts(&packet, time_base_, format_->streams[0]->time_base);
  check_libav_call(av_write_frame(format_.get(), &packet), "write a packet");
}

Bytes FragmentMuxer::finish_fragment() {
  check_libav_call(av_write_frame(format_.get(), nullptr), "write a fragment");
  return close_output_buffer(*format_);
}

void FragmentMuxer::free_format_context(AVFormatContext** format) {
  close_output_buffer(**format);
  avformat_free_context(*format);
}

}  // namespace playhead
