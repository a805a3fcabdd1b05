#pragma once

#include <cstdint>

#include "core/time.hpp"

namespace playhead {

/// What a link's player is estimated to have done between two requests.
struct PlaybackReport {
  double played_s = 0;
  double stalled_s = 0;
  std::int64_t stall_count = 0;

  PlaybackReport& operator+=(const PlaybackReport& other);
};

/// Estimates a stock player's position and stalls from the times of its video requests. A request for a playlist entry
/// shows that the film before that entry has arrived, and the player's clock cannot have passed what had arrived
/// before.
///
/// A late request can also follow a pause. It counts as a stall only if the host held the previous request for that
/// long, or if one of its neighbours is late too.
class PlaybackEstimator {
 public:
  void record_seek(double start_s, TimePoint now);
  /// `start_s` is that of an entry which continues or replaces the previous one.
  PlaybackReport record_request(double start_s, TimePoint now);
  /// Notes that a request for the current entry has waited for its segment for `duration`.
  void record_hold(Duration duration) { held_s_ += to_seconds(duration); }
  double get_position_s(TimePoint now) const;
  /// Returns the position if every late request since the seek was a stall, and none a pause.
  double get_max_position_s(TimePoint now) const;

 private:
  PlaybackReport classify_delay(double delay_s);

  double position_s_ = 0;
  double max_position_s_ = 0;
  double received_end_s_ = 0;
  /// The buffer that the player had at its latest supposed pause.
  double paused_buffer_s_ = 0;
  TimePoint updated_at_;
  /// Playback begins when the first entry has arrived.
  bool has_started_ = false;
  double held_s_ = 0;
  /// A delay that is not counted yet, because it may have been a pause.
  double unconfirmed_delay_s_ = 0;
  /// For how many more requests a delay counts as the neighbour of the latest one.
  int neighbour_count_ = 0;
};

}  // namespace playhead
