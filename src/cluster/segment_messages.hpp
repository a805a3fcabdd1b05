#pragma once

#include "core/interval_set.hpp"
#include "net/rpc/rpc.hpp"
#include "store/segment_files.hpp"

namespace playhead {

using OptionalSegment = std::optional<ChecksummedBytes>;

/// Some segments of one span.
struct SpanSegments {
  TrackKey track;
  SegmentSet segments;

  std::vector<SegmentKey> list_keys() const;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SpanSegments, track, segments)

struct TrackRange {
  TrackKey track;
  SegmentRange range;

  auto operator<=>(const TrackRange&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TrackRange, track, range)

/// Returns a reply that carries `segment` to another host, and counts the transfer.
RpcMessage send_segment(const SegmentKey& key, const ChecksummedBytes& segment);
/// Returns the segment in `reply`, or nullopt if it has none or its checksum fails.
Task<OptionalSegment> receive_segment(EventLoop& loop, SegmentKey key, RpcMessage reply);

}  // namespace playhead
