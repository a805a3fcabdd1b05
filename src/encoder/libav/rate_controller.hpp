#pragma once

#include <cstdint>
#include <vector>

namespace playhead {

inline constexpr double maximum_rate_factor = 51;

/// Chooses x264's constant rate factor for the frames of one segment: `base_rate_factor`, or a higher one where the
/// segment would outgrow its budget. It replaces x264's VBV, whose decisions depend on the timing of threads; these
/// depend only on the sizes of the finished frames.
class RateController {
 public:
  /// `initial_rate_factor` applies until the first frames have finished. No frame gets less than `minimum_rate_factor`.
  RateController(std::int64_t frame_count, double budget_size, double initial_rate_factor, double minimum_rate_factor);

  /// Unless `can_adapt`, the rate factor stays as it is.
  void record_frame(std::int64_t size, bool can_adapt);
  /// Returns the rate factor for the next frame that the encoder begins.
  double get_rate_factor() const { return rate_factors_.back(); }
  /// Returns the one rate factor at which the whole segment is expected to fit.
  double estimate_constant_rate_factor() const;

 private:
  std::int64_t frame_count_;
  double budget_size_;
  double minimum_rate_factor_;
  /// One for each frame that has begun, and one for the next.
  std::vector<double> rate_factors_;
  std::int64_t finished_count_ = 0;
  double spent_size_ = 0;
  /// The sizes at a rate factor of 0: of all finished frames, and of a recent predicted frame.
  double total_complexity_ = 0;
  double frame_complexity_ = 0;
};

/// Returns how much the rate factor must rise to divide the size by `size_ratio`.
double get_rate_factor_step(double size_ratio);

}  // namespace playhead
