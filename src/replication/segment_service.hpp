#pragma once

#include <set>

#include "core/deferred_bytes.hpp"
#include "core/event_loop.hpp"
#include "core/interval_set.hpp"
#include "core/segment_key.hpp"

namespace playhead {

inline constexpr Duration second_replica_timeout = 150ms;

struct FetchOptions {
  /// Hosts that are known to have the segment. They are asked before its replicas.
  std::vector<HostId> providers;
  /// No viewer is waiting for the segment yet, so its transfer yields to others, and only such fetches join it.
  bool is_background = false;
  /// A miss will count as the segment's loss, so a slow replica is awaited until it replies or is suspected.
  bool is_exhaustive = false;
  /// With `is_exhaustive`, a miss throws ErrorCode::host_unreachable unless every host that was asked lacks the
  /// segment. A host that is silent or cannot read its files may have it.
  bool requires_certain_miss = false;
  /// A viewer has nothing to play until the segment arrives.
  bool is_viewer_waiting = false;
  /// If it is set, a fetch of a large segment from another host may call it with the first bytes and the segment's
  /// size, before the rest arrives. The fetch can still fail afterwards.
  std::function<void(Bytes, std::int64_t)> on_head;
  /// Withdraws the requests that only this fetch needs, and the fetch then throws ErrorCode::cancelled. A transfer of a
  /// saved segment is shared and fills the cache, so it continues.
  std::stop_token stop;
};

struct SegmentListing {
  SegmentSet segments;
  /// The replica hosts that have not answered, and may have further segments.
  std::set<HostId> silent_replicas;
};

/// The fleet's saved segments, as one host reaches them: its own store, its cache and the segment replicas.
class SegmentService {
 public:
  virtual ~SegmentService() = default;

  /// Returns once `bytes` are durable on this host, or on a replica host if this one's disk is slow. It copies them to
  /// their replicas in the background. Throws ErrorCode::disk_full.
  virtual Task<> publish(SegmentKey key, Bytes bytes) = 0;
  /// Returns the segment, its checksum verified, from this host, a provider or its replicas; nullopt if no reachable
  /// host has it. Concurrent fetches of a key share one transfer.
  virtual Task<std::optional<Bytes>> fetch(SegmentKey key, FetchOptions options) = 0;
  /// Returns the segment if it is better read by the thread that sends it than by fetch(). It does not block.
  virtual std::optional<DeferredBytes> try_defer_fetch(const SegmentKey& /*key*/) { return std::nullopt; }
  /// Makes a later fetch of `key` fast. A local segment need not be read for that.
  virtual Task<> prefetch(SegmentKey key) { co_await fetch(std::move(key), {.is_background = true}); }
  /// Returns the segments in `range` that this host or a reachable replica has saved.
  Task<SegmentSet> list_saved(TrackKey track, SegmentRange range) {
    co_return (co_await query_replicas(std::move(track), range, second_replica_timeout)).segments;
  }
  /// Asks the replica hosts of `range` what they have saved. After `timeout`, one answer is enough for each shard.
  virtual Task<SegmentListing> query_replicas(TrackKey track, SegmentRange range, Duration timeout) = 0;

  /// Returns whether `provider` or a replica host of `key` is known to have evicted it for a lack of space.
  virtual Task<bool> was_evicted(SegmentKey key, HostId provider) = 0;

  /// For a retiring host. Offers the segments that one of their replica hosts has yet to confirm, and returns their
  /// number.
  virtual Task<std::int64_t> count_segments_awaiting_copies() = 0;

  /// Spares `range` from eviction, here and at its replicas, while the result lives.
  virtual Subscription protect_range(TrackKey track, SegmentRange range) = 0;
};

}  // namespace playhead
