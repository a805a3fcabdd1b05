#pragma once

#include "core/segment_key.hpp"
#include "encoder/backend.hpp"
#include "net/rpc/rpc.hpp"

// The calls to the TrackExtractor of a film's owner. Their keys are segments of optional tracks.
namespace playhead {

/// Returns the segment once it is saved. The work outlasts the call, so that a retry finds it done.
inline constexpr RpcMethod<SegmentKey, Bytes> extract_segment_method{"owner.extract_segment"};
/// Makes segments that no viewer has asked for, with the swarm's spare capacity. It returns at once.
inline constexpr RpcMethod<std::vector<SegmentKey>, NoMessage> backfill_segments_method{"owner.backfill_segments"};

/// Asks `owner` for a backfill of those `tracks` that the job for `video` has omitted from its `outputs`. A failure is
/// only logged, because a request for such a segment makes it too.
Task<> request_backfill(Rpc& rpc, HostId owner, SegmentKey video, std::vector<RenditionId> tracks,
                        RenditionBytes outputs);

}  // namespace playhead
