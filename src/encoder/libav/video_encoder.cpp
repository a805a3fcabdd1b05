#include "encoder/libav/video_encoder.hpp"

#include "encoder/libav/codec.hpp"
#include "encoder/libav/mp4_writer.hpp"
#include "media/container/video_bitstream.hpp"
#include "media/ladder.hpp"

namespace playhead {
namespace {

/// If this many frames show that the rate factor must rise by more than `maximum_initial_error`, the segment starts
/// again. Otherwise its first frames would be much better than the last ones of the preceding segment.
constexpr std::size_t first_frame_count = 3;
constexpr double maximum_initial_error = 1.5;
/// The decoder may lead by this many frames, which covers a second start of the encoder.
constexpr std::size_t maximum_task_count = 12;

}  // namespace

CodecContext open_x264_encoder(const Rendition& rendition, const Timeline& timeline, double rate_factor) {
  CodecContext encoder = allocate_encoder("libx264");
  encoder->width = rendition.width;
  encoder->height = rendition.height;
  encoder->sample_aspect_ratio = {1, 1};
  encoder->pix_fmt = AV_PIX_FMT_YUV420P;
  encoder->color_range = AVCOL_RANGE_MPEG;
  encoder->colorspace = AVCOL_SPC_BT709;
  encoder->color_primaries = AVCOL_PRI_BT709;
  encoder->color_trc = AVCOL_TRC_BT709;
  encoder->framerate = {static_cast<int>(timeline.frame_rate_numerator),
                        static_cast<int>(timeline.frame_rate_denominator)};
  encoder->time_base = av_inv_q(encoder->framerate);
  // The last byte of the codec string is the level.
  encoder->level = std::stoi(rendition.codecs.substr(rendition.codecs.size() - 2), nullptr, 16);
  encoder->thread_count = codec_thread_count;
  encoder->flags |= AV_CODEC_FLAG_GLOBAL_HEADER;
  const bool is_small = rendition.width * rendition.height <= maximum_small_picture_size;
  open_codec(*encoder,
             fmt::format("{}{},crf={}", x264_options, is_small ? x264_small_picture_parameters : "", rate_factor));
  return encoder;
}

VideoEncoder::VideoEncoder(const Rendition& rendition, const Timeline& timeline, SegmentIndex index,
                           Orientation orientation, QualityLimit limit, EncodeMonitor& monitor, SubtitleOverlay overlay)
    : rendition_(rendition),
      timeline_(timeline),
      index_(index),
      frames_{timeline.get_first_frame(index), timeline.get_first_frame(index + 1)},
      budget_size_(static_cast<double>(rendition.bits_per_second) / 8 * timeline.get_frame_time_s(frames_.size())),
      limit_(limit),
      monitor_(monitor),
      overlay_(std::move(overlay)),
      converter_(rendition.width, rendition.height, orientation, std::bind_front(&VideoEncoder::queue_frame, this)) {
  tasks_.emplace_back(std::async(std::launch::async, &VideoEncoder::start_encoder, this, limit.minimum_rate_factor));
}

void VideoEncoder::add_frame(const AVFrame& frame) {
  const Frame input(av_frame_clone(&frame));
  input->pts = input_frame_count_++;
  // x264 would copy closed captions, which a decoder may carry over from a frame that was skipped in the pre-roll.
  av_frame_remove_side_data(input.get(), AV_FRAME_DATA_A53_CC);
  converter_.convert_frame(*input);
}

EncodedVideo VideoEncoder::finish_segment() {
  converter_.flush();
  tasks_.back().get();
  submit_frame(nullptr);
  const int timescale = get_video_timescale(timeline_);
  const std::int64_t duration = timescale / timeline_.frame_rate_numerator * timeline_.frame_rate_denominator;
  std::vector<Mp4Sample> samples;
  samples.reserve(packets_.size());
  for (const Packet& packet : packets_) {
    samples.push_back({Bytes(replace_start_codes(get_packet_data(*packet))), packet->pts * duration, duration,
                       (packet->flags & AV_PKT_FLAG_KEY) != 0});
  }
  const Bytes segment = write_video_segment(index_, samples, timescale);
  return {segment, choose_retry_limit(static_cast<double>(segment.size()) / budget_size_)};
}

void VideoEncoder::report_progress() const {
  monitor_.report_progress(static_cast<double>(packet_count_) / static_cast<double>(frames_.size()));
}

void VideoEncoder::start_encoder(double rate_factor) {
  encoder_.reset();
  encoder_ = open_x264_encoder(rendition_, timeline_, rate_factor);
  controller_.emplace(frames_.size(), budget_size_, rate_factor, limit_.minimum_rate_factor);
  packets_.clear();
}

void VideoEncoder::queue_frame(std::future<Frame> frame) {
  if (tasks_.size() == maximum_task_count) {
    tasks_.front().get();
    tasks_.pop_front();
  }
  const auto run_task = [this](std::future<Frame> converted, std::shared_future<void> previous) {
    Frame input = converted.get();
    // Releasing it keeps the tasks of a whole segment from forming a chain.
    std::exchange(previous, {}).get();
    encode_filtered_frame(std::move(input));
  };
  tasks_.emplace_back(std::async(std::launch::async, run_task, std::move(frame), tasks_.back()));
}

void VideoEncoder::encode_filtered_frame(Frame frame) {
  frame->pts = frames_.begin + filtered_frame_count_++;
  overlay_.draw_cues(*frame, std::llround(1000 * timeline_.get_frame_time_s(frame->pts)));
  // x264 would keep the source's frame type.
  frame->pict_type = AV_PICTURE_TYPE_NONE;
  submit_frame(frame.get());
  if (!first_frames_) {
    return;
  }
  first_frames_->push_back(std::move(frame));
  if (packets_.size() < first_frame_count) {
    return;
  }
  if (const double rate_factor = controller_->estimate_constant_rate_factor();
      rate_factor > limit_.minimum_rate_factor + maximum_initial_error) {
    start_encoder(rate_factor);
    for (const Frame& first_frame : *first_frames_) {
      submit_frame(first_frame.get());
    }
  }
  first_frames_.reset();
}

void VideoEncoder::submit_frame(const AVFrame* frame) {
  av_opt_set_double(encoder_->priv_data, "crf", controller_->get_rate_factor(), 0);
  encode_frame(*encoder_, frame, [this, frame](Packet packet) {
    // A new rate factor reaches x264 only together with a frame.
    controller_->record_frame(packet->size, frame != nullptr);
    packets_.push_back(std::move(packet));
    packet_count_ = packets_.size();
    report_progress();
  });
}

std::optional<QualityLimit> VideoEncoder::choose_retry_limit(double size_ratio) const {
  if (size_ratio <= peak_bit_rate_factor) {
    return std::nullopt;
  }
  if (limit_.minimum_rate_factor < maximum_rate_factor) {
    const double raised_rate_factor = limit_.minimum_rate_factor + get_rate_factor_step(size_ratio);
    return QualityLimit{
        std::clamp(raised_rate_factor, controller_->estimate_constant_rate_factor(), maximum_rate_factor)};
  }
  return limit_.repeat_count < frames_.size()
             ? std::optional(QualityLimit{maximum_rate_factor, 2 * limit_.repeat_count})
             : std::nullopt;
}

}  // namespace playhead
