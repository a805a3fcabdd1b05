#include "media/container/audio/aac_verifier.hpp"

#include "core/base64.hpp"

namespace playhead {

bool AacVerifier::verify_frame(std::string_view data) {
  if (!decoder_) {
    decoder_.reset(avcodec_alloc_context3(avcodec_find_decoder(AV_CODEC_ID_AAC)));
    decoder_->err_recognition = AV_EF_EXPLODE;
    set_extradata(*decoder_, decode_base64(format_.configuration));
    check_libav_call(avcodec_open2(decoder_.get(), nullptr, nullptr), "open the AAC decoder",
                     ErrorCode::source_damaged);
  }
  const Frame frame(av_frame_alloc());
  const bool is_intact = avcodec_send_packet(decoder_.get(), make_packet(data).get()) == 0 &&
                         avcodec_receive_frame(decoder_.get(), frame.get()) == 0 &&
                         frame->nb_samples == format_.frame_size && frame->sample_rate == format_.sample_rate &&
                         frame->ch_layout.nb_channels == channel_count_ &&
                         avcodec_receive_frame(decoder_.get(), frame.get()) == AVERROR(EAGAIN);
  if (!is_intact) {
    decoder_.reset();
  }
  return is_intact;
}

}  // namespace playhead
