#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "encoder/backend.hpp"
#include "encoder/libav/segment_context.hpp"

namespace playhead {

/// Reads the video packets that follow a seek in a film with `source_rendition`, and replaces a damaged presentation
/// time with the one that its neighbours leave free. A time is damaged if it lies outside the keyframe interval of the
/// packets before and after it. A result depends only on the packets from the preceding indexed keyframe on.
class TimestampRepairer {
 public:
  /// `segment` and `monitor` must outlive this. `history` is a result of get_history() for the next packet.
  TimestampRepairer(const SegmentContext& segment, EncodeMonitor& monitor, std::vector<std::int64_t> history = {})
      : segment_(segment), monitor_(monitor), preceding_timestamps_(std::move(history)) {}

  /// Returns what lets another repairer continue with the next packet, or nullopt once a time has seemed damaged.
  std::optional<std::vector<std::int64_t>> get_history() const {
    return has_found_damage_ ? std::nullopt : std::optional(preceding_timestamps_);
  }

  /// Skips the packets that have no presentation time, or that an edit cuts off. Returns null at the end.
  Packet read_packet();

 private:
  /// Reads until `count` packets are buffered, or to the end.
  void fill_lookahead(std::size_t count);
  /// Returns the source times that the packet after `preceding_timestamps_` can have.
  TimeWindow get_plausible_window() const;
  double get_video_end_s() const;
  bool is_within(const AVPacket& packet, TimeWindow window) const;
  /// The index omits a keyframe whose time is out of order, so one that it lists has an intact timestamp.
  bool is_indexed_keyframe(const AVPacket& packet) const;
  /// In the unit of the timestamps.
  double get_frame_duration() const;
  /// Returns the sorted timestamps of the preceding packets, and the plausible ones of the next `following_count`.
  std::vector<std::int64_t> list_intact_timestamps(TimeWindow window, std::size_t following_count);
  /// Repairs the consecutive packets outside `window` that begin with `first`, and keeps the order of their times.
  /// Returns false if they reach an indexed keyframe, as after a hole, or if their neighbours leave no room for them.
  bool repair_run(AVPacket& first, TimeWindow window);
  std::int64_t find_free_timestamp(TimeWindow window);

  const SegmentContext& segment_;
  EncodeMonitor& monitor_;
  std::deque<Packet> lookahead_;
  /// Of the latest packets, from the latest keyframe on.
  std::vector<std::int64_t> preceding_timestamps_;
  bool has_found_damage_ = false;
};

}  // namespace playhead
