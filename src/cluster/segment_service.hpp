#pragma once

#include "core/bytes.hpp"
#include "core/event_loop.hpp"
#include "core/interval_set.hpp"
#include "core/segment_key.hpp"

namespace playhead {

/// The fleet's saved segments, as one host reaches them: its own store, its cache and the segment replicas.
class SegmentService {
 public:
  virtual ~SegmentService() = default;

  /// Returns once `bytes` are durable on this host, and copies them to their replicas in the background. Throws
  /// ErrorCode::disk_full.
  virtual Task<> publish(SegmentKey key, Bytes bytes) = 0;
  /// Returns the segment, its checksum verified, from this host, `providers` or its replicas; nullopt if no reachable
  /// host has it. Concurrent fetches of a key share one transfer.
  virtual Task<std::optional<Bytes>> fetch(SegmentKey key, std::vector<HostId> providers) = 0;
  /// Like fetch(), for a segment that no viewer is waiting for yet. Its transfer yields to those of fetch().
  virtual Task<std::optional<Bytes>> fetch_in_background(SegmentKey key) { return fetch(std::move(key), {}); }
  /// Makes a later fetch of `key` fast. A local segment need not be read for that.
  virtual Task<> prefetch(SegmentKey key) { co_await fetch_in_background(std::move(key)); }
  /// Returns the segments in `range` that this host or a reachable replica has saved.
  virtual Task<SegmentSet> list_saved(TrackKey track, SegmentRange range) = 0;
  /// Like list_saved(), but throws ErrorCode::host_unreachable unless every replica host answers.
  virtual Task<SegmentSet> list_saved_on_all_replicas(TrackKey track, SegmentRange range) {
    return list_saved(std::move(track), range);
  }

  /// Spares `range` from eviction, here and at its replicas, while the result lives.
  virtual Subscription protect_range(TrackKey track, SegmentRange range) = 0;
};

}  // namespace playhead
