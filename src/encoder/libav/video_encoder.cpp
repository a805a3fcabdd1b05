#include "encoder/libav/video_encoder.hpp"

#include "encoder/libav/codec.hpp"
#include "media/container/video_bitstream.hpp"
#include "media/ladder.hpp"

namespace playhead {
namespace {

/// x264 is opened after this many frames, because its first frame restores the rate factor that it was opened with.
constexpr std::int64_t probed_frame_count = 3;
/// The decoder may lead by this many frames. A longer lead takes CPU time from the first fragment.
constexpr std::size_t maximum_task_count = 4;
/// A fragment is final only if it leaves this share of the mean bit rate for the rest of the segment.
constexpr double reserved_rate_share = 0.6;
/// With macroblock trees, x264 encodes at a quantizer that is this much above the rate factor.
constexpr double quantizer_offset = 5.4;
constexpr double minimum_override_step = 2;

}  // namespace

VideoEncoder::VideoEncoder(TranscodeTarget target, const Timeline& timeline, SegmentIndex index,
                           Orientation orientation, EncodeMonitor& monitor, EncodedVideo previous_passes)
    : target_(std::move(target)),
      timeline_(timeline),
      index_(index),
      frames_{timeline.get_first_frame(index), timeline.get_first_frame(index + 1)},
      budget_size_(static_cast<double>(target_.rendition.bits_per_second) / 8 *
                   timeline.get_frame_time_s(frames_.size())),
      monitor_(monitor),
      converter_(target_.rendition.width, target_.rendition.height, orientation,
                 std::bind_front(&VideoEncoder::queue_frame, this)),
      controller_(frames_.size(), budget_size_),
      output_(std::move(previous_passes)) {
  output_.packet_sizes.resize(output_.frame_count);
  tasks_.emplace_back(std::async(std::launch::async, [this] { probe_.emplace(target_.rendition, timeline_); }));
}

void VideoEncoder::add_frame(const AVFrame& frame) {
  const Frame input(av_frame_clone(&frame));
  input->pts = input_frame_count_++;
  // x264 would copy closed captions, which a decoder may carry over from a frame that was skipped in the pre-roll.
  av_frame_remove_side_data(input.get(), AV_FRAME_DATA_A53_CC);
  converter_.convert_frame(*input);
}

EncodedVideo VideoEncoder::finish_pass() {
  converter_.flush();
  tasks_.back().get();
  submit_frame(nullptr);
  if (!pending_samples_.empty()) {
    output_.overrides.push_back({output_.frame_count, choose_override_quantizer()});
  }
  return std::move(output_);
}

void VideoEncoder::report_progress() const {
  monitor_.report_progress(static_cast<double>(packet_count_) / static_cast<double>(frames_.size()));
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
  target_.overlay.draw_cues(*frame, std::llround(1000 * timeline_.get_frame_time_s(frame->pts)));
  // x264 would keep the source's frame type.
  frame->pict_type = AV_PICTURE_TYPE_NONE;
  if (encoder_) {
    submit_frame(frame.get());
    return;
  }
  probe_->add_frame(*frame);
  probed_frames_.push_back(std::move(frame));
  if (filtered_frame_count_ == std::min(probed_frame_count, frames_.size())) {
    start_encoder();
  }
}

void VideoEncoder::start_encoder() {
  controller_.set_predicted_size(probe_->predict_size(frames_.size()));
  probe_.reset();
  encoder_ = open_x264_encoder(target_.rendition, timeline_,
                               {.rate_factor = controller_.get_rate_factor(), .overrides = output_.overrides});
  for (const Frame& frame : std::exchange(probed_frames_, {})) {
    submit_frame(frame.get());
  }
}

void VideoEncoder::submit_frame(const AVFrame* frame) {
  av_opt_set_double(encoder_->priv_data, "crf", controller_.get_rate_factor(), 0);
  encode_frame(*encoder_, frame, [this, frame](Packet packet) {
    // A new rate factor reaches x264 only together with a frame.
    controller_.record_frame(record_packet_size(packet->size), frame != nullptr);
    if (++packet_count_ > output_.frame_count) {
      add_packet(*packet);
    }
    report_progress();
  });
}

/// Returns the size for the rate controller, which must repeat its decisions for the frames that are final. The first
/// packet differs between passes, because x264 writes its options into it.
int VideoEncoder::record_packet_size(int size) {
  if (packet_count_ >= output_.frame_count) {
    return output_.packet_sizes.emplace_back(size);
  }
  const int final_size = output_.packet_sizes[packet_count_];
  if (packet_count_ > 0 && size != final_size) {
    throw Error(ErrorCode::internal, fmt::format("a further pass encoded frame {} in {} bytes instead of {}",
                                                 packet_count_.load(), size, final_size));
  }
  return final_size;
}

void VideoEncoder::add_packet(const AVPacket& packet) {
  const int timescale = get_video_timescale(timeline_);
  const std::int64_t duration = timescale / timeline_.frame_rate_numerator * timeline_.frame_rate_denominator;
  pending_samples_.push_back({Bytes(replace_start_codes(get_packet_data(packet))), packet.pts * duration, duration,
                              (packet.flags & AV_PKT_FLAG_KEY) != 0});
  const std::int64_t fragment_frame_count = count_fragment_frames(timescale, duration);
  // After a rejected fragment, the pending samples only measure the rest of the segment.
  if (packet_count_ != std::min(output_.frame_count + fragment_frame_count, frames_.size())) {
    return;
  }
  const Bytes fragment = write_video_fragment(index_, output_.frame_count / fragment_frame_count, pending_samples_);
  const double remaining_share = 1 - static_cast<double>(packet_count_) / static_cast<double>(frames_.size());
  const double size_limit = (peak_bit_rate_factor - reserved_rate_share * remaining_share) * budget_size_;
  const bool is_last_pass = !output_.overrides.empty() && output_.overrides.back().quantizer == maximum_quantizer;
  if (static_cast<double>(output_.bytes.size() + fragment.size()) <= size_limit || is_last_pass) {
    output_.bytes += fragment.view();
    output_.frame_count = packet_count_;
    pending_samples_.clear();
    monitor_.report_fragment(target_.id, fragment);
  }
}

/// Returns the quantizer at which the pending samples are expected to fit, with the margin that the mean bit rate
/// has below the peak. It exceeds that of the previous pass, so the number of passes is bounded.
int VideoEncoder::choose_override_quantizer() const {
  double pending_size = 0;
  for (const Mp4Sample& sample : pending_samples_) {
    pending_size += static_cast<double>(sample.data.size());
  }
  const double available_size = peak_bit_rate_factor * budget_size_ - static_cast<double>(output_.bytes.size());
  const double quantizer = output_.overrides.empty()
                               ? controller_.get_mean_rate_factor(output_.frame_count) + quantizer_offset
                               : output_.overrides.back().quantizer;
  const double step = get_rate_factor_step(pending_size * peak_bit_rate_factor / std::max(available_size, 1.0));
  return std::min(static_cast<int>(std::lround(quantizer + std::max(step, minimum_override_step))), maximum_quantizer);
}

}  // namespace playhead
