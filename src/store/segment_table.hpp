#pragma once

#include <map>
#include <set>

#include "core/interval_set.hpp"
#include "core/lru_cache.hpp"
#include "core/segment_key.hpp"
#include "core/subscription.hpp"
#include "store/disk_quota.hpp"

namespace playhead {

/// The segments of a store, in memory, with their sizes and the order of eviction of each Content.
class SegmentTable {
 public:
  explicit SegmentTable(std::int64_t block_size) : block_size_(block_size) {}

  /// Returns the space that a file of `size` bytes counts as: whole blocks, because a segment may be much smaller than
  /// one.
  std::int64_t compute_used_bytes(std::int64_t size) const { return round_up_to_blocks(size, block_size_); }
  /// Adds a segment as the most recently used.
  void add_segment(const SegmentKey& key, std::int64_t size) { add_segment(key, size, next_use_time_++); }
  /// Adds a segment of an earlier process, which counts as used before any of this process.
  void add_segment(const SegmentKey& key, std::int64_t size, std::int64_t use_time_ns);
  void remove_segment(const SegmentKey& key);
  void mark_used(const SegmentKey& key);

  /// Replaces the tracks of `film` whose segments are Content::prepared_segments.
  void set_prepared_tracks(const FilmId& film, const std::vector<TrackKey>& tracks);

  Subscription protect_range(const TrackKey& track, SegmentRange range);
  /// Returns the least recently used segment that is not protected. That segment and those
  /// passed over are marked as used.
  std::optional<SegmentKey> select_for_eviction(Content content);

  /// Returns a value that is above that of every use so far, and not above that of any later one.
  std::int64_t get_use_clock() const { return next_use_time_; }
  /// Returns the size of the segments that have not been used since get_use_clock() returned `use_clock`. It stops
  /// counting at `limit`.
  std::int64_t sum_unused_bytes(Content content, std::int64_t use_clock, std::int64_t limit) const;

  /// Returns whether select_for_eviction() has returned `key` since it was last added. Only recent tracks are known.
  bool was_evicted(const SegmentKey& key) const;

  bool contains(const SegmentKey& key) const { return get_size(key).has_value(); }
  std::optional<std::int64_t> get_size(const SegmentKey& key) const;
  SegmentSet list_segments(const TrackKey& track, SegmentRange range) const;
  /// Returns the lowest key at or after `start`.
  std::optional<SegmentKey> find_next(const SegmentKey& start) const;

  std::size_t get_count(Content content) const { return get_pool(content).use_order.size(); }
  std::int64_t get_used_bytes(Content content) const { return get_pool(content).used_bytes; }
  std::size_t get_segment_count() const;
  std::int64_t get_segment_bytes() const;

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

  struct Track {
    Content content = Content::encoded_segments;
    std::map<SegmentIndex, UseOrder::iterator> segments;
  };
  using Tracks = std::map<TrackKey, Track>;

  Pool& get_pool(Content content) { return pools_.at(static_cast<std::size_t>(content)); }
  const Pool& get_pool(Content content) const { return pools_.at(static_cast<std::size_t>(content)); }
  Pool& get_pool(const Track& track, SegmentIndex index) {
    return get_pool(index == init_segment_index ? Content::film_objects : track.content);
  }
  Content classify_track(const TrackKey& track) const;
  void reclassify_film(const FilmId& film);
  bool is_protected(const SegmentKey& key) const;

  std::array<Pool, static_cast<std::size_t>(Content::film_objects) + 1> pools_;
  std::int64_t block_size_;
  Tracks tracks_;
  std::set<TrackKey> prepared_tracks_;
  static constexpr std::size_t maximum_evicted_track_count = 1024;
  mutable LruCache<TrackKey, std::shared_ptr<SegmentSet>> evicted_segments_{maximum_evicted_track_count};
  std::multimap<TrackKey, SegmentRange> protected_ranges_;
  /// A counter that starts above any Unix time in nanoseconds of this century.
  std::int64_t next_use_time_ = std::numeric_limits<std::int64_t>::max() / 2;
};

}  // namespace playhead
