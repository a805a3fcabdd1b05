#pragma once

#include "encoder/backend.hpp"
#include "replication/segment_service.hpp"

namespace playhead {

/// Returns the renditions that a job makes besides its video rendition.
std::vector<RenditionId> list_audio_and_subtitle_renditions(const FilmInfo& info);

/// Throws ErrorCode::profile_mismatch unless the host's workers make the `requested` profile.
void require_profile(const ProfileId& local, const ProfileId& requested);

/// Publishes each of `outputs` under the film, profile and index of `key`, in any order.
Task<> publish_concurrently(EventLoop& loop, SegmentService& segments, SegmentKey key, RenditionBytes outputs);

/// Like publish_concurrently(). The output for `last_key` itself is published after the others are durable, so its
/// presence implies theirs.
Task<> publish_outputs(EventLoop& loop, SegmentService& segments, SegmentKey last_key, RenditionBytes outputs);

}  // namespace playhead
