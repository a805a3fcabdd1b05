#pragma once

#include <functional>

#include "core/bytes.hpp"
#include "media/container/libav.hpp"

namespace playhead {

/// Returns an uninitialized yuv420p frame.
Frame allocate_video_frame(int width, int height);
Frame make_black_frame();

template <typename Sample>
Sample* get_row(const AVFrame& frame, int plane, int row) {
  return reinterpret_cast<Sample*>(frame.data[plane] + std::ptrdiff_t{row} * frame.linesize[plane]);
}

/// Both return a context that is not open yet. `codec` replaces that of `stream`.
CodecContext allocate_decoder(const AVStream& stream, std::optional<AVCodecID> codec = std::nullopt);
CodecContext allocate_encoder(const char* name);

/// `options` is a comma-separated list of "key=value".
void open_codec(AVCodecContext& context, const std::string& options = "");
void set_libav_options(void* object, const std::string& options);

/// The result shares the memory of `packet`.
Bytes share_packet_data(Packet packet);

/// Passes the packets that become ready to `on_packet`. A null `frame` ends the input.
void encode_frame(AVCodecContext& encoder, const AVFrame* frame, const std::function<void(Packet)>& on_packet);

}  // namespace playhead
