#include "edge/progress/link_position.hpp"

namespace playhead {
namespace {

/// Reads that are closer together show that the film has played in between.
constexpr double max_continuous_gap_s = 3;
/// A player has refilled its buffer this long after a gap.
constexpr Duration credit_lifetime = 10s;
/// Of a gap that ends without a read, this much counts as playback.
constexpr double max_presence_gap_s = 5;
constexpr double min_played_s = 5;
constexpr double max_flush_distance_s = 5;
constexpr double contiguity_tolerance_s = 1;
/// A player that reconnects or switches its rendition may read this much again.
constexpr double max_repeated_s = 20;
/// Between a stored estimate and the first read at another host, a player reads on, or loses what is in transit.
constexpr double max_takeover_distance_s = 60;
/// Players read the first seconds of every track.
constexpr Duration track_confirmation_time = 15s;

}  // namespace

bool LinkPositionEstimator::record_read(double start_s, double end_s, TimePoint now) {
  if (!is_continuation(start_s) && departed_ && std::abs(start_s - departed_->read_s_) <= contiguity_tolerance_s) {
    *this = LinkPositionEstimator(*departed_);
  }
  if (!is_continuation(start_s)) {
    // A player that flushes its buffer reads again from where it is, and has played meanwhile.
    const double kept_played_s = updated_at_ && std::abs(start_s - position_s_) <= max_flush_distance_s ? played_s_ : 0;
    auto departed = departed_ || !has_played() ? departed_ : std::make_shared<const LinkPositionEstimator>(*this);
    *this = {};
    departed_ = std::move(departed);
    played_s_ = kept_played_s;
    seek_s_ = position_s_ = start_s;
    read_s_ = end_s;
    updated_at_ = now;
    return true;
  }
  const double gap_s = to_seconds(now - *std::exchange(updated_at_, now));
  credit_s_ = (now <= credit_expiry_ ? credit_s_ : 0) + gap_s;
  if (gap_s > max_continuous_gap_s) {
    credit_expiry_ = now + credit_lifetime;
  }
  const double played_s = now <= credit_expiry_ ? std::clamp(end_s - read_s_, 0.0, credit_s_) : gap_s;
  credit_s_ -= played_s;
  advance(played_s);
  read_s_ = std::max(read_s_, end_s);
  return false;
}

void LinkPositionEstimator::record_presence(TimePoint now) {
  if (updated_at_) {
    advance(std::min(to_seconds(now - *std::exchange(updated_at_, now)), max_presence_gap_s));
  }
}

std::optional<double> LinkPositionEstimator::get_position_s() const {
  return has_played() ? std::optional(position_s_) : std::nullopt;
}

void LinkPositionEstimator::continue_from(double position_s, double read_s) {
  if (std::abs(seek_s_ - read_s) <= max_takeover_distance_s) {
    const double resumed_s = position_s + std::clamp(seek_s_ - read_s, 0.0, max_presence_gap_s);
    position_s_ -= std::max(seek_s_ - resumed_s, 0.0);
  }
}

bool LinkPositionEstimator::has_played() const { return played_s_ >= min_played_s; }

bool LinkPositionEstimator::is_continuation(double start_s) const {
  const bool is_repetition = has_played() && start_s > position_s_ && start_s >= read_s_ - max_repeated_s;
  return updated_at_ && start_s <= read_s_ + contiguity_tolerance_s &&
         (start_s >= read_s_ - contiguity_tolerance_s || is_repetition);
}

bool LinkPositionEstimator::has_read(double position_s) const { return read_s_ >= position_s - contiguity_tolerance_s; }

void LinkPositionEstimator::advance(double duration_s) {
  const double advance_s = std::min(duration_s, read_s_ - position_s_);
  position_s_ += advance_s;
  played_s_ += advance_s;
  if (position_s_ >= seek_s_ + min_played_s) {
    departed_.reset();
  }
}

void LinkTrackDetector::record_request(const Rendition& track, TimePoint now) {
  const RenditionId& id = track.is_alternate_audio() ? track.stereo_rendition : track.id;
  if (std::exchange(requested_, id) != id) {
    requested_since_ = now;
  }
  if (now >= requested_since_ + track_confirmation_time && (choice_ || !track.is_default)) {
    choice_ = id;
  }
}

std::optional<RenditionId> LinkTrackDetector::take_choice() {
  return std::exchange(taken_choice_, choice_) == choice_ ? std::nullopt : choice_;
}

}  // namespace playhead
