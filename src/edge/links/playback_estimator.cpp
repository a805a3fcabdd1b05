#include "edge/links/playback_estimator.hpp"

#include <algorithm>
#include <utility>

namespace playhead {
namespace {

/// A shorter delay is jitter in the player's schedule.
constexpr double min_stall_s = 0.25;
/// A longer delay is a pause: players give up on a segment before.
constexpr double max_stall_s = 60;
/// A player with this buffer whose next request is late has more likely paused than lost its connection.
constexpr double min_paused_buffer_s = 6;
constexpr int max_neighbour_count = 3;

}  // namespace

PlaybackReport& PlaybackReport::operator+=(const PlaybackReport& other) {
  played_s += other.played_s;
  stalled_s += other.stalled_s;
  stall_count += other.stall_count;
  return *this;
}

void PlaybackEstimator::record_seek(double start_s, TimePoint now) {
  *this = {};
  position_s_ = max_position_s_ = received_end_s_ = start_s;
  updated_at_ = now;
}

PlaybackReport PlaybackEstimator::record_request(double start_s, TimePoint now) {
  const double buffer_s = received_end_s_ - position_s_;
  const double delay_s = has_started_ ? to_seconds(now - updated_at_) - buffer_s : 0;
  PlaybackReport report = classify_delay(delay_s);
  const bool has_paused = delay_s > 0 && report.stall_count == 0 && buffer_s >= min_paused_buffer_s;
  paused_buffer_s_ = has_paused ? buffer_s : paused_buffer_s_;
  max_position_s_ = get_max_position_s(now);
  // If the buffer grows beyond that of the supposed pause, the player is refilling it after a stall.
  const double position_s =
      std::max(has_paused ? position_s_ : get_position_s(now), std::min(start_s - paused_buffer_s_, max_position_s_));
  report.played_s = position_s - std::exchange(position_s_, position_s);
  has_started_ = has_started_ || start_s > received_end_s_;
  received_end_s_ = std::max(received_end_s_, start_s);
  updated_at_ = now;
  held_s_ = 0;
  return report;
}

double PlaybackEstimator::get_position_s(TimePoint now) const {
  return std::min(position_s_ + to_seconds(now - updated_at_), received_end_s_);
}

double PlaybackEstimator::get_max_position_s(TimePoint now) const {
  return std::min(max_position_s_ + to_seconds(now - updated_at_), received_end_s_);
}

PlaybackReport PlaybackEstimator::classify_delay(double delay_s) {
  if (delay_s < min_stall_s || delay_s > std::max(max_stall_s, held_s_)) {
    neighbour_count_ = std::max(neighbour_count_ - 1, 0);
    return {};
  }
  const bool has_neighbour = std::exchange(neighbour_count_, max_neighbour_count) > 0;
  const double earlier_delay_s = has_neighbour ? unconfirmed_delay_s_ : 0;
  if (!has_neighbour && delay_s > held_s_) {
    unconfirmed_delay_s_ = delay_s;
    return {};
  }
  unconfirmed_delay_s_ = 0;
  return {.stalled_s = earlier_delay_s + delay_s, .stall_count = earlier_delay_s > 0 ? 2 : 1};
}

}  // namespace playhead
