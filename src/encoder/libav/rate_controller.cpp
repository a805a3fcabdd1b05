#include "encoder/libav/rate_controller.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "encoder/libav/settings.hpp"

namespace playhead {
namespace {

/// A rise of this much halves the size. It is 6 for clean video and about 3 for grain.
constexpr double halving_step = 5;
/// The number of frames over which the complexity is averaged.
constexpr std::int64_t averaged_frame_count = 8;
constexpr double maximum_rate_factor = 51;
constexpr double maximum_rise = 2;
constexpr double maximum_fall = 0.5;

/// Rounds to a binary fraction, so that the last bits of the math library's results do not reach the encoder.
double round_rate_factor(double rate_factor) { return std::round(rate_factor * 4) / 4; }

double get_size_factor(double rate_factor) { return std::exp2(-rate_factor / halving_step); }

}  // namespace

double get_rate_factor_step(double size_ratio) { return round_rate_factor(halving_step * std::log2(size_ratio)); }

RateController::RateController(std::int64_t frame_count, double budget_size)
    : frame_count_(frame_count), budget_size_(budget_size), rate_factors_(codec_thread_count, base_rate_factor) {}

void RateController::set_predicted_size(double size) {
  const double rate_factor = base_rate_factor + get_rate_factor_step(std::max(size / budget_size_, 1.0));
  std::ranges::fill(rate_factors_, std::min(rate_factor, maximum_rate_factor));
}

void RateController::record_frame(std::int64_t size, bool can_adapt) {
  const double complexity = static_cast<double>(size) / get_size_factor(rate_factors_[finished_count_]);
  spent_size_ += static_cast<double>(size);
  // The first frame is a keyframe, and says little about the others.
  if (const std::int64_t weight = std::min(finished_count_++, averaged_frame_count); weight > 0) {
    frame_complexity_ += (complexity - frame_complexity_) / static_cast<double>(weight);
  }
  double remaining_size = budget_size_ - spent_size_;
  for (std::int64_t index = finished_count_; index < std::ssize(rate_factors_); ++index) {
    remaining_size -= frame_complexity_ * get_size_factor(rate_factors_[index]);
  }
  // Near the end, a small excess is cheaper than the drop in quality that would remove it.
  const std::int64_t remaining_count = frame_count_ - std::ssize(rate_factors_);
  const std::int64_t horizon = std::max(remaining_count, frame_count_ / 2);
  const double mean_size = budget_size_ / static_cast<double>(frame_count_);
  const double frame_size = mean_size + (remaining_size - mean_size * static_cast<double>(remaining_count)) /
                                            static_cast<double>(std::max(horizon, 1L));
  const double current = get_rate_factor();
  const double target = finished_count_ == 1 || !can_adapt
                            ? current
                            : get_rate_factor_step(frame_complexity_ / std::max(frame_size, mean_size / 8));
  rate_factors_.push_back(std::clamp(std::clamp(target, current - maximum_fall, current + maximum_rise),
                                     base_rate_factor, maximum_rate_factor));
}

double RateController::get_mean_rate_factor(std::int64_t first_frame) const {
  return std::reduce(rate_factors_.begin() + first_frame, rate_factors_.begin() + frame_count_) /
         static_cast<double>(frame_count_ - first_frame);
}

}  // namespace playhead
