#pragma once

#include "media/container/demux/demuxer.hpp"
#include "media/container/source_layout.hpp"

namespace playhead {

/// Positions a Demuxer near a source time, and further back each time that the caller finds the position too late.
/// The sequence of positions is a pure function of the file, the stream and the time, with or without an index.
class BackwardSeek {
 public:
  /// Moves `demuxer` to the first position.
  BackwardSeek(Demuxer& demuxer, const SourceLayout& layout, const AVStream& stream, double time_s);

  /// Whether there is no earlier position.
  bool is_at_start() const;
  /// Moves the demuxer to an earlier position. Returns false, and leaves it where it is, if there is none.
  bool step_back();
  /// Returns the approximate source time of the current position.
  double get_time_s() const;

 private:
  std::int64_t get_offset() const;
  bool is_keyframe_seek() const;
  void position_demuxer();
  bool enter_preceding_cluster();

  Demuxer& demuxer_;
  const AVStream& stream_;
  double bytes_per_second_;
  double earliest_time_s_;
  double time_s_;
  double step_s_ = 0.125;
  bool has_tried_cluster_tail_ = false;
  /// Present if the position was found by a search over offsets.
  std::optional<std::int64_t> offset_;
};

/// Returns a position from `low` on whose first packet of `stream` is shortly before `time_s`, by interpolation search
/// over the timestamps in the file. `high` is the end of the stream.
SeekPoint search_position(Demuxer& demuxer, const AVStream& stream, SeekPoint low, SeekPoint high, double time_s);

}  // namespace playhead
