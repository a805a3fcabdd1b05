#pragma once

#include <cstdint>
#include <vector>

namespace playhead {

/// Chooses x264's constant rate factor for the frames of one segment: `base_rate_factor`, or a higher one where the
/// segment would outgrow its budget. It replaces x264's VBV, whose decisions depend on the timing of threads; these
/// depend only on the sizes of the finished frames.
class RateController {
 public:
  RateController(std::int64_t frame_count, double budget_size);

  /// Sets the rate factor of the frames that begin before any has finished. `size` is that of the whole segment at
  /// `base_rate_factor`.
  void set_predicted_size(double size);
  /// Unless `can_adapt`, the rate factor stays as it is.
  void record_frame(std::int64_t size, bool can_adapt);
  /// Returns the rate factor for the next frame that the encoder begins.
  double get_rate_factor() const { return rate_factors_.back(); }
  /// Returns the mean over the frames from `first_frame` to the end. All must have finished.
  double get_mean_rate_factor(std::int64_t first_frame) const;

 private:
  std::int64_t frame_count_;
  double budget_size_;
  /// One for each frame that has begun, and one for the next.
  std::vector<double> rate_factors_;
  std::int64_t finished_count_ = 0;
  double spent_size_ = 0;
  /// The size of a recent predicted frame at a rate factor of 0.
  double frame_complexity_ = 0;
};

/// Returns how much the rate factor must rise to divide the size by `size_ratio`.
double get_rate_factor_step(double size_ratio);

}  // namespace playhead
