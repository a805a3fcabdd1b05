#pragma once

#include "core/interval_set.hpp"
#include "sim/film/synthetic_film.hpp"

namespace playhead::sim {

/// The division of a synthetic film into segments by the proxy under test, which may differ from this build's.
class SegmentTimeline {
 public:
  SegmentTimeline() = default;
  /// `starts_s` holds the start of each segment, then the film's end.
  SegmentTimeline(const SyntheticFilm& film, const std::vector<double>& starts_s);

  std::int64_t get_segment_count() const { return std::ssize(is_seek_point_); }
  double get_duration_s() const { return get_segment_start_s(SegmentIndex(get_segment_count())); }
  /// For an index after the last, these return the film's end.
  std::int64_t get_first_frame(SegmentIndex index) const {
    return first_frames_[std::min(index.value, get_segment_count())];
  }
  double get_segment_start_s(SegmentIndex index) const {
    return static_cast<double>(get_first_frame(index)) / frames_per_second_;
  }

  /// Returns the segment that contains `position_s`, or the nearest one.
  SegmentIndex find_segment(double position_s) const;
  /// A seek point begins at a keyframe of the film. So does the index after the last.
  bool is_seek_point(SegmentIndex index) const {
    return index.value >= get_segment_count() || is_seek_point_[index.value];
  }
  /// Returns the last seek point at or before `index`.
  SegmentIndex find_seek_point(SegmentIndex index) const;
  /// Returns whether the #EXTINF durations of a media playlist are those of this timeline, to the nearest frame, and
  /// each segment that it marks as a seek point is one. With `has_intervals`, its entries instead begin at seek points.
  bool matches_playlist(std::string_view playlist, bool has_intervals = false) const;

 private:
  double frames_per_second_ = 1;
  std::vector<std::int32_t> first_frames_{0};
  std::vector<bool> is_seek_point_;
};

}  // namespace playhead::sim
