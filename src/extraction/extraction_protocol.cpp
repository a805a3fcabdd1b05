#include "extraction/extraction_protocol.hpp"

#include "core/log.hpp"

namespace playhead {

Task<> request_backfill(Rpc& rpc, HostId owner, SegmentKey video, std::vector<RenditionId> tracks,
                        RenditionBytes outputs) {
  std::vector<SegmentKey> keys;
  for (const RenditionId& track : tracks) {
    if (!outputs.contains(track)) {
      keys.push_back({{video.track.film, video.track.profile, track}, video.index});
    }
  }
  try {
    if (!keys.empty()) {
      co_await rpc.call(owner, backfill_segments_method, keys);
    }
  } catch (const Error& error) {
    log_debug("backfill_request_failed", error.to_json());
  }
}

}  // namespace playhead
