#pragma once

#include "cluster/catalogue/catalogue_snapshot.hpp"
#include "cluster/replication/segment_messages.hpp"
#include "core/lru_cache.hpp"
#include "store/segment_store.hpp"

namespace playhead {

/// The segments that this host has: its store behind a bounded cache of verified bytes. It keeps none of a removed
/// film.
class LocalSegments {
 public:
  LocalSegments(EventLoop& loop, SegmentStore& store, CatalogueSnapshot& catalogue, std::size_t cache_bytes);

  SegmentStore& get_store() { return store_; }

  /// Concurrent reads of a key share one disk read.
  Task<OptionalSegment> read_segment(SegmentKey key);
  /// Throws ErrorCode::disk_full, or ErrorCode::not_found if the film has been removed.
  Task<> save_segment(SegmentKey key, ChecksummedBytes segment, SegmentStore::Origin origin);
  void cache_segment(const SegmentKey& key, const ChecksummedBytes& segment);

  /// Completes the removals of films that a crash has interrupted.
  Task<> purge_removed_films();

 private:
  Task<OptionalSegment> load_segment(SegmentKey key);
  void mark_prepared_tracks(const FilmId& film);
  void purge_if_removed(const FilmId& film);

  EventLoop& loop_;
  SegmentStore& store_;
  CatalogueSnapshot& catalogue_;
  LruCache<SegmentKey, ChecksummedBytes> cache_;
  std::map<SegmentKey, Future<OptionalSegment>> loads_;
  Subscription catalogue_subscription_;
};

}  // namespace playhead
