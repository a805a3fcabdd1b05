#pragma once

#include "catalogue/catalogue.hpp"
#include "core/segment_key.hpp"
#include "encoder/backend.hpp"
#include "jobs/segment_job.hpp"
#include "media/thumbnails.hpp"
#include "net/rpc/rpc.hpp"

// The calls to a host's JobService.
namespace playhead {

inline SegmentKey make_poster_key(const FilmId& film, const ProfileId& profile) {
  return {{film, profile, poster_rendition}, init_segment_index};
}

inline SegmentKey make_thumbnail_key(const FilmSummary& film, std::int64_t sheet_index) {
  return {film.make_track(make_thumbnail_rendition(sheet_index)), init_segment_index};
}

/// Returns an object that is made once per film, such as its poster, once it is saved. The work outlasts the call, so
/// that a retry finds it done.
inline constexpr RpcMethod<SegmentKey, Bytes> extract_segment_method{"owner.extract_segment"};
/// Makes segments that no viewer has asked for, with the swarm's spare capacity. It returns at once.
inline constexpr RpcMethod<std::vector<SegmentKey>, NoMessage> backfill_segments_method{"owner.backfill_segments"};

struct RemuxRequest {
  SegmentKey key;
  std::vector<RenditionId> companions;
  Urgency urgency = Urgency::playback;
  Duration due_in{};
  AccountId member;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RemuxRequest, key, companions, urgency, due_in, member)

/// Makes a segment that needs no encoder for the film's owner, and returns once it is saved.
inline constexpr RpcMethod<RemuxRequest, OmittedTracks> remux_segment_method{"jobs.remux_segment"};

/// Calls `backfill_segments_method` unless `keys` is empty. A failure is only logged, because a later request for such
/// a segment makes it too.
Task<> request_backfill(Rpc& rpc, HostId owner, std::vector<SegmentKey> keys);

}  // namespace playhead
