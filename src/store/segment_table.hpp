#pragma once

#include <array>
#include <map>

#include "core/interval_set.hpp"
#include "core/segment_key.hpp"
#include "core/subscription.hpp"

namespace playhead {

enum class ObjectKind { segment, source_chunk };

ObjectKind get_object_kind(const TrackKey& track);

/// The segments and source chunks of a store, in memory, with their sizes and the order of eviction of each kind.
class SegmentTable {
 public:
  /// Adds a segment as the most recently used.
  void add_segment(const SegmentKey& key, std::int64_t size) { add_segment(key, size, next_use_time_++); }
  /// Adds a segment of an earlier process, which counts as used before any of this process.
  void add_segment(const SegmentKey& key, std::int64_t size, std::int64_t use_time_ns);
  void remove_segment(const SegmentKey& key);
  void mark_used(const SegmentKey& key);

  Subscription protect_range(const TrackKey& track, SegmentRange range);
  /// Returns the least recently used segment that is neither protected nor made once per film. That segment and those
  /// passed over are marked as used.
  std::optional<SegmentKey> select_for_eviction(ObjectKind kind);

  bool contains(const SegmentKey& key) const { return get_size(key).has_value(); }
  std::optional<std::int64_t> get_size(const SegmentKey& key) const;
  SegmentSet list_segments(const TrackKey& track, SegmentRange range) const;
  /// Returns the lowest key at or after `start`.
  std::optional<SegmentKey> find_next(const SegmentKey& start) const;
  std::size_t get_count(ObjectKind kind) const { return get_pool(kind).use_order.size(); }
  std::int64_t get_used_bytes(ObjectKind kind) const { return get_pool(kind).used_bytes; }

 private:
  struct Entry {
    const TrackKey* track;
    SegmentIndex index;
    std::int64_t size;
  };
  using UseOrder = std::multimap<std::int64_t, Entry>;

  struct Pool {
    UseOrder use_order;
    std::int64_t used_bytes = 0;
  };

  Pool& get_pool(ObjectKind kind) { return pools_.at(static_cast<std::size_t>(kind)); }
  const Pool& get_pool(ObjectKind kind) const { return pools_.at(static_cast<std::size_t>(kind)); }
  bool is_protected(const SegmentKey& key) const;

  std::array<Pool, 2> pools_;
  std::map<TrackKey, std::map<SegmentIndex, UseOrder::iterator>> tracks_;
  std::multimap<TrackKey, SegmentRange> protected_ranges_;
  /// A counter that starts above any Unix time in nanoseconds of this century.
  std::int64_t next_use_time_ = std::numeric_limits<std::int64_t>::max() / 2;
};

}  // namespace playhead
