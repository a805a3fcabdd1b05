#include "extraction/extraction_protocol.hpp"

#include "core/log.hpp"

namespace playhead {

std::vector<SegmentKey> list_omitted_segments(const SegmentKey& video, const std::vector<RenditionId>& tracks,
                                              const RenditionBytes& outputs) {
  std::vector<SegmentKey> keys;
  for (const RenditionId& track : tracks) {
    if (!outputs.contains(track)) {
      keys.push_back({{video.track.film, video.track.profile, track}, video.index});
    }
  }
  return keys;
}

Task<> request_backfill(Rpc& rpc, HostId owner, std::vector<SegmentKey> keys) {
  try {
    if (!keys.empty()) {
      co_await rpc.call(owner, backfill_segments_method, keys);
    }
  } catch (const Error& error) {
    log_debug("backfill_request_failed", error.to_json());
  }
}

}  // namespace playhead
