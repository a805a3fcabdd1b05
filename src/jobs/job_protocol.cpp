#include "jobs/job_protocol.hpp"

#include "core/log.hpp"

namespace playhead {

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
