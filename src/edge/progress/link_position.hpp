#pragma once

#include <memory>
#include <optional>

#include "media/film_info.hpp"

namespace playhead {

/// Estimates the picture that a stock player shows from the times at which it reads the film. A player may be minutes
/// ahead with its reads, so the estimate follows the clock from its latest seek. It stands still while the player reads
/// nothing, and then advances by no more than the player reads, which tells a pause from a reader with large blocks.
/// See journal/member-state.md.
class LinkPositionEstimator {
 public:
  /// Returns whether the read is the first, or a seek.
  bool record_read(double start_s, double end_s, TimePoint now);
  /// Notes that the player is still connected, or was until now.
  void record_presence(TimePoint now);

  /// Returns nullopt until the player has played for a few seconds since its seek, so that a probe is no position.
  std::optional<double> get_position_s() const;
  bool has_read(double position_s) const;
  double get_read_s() const { return read_s_; }
  /// Returns the time that the player has played since its latest seek.
  double get_played_s() const { return played_s_; }
  /// Takes over from another host's estimator, whose values these were. It has no effect unless the latest seek looks
  /// like the continuation of those reads.
  void continue_from(double position_s, double read_s);

 private:
  bool has_played() const;
  bool is_continuation(double start_s) const;
  void advance(double duration_s);

  std::optional<TimePoint> updated_at_;
  double seek_s_ = 0;
  /// Since the latest seek.
  double played_s_ = 0;
  double position_s_ = 0;
  double read_s_ = 0;
  /// The time without reads that may have been playback, until `credit_expiry_`.
  double credit_s_ = 0;
  TimePoint credit_expiry_ = TimePoint::min();
  /// The state before the latest seeks, which were probes if the player reads on there before it has played here.
  std::shared_ptr<const LinkPositionEstimator> departed_;
};

/// Infers the track of one kind that a stock player's user has chosen, from the segments that it requests.
class LinkTrackDetector {
 public:
  void record_request(const Rendition& track, TimePoint now);
  /// Returns each new choice once. The film's default is none, unless the player has had another track.
  std::optional<RenditionId> take_choice();

 private:
  /// The only track that has been requested since `requested_since_`.
  RenditionId requested_;
  TimePoint requested_since_;
  std::optional<RenditionId> choice_;
  std::optional<RenditionId> taken_choice_;
};

}  // namespace playhead
