#pragma once

#include "core/segment_key.hpp"
#include "encoder/backend.hpp"
#include "net/rpc/rpc.hpp"

// The calls to the TrackExtractor of a film's owner. Their keys are segments of optional tracks, or posters.
namespace playhead {

inline SegmentKey make_poster_key(const FilmId& film, const ProfileId& profile) {
  return {{film, profile, poster_rendition}, init_segment_index};
}

/// Returns the segment once it is saved. The work outlasts the call, so that a retry finds it done.
inline constexpr RpcMethod<SegmentKey, Bytes> extract_segment_method{"owner.extract_segment"};
/// Makes segments that no viewer has asked for, with the swarm's spare capacity. It returns at once.
inline constexpr RpcMethod<std::vector<SegmentKey>, NoMessage> backfill_segments_method{"owner.backfill_segments"};

/// Returns the keys of those `tracks` that the job for `video` has omitted from its `outputs`.
std::vector<SegmentKey> list_omitted_segments(const SegmentKey& video, const std::vector<RenditionId>& tracks,
                                              const RenditionBytes& outputs);

/// Calls `backfill_segments_method` unless `keys` is empty. A failure is only logged, because a later request for such
/// a segment makes it too.
Task<> request_backfill(Rpc& rpc, HostId owner, std::vector<SegmentKey> keys);

}  // namespace playhead
