#include "encoder/libav/downmix.hpp"

#include <numbers>

namespace playhead {
namespace {

constexpr float half_power = std::numbers::sqrt2_v<float> / 2;

/// The gains of ITU-R BS.775, which are FFmpeg's too, and the like for the channels that it leaves out.
StereoSample get_stereo_gains(AVChannel channel) {
  switch (channel) {
    case AV_CHAN_FRONT_LEFT:
    case AV_CHAN_FRONT_LEFT_OF_CENTER:
    case AV_CHAN_STEREO_LEFT:
      return {1, 0};
    case AV_CHAN_FRONT_RIGHT:
    case AV_CHAN_FRONT_RIGHT_OF_CENTER:
    case AV_CHAN_STEREO_RIGHT:
      return {0, 1};
    case AV_CHAN_FRONT_CENTER:
      return {half_power, half_power};
    case AV_CHAN_LOW_FREQUENCY:
    case AV_CHAN_LOW_FREQUENCY_2:
      return {half_power / 2, half_power / 2};
    case AV_CHAN_BACK_LEFT:
    case AV_CHAN_SIDE_LEFT:
    case AV_CHAN_WIDE_LEFT:
    case AV_CHAN_SURROUND_DIRECT_LEFT:
    case AV_CHAN_TOP_FRONT_LEFT:
    case AV_CHAN_TOP_SIDE_LEFT:
    case AV_CHAN_TOP_BACK_LEFT:
    case AV_CHAN_BOTTOM_FRONT_LEFT:
      return {half_power, 0};
    case AV_CHAN_BACK_RIGHT:
    case AV_CHAN_SIDE_RIGHT:
    case AV_CHAN_WIDE_RIGHT:
    case AV_CHAN_SURROUND_DIRECT_RIGHT:
    case AV_CHAN_TOP_FRONT_RIGHT:
    case AV_CHAN_TOP_SIDE_RIGHT:
    case AV_CHAN_TOP_BACK_RIGHT:
    case AV_CHAN_BOTTOM_FRONT_RIGHT:
      return {0, half_power};
    default:
      // The other centre channels, and those without a position.
      return {0.5, 0.5};
  }
}

AVChannel get_channel(const AVChannelLayout& layout, int index) {
  if (layout.order != AV_CHANNEL_ORDER_UNSPEC) {
    return av_channel_layout_channel_from_index(&layout, index);
  }
  AVChannelLayout usual_layout{};
  av_channel_layout_default(&usual_layout, layout.nb_channels);
  return av_channel_layout_channel_from_index(&usual_layout, index);
}

/// In the order of FFmpeg's 5.1: left, right, centre, LFE, left surround, right surround.
using Gains = std::array<float, 6>;

/// Height channels join those below them. From 7.1 on, each side and back channel goes to its surround at -3 dB.
Gains get_surround_gains(const AVChannelLayout& layout, AVChannel channel) {
  const auto [left, right] = get_stereo_gains(channel);
  switch (channel) {
    case AV_CHAN_FRONT_CENTER:
    case AV_CHAN_TOP_FRONT_CENTER:
    case AV_CHAN_BOTTOM_FRONT_CENTER:
      return {0, 0, 1};
    case AV_CHAN_LOW_FREQUENCY:
    case AV_CHAN_LOW_FREQUENCY_2:
      return {0, 0, 0, 1};
    case AV_CHAN_BACK_LEFT:
    case AV_CHAN_BACK_RIGHT:
    case AV_CHAN_SIDE_LEFT:
    case AV_CHAN_SIDE_RIGHT: {
      const float gain = layout.nb_channels < 8 ? 1 / half_power : 1;
      return {0, 0, 0, 0, left * gain, right * gain};
    }
    case AV_CHAN_BACK_CENTER:
      return {0, 0, 0, 0, half_power, half_power};
    case AV_CHAN_SURROUND_DIRECT_LEFT:
    case AV_CHAN_SURROUND_DIRECT_RIGHT:
    case AV_CHAN_TOP_SIDE_LEFT:
    case AV_CHAN_TOP_SIDE_RIGHT:
    case AV_CHAN_TOP_BACK_LEFT:
    case AV_CHAN_TOP_BACK_RIGHT:
    case AV_CHAN_TOP_BACK_CENTER:
      return {0, 0, 0, 0, left, right};
    default:
      return {left, right};
  }
}

Gains get_gains(const AVChannelLayout& layout, int index, int output_count) {
  const AVChannel channel = get_channel(layout, index);
  const auto [left, right] = get_stereo_gains(channel);
  if (output_count == 1) {
    return {half_power * (left + right)};
  }
  return output_count == 2 ? Gains{left, right} : get_surround_gains(layout, channel);
}

/// `Sample` has the value `silence` at rest, and differs from that by `full_scale` at most.
template <typename Sample>
void mix_channels(const AVFrame& frame, float gain, const AVFrame& mixed, float full_scale, float silence = 0) {
  const bool is_planar = av_sample_fmt_is_planar(static_cast<AVSampleFormat>(frame.format)) != 0;
  const std::size_t stride = is_planar ? 1 : frame.ch_layout.nb_channels;
  for (int channel = 0; channel < frame.ch_layout.nb_channels; ++channel) {
    const Sample* input =
        reinterpret_cast<const Sample*>(frame.extended_data[is_planar ? channel : 0]) + (is_planar ? 0 : channel);
    const int output_count = mixed.ch_layout.nb_channels;
    const Gains gains = get_gains(frame.ch_layout, channel, output_count);
    for (int output_channel = 0; output_channel < output_count; ++output_channel) {
      float* output = reinterpret_cast<float*>(mixed.data[0]) + output_channel;
      const float channel_gain = gains.at(output_channel);
      for (std::ptrdiff_t index = 0; channel_gain != 0 && index < frame.nb_samples; ++index) {
        const float value = (static_cast<float>(input[index * stride]) - silence) * (gain / full_scale);
        output[index * output_count] += value * channel_gain;
      }
    }
  }
}

}  // namespace

Frame mix_audio_frame(const AVFrame& frame, int channel_count, float gain) {
  Frame mixed(av_frame_alloc());
  AVFrame& output = *mixed;
  output.format = AV_SAMPLE_FMT_FLT;
  output.nb_samples = frame.nb_samples;
  output.sample_rate = frame.sample_rate;
  av_channel_layout_default(&output.ch_layout, channel_count);
  check_libav_call(av_frame_get_buffer(&output, 0), "allocate an audio frame");
  std::fill_n(reinterpret_cast<float*>(output.data[0]), frame.nb_samples * channel_count, 0.0F);
  switch (av_get_packed_sample_fmt(static_cast<AVSampleFormat>(frame.format))) {
    case AV_SAMPLE_FMT_U8:
      mix_channels<std::uint8_t>(frame, gain, output, 0x1p7F, 0x1p7F);
      break;
    case AV_SAMPLE_FMT_S16:
      mix_channels<std::int16_t>(frame, gain, output, 0x1p15F);
      break;
    case AV_SAMPLE_FMT_S32:
      mix_channels<std::int32_t>(frame, gain, output, 0x1p31F);
      break;
    case AV_SAMPLE_FMT_S64:
      mix_channels<std::int64_t>(frame, gain, output, 0x1p63F);
      break;
    case AV_SAMPLE_FMT_DBL:
      mix_channels<double>(frame, gain, output, 1);
      break;
    default:
      mix_channels<float>(frame, gain, output, 1);
  }
  return mixed;
}

}  // namespace playhead
