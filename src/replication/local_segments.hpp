#pragma once

#include "catalogue/catalogue_replica.hpp"
#include "core/expiring_cache.hpp"
#include "replication/segment_messages.hpp"
#include "store/segment_store.hpp"

namespace playhead {

/// The segments that this host has: its store behind a bounded cache of verified bytes. It keeps none of a removed
/// film, or of another source than the film has.
class LocalSegments {
 public:
  LocalSegments(EventLoop& loop, SegmentStore& store, CatalogueReplica& catalogue, std::size_t cache_bytes);

  SegmentStore& get_store() { return store_; }
  bool is_removed(const FilmId& film) const { return catalogue_.is_removed(film); }
  /// Returns FilmRecord::removal_version, or 0 if this host does not have the film.
  Timestamp get_removal_version(const FilmId& film) const;

  /// Concurrent reads of a key share one disk read.
  Task<OptionalSegment> read_segment(SegmentKey key);
  /// See SegmentStore::try_defer_read(). A segment that has been read recently is left to the cache.
  std::optional<DeferredBytes> try_defer_read(const SegmentKey& key);
  /// Throws ErrorCode::disk_full, or ErrorCode::not_found if the film has been removed.
  Task<> save_segment(SegmentKey key, ChecksummedBytes segment, SegmentStore::Origin origin);
  void cache_segment(const SegmentKey& key, const ChecksummedBytes& segment);

  /// Calls `on_segment` for each stored segment of a film that has been added again with the same source. Hosts that
  /// saw the removal have deleted their copies.
  Subscription subscribe_retained_segments(std::function<void(const SegmentKey&)> on_segment) {
    return retention_callbacks_.subscribe(std::move(on_segment));
  }

  /// Completes the removals of films that a crash has interrupted.
  Task<> purge_removed_films();

 private:
  Task<OptionalSegment> load_segment(SegmentKey key);
  void mark_prepared_tracks(const FilmId& film);
  void report_retained_segments(const FilmId& film);
  void purge_if_removed(const FilmId& film);
  /// Removes what was made from the other sources that have had the film's id.
  void purge_other_sources(const FilmId& film);
  Task<> purge_other_sources_after_delay(FilmId film);
  /// Removes what the keys do not tell apart: the previous source's segments, if they have no tag.
  void handle_replacement(const FilmSummary& previous, const FilmSummary& next);
  Task<> remove_tracks(FilmId film, std::function<bool(const TrackKey&)> matches);
  /// Also hides the film's segments until the removal is complete.
  Task<> remove_untagged_segments(FilmId film);

  EventLoop& loop_;
  SegmentStore& store_;
  CatalogueReplica& catalogue_;
  ExpiringCache<SegmentKey, ChecksummedBytes> cache_;
  /// The keys that the cache would hold if it kept every read. Most segments are read once, and the kernel caches their
  /// files, so only a second read is kept.
  ExpiringCache<SegmentKey, std::monostate> recent_reads_;
  std::map<SegmentKey, Future<OptionalSegment>> loads_;
  std::multiset<FilmId> hidden_films_;
  /// The FilmRecord::removal_version for which report_retained_segments() has last reported each film.
  std::map<FilmId, Timestamp> reported_removals_;
  CallbackList<const SegmentKey&> retention_callbacks_;
  Subscription catalogue_subscription_;
  Subscription replacement_subscription_;
};

}  // namespace playhead
