#include "encoder/libav/peak_limiter.hpp"

namespace playhead {
namespace {

/// 2 dB below full scale, because the AAC encoder's noise adds to a peak.
constexpr float ceiling = 0.8F;
constexpr std::ptrdiff_t limiter_block_size = 256;
/// A gain holds for this many blocks on each side of a peak, which spans half a period at 50 Hz.
constexpr std::ptrdiff_t hold_block_count = 2;

}  // namespace

void limit_peaks(std::span<StereoSample> samples, std::span<const StereoSample> measured) {
  const std::ptrdiff_t block_count = std::ssize(samples) / limiter_block_size;
  std::vector<float> peaks(block_count, ceiling);
  for (std::ptrdiff_t index = 0; const auto& [left, right] : measured) {
    float& peak = peaks[index++ / limiter_block_size];
    peak = std::max({peak, std::abs(left), std::abs(right)});
  }
  const auto get_gain_at_start = [&](std::ptrdiff_t block) {
    return ceiling / *std::max_element(peaks.begin() + std::max(block - hold_block_count, 0L),
                                       peaks.begin() + std::min(block + hold_block_count, block_count));
  };
  for (std::ptrdiff_t block = 0; block < block_count; ++block) {
    const float first_gain = get_gain_at_start(block);
    const float last_gain = get_gain_at_start(block + 1);
    for (float position = 0; auto& [left, right] : samples.subspan(block * limiter_block_size, limiter_block_size)) {
      const float gain = std::lerp(first_gain, last_gain, position++ / limiter_block_size);
      left *= gain;
      right *= gain;
    }
  }
}

}  // namespace playhead
