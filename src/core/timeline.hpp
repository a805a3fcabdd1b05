#pragma once

#include <memory>
#include <span>
#include <vector>

#include "core/json.hpp"

namespace playhead {

/// The film's own video, remuxed. It needs no encoder, and its segments decode only from a seek point on.
inline const RenditionId source_rendition{"source"};

/// The frames at which a film's segments begin.
struct TimelineCuts {
  /// Ascending, from 0.
  std::vector<std::int64_t> first_frames;
  /// The segments that begin at a source keyframe, and so need no pre-roll. Ascending, from 0.
  std::vector<SegmentIndex> seek_points;

  bool operator==(const TimelineCuts&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TimelineCuts, first_frames, seek_points)

/// The output's constant frame rate and its division into segments. All renditions of a film share it, and a copy is
/// cheap. Without cuts it is a uniform grid that has no seek points.
///
/// Only the media index stores the cuts. On a catalogue record's timeline, the functions that need them throw
/// std::logic_error; FilmIndexes::load_timeline() gives the complete one.
struct Timeline {
  std::int64_t frame_rate_numerator = 24;
  std::int64_t frame_rate_denominator = 1;
  std::int64_t frame_count = 0;
  /// The size of `cuts->first_frames`; 0 for a uniform grid.
  std::int64_t cut_count = 0;
  std::shared_ptr<const TimelineCuts> cuts;

  double get_frame_time_s(std::int64_t frame_index) const {
    return static_cast<double>(frame_index * frame_rate_denominator) / static_cast<double>(frame_rate_numerator);
  }
  double get_duration_s() const { return get_frame_time_s(frame_count); }
  /// The whole number of frames nearest to 2 s: the length of each segment of a uniform grid but the last.
  std::int64_t get_nominal_frame_count() const;
  double get_nominal_duration_s() const { return get_frame_time_s(get_nominal_frame_count()); }
  std::int64_t get_segment_count() const;
  /// Returns the index after the last segment.
  SegmentIndex get_end() const { return SegmentIndex(get_segment_count()); }

  bool is_complete() const { return cut_count == 0 || cuts != nullptr; }
  void set_cuts(TimelineCuts new_cuts);

  /// From get_end() on, these two return the film's end.
  std::int64_t get_first_frame(SegmentIndex index) const;
  double get_segment_start_s(SegmentIndex index) const { return get_frame_time_s(get_first_frame(index)); }
  double get_segment_duration_s(SegmentIndex index) const {
    return get_frame_time_s(get_first_frame(index + 1) - get_first_frame(index));
  }
  /// Returns the segment that contains `position_s`, or the nearest one.
  SegmentIndex find_segment(double position_s) const;
  /// Returns the index after the segments from `first` on that cover `duration`.
  SegmentIndex find_end_after(SegmentIndex first, Duration duration) const;

  std::span<const SegmentIndex> get_seek_points() const;
  /// Returns the seek points that begin from `min_s` to `max_s`.
  std::span<const SegmentIndex> find_seek_points(double min_s, double max_s) const;
  bool is_seek_point(SegmentIndex index) const;
  /// Returns the last seek point at or before `index`; the first segment if there is none.
  SegmentIndex find_preceding_seek_point(SegmentIndex index) const;

  /// Returns the first segment of `rendition` that a player needs in order to show segment `index`.
  SegmentIndex find_decoding_start(const RenditionId& rendition, SegmentIndex index) const {
    return rendition == source_rendition ? find_preceding_seek_point(index) : index;
  }

  bool operator==(const Timeline&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Timeline, frame_rate_numerator, frame_rate_denominator, frame_count,
                                                cut_count)

}  // namespace playhead
