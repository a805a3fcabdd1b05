#pragma once

#include <deque>

#include "edge/viewing/segment_delivery.hpp"

namespace playhead {

/// Fetches the segments of one response concurrently while its caller processes them in order. It steers nothing.
class SegmentLookahead {
 public:
  using Fetch = Future<std::optional<Bytes>>;

  /// `request` names the first segment, and `end` follows the last.
  SegmentLookahead(EventLoop& loop, SegmentService& segments, const SegmentRequest& request, SegmentIndex end,
                   FetchOptions options);

  /// Returns the fetch of the next segment, or nullopt if that has already ended without bytes: the segment may have
  /// been saved since.
  std::optional<Fetch> take_next_fetch();

 private:
  EventLoop& loop_;
  SegmentService& segments_;
  SegmentKey next_key_;
  SegmentIndex end_;
  FetchOptions options_;
  std::size_t max_fetch_count_;
  std::deque<Fetch> fetches_;
};

}  // namespace playhead
