#pragma once

#include <set>

#include "core/semaphore.hpp"
#include "store/disk_quota.hpp"
#include "store/segment_files.hpp"
#include "store/segment_table.hpp"

namespace playhead {

/// Returns the log fields "film", "rendition" and "index" of `key`, and `fields`.
Json describe_segment(const SegmentKey& key, Json fields = Json::object());

/// Returns "segment_<action>" or "source_chunk_<action>".
std::string get_event_name(const SegmentKey& key, std::string_view action);

/// The segments and source chunks on this host's disk. A segment is listed only once it is durable, and returned only
/// after its checksum has been verified on the very bytes that are returned. Each removal is logged.
///
/// The table loads film by film in the background, and out of turn for a film that a call names.
class SegmentStore : private QuotaConsumer {
 public:
  enum class Origin { encoded, copy };

  SegmentStore(EventLoop& loop, SegmentFiles files, DiskQuota& quota);

  /// Returns once the segment is durable. Throws ErrorCode::disk_full, UnknownVersionError or std::system_error.
  Task<> save_segment(SegmentKey key, ChecksummedBytes segment, Origin origin);
  /// Returns nullopt if the segment is missing or damaged, and removes a damaged one. A file of a later format version
  /// counts as missing, and stays on disk.
  Task<std::optional<ChecksummedBytes>> read_segment(SegmentKey key);
  Task<SegmentSet> list_segments(TrackKey track, SegmentRange range);
  /// Removes a copy that other hosts have taken over. `is_surplus` is evaluated at the moment of the removal.
  Task<> remove_surplus_copy(SegmentKey key, std::function<bool()> is_surplus);
  Task<> remove_film(FilmId film);
  /// Returns the source chunks of `film`, by the `rendition` of their track.
  Task<std::map<RenditionId, SegmentSet>> list_source_chunks(FilmId film);
  /// Verifies every file, at `bytes_per_second`, and treats one that is damaged or missing as read_segment() does. A
  /// pass begins at most once per `minimum_pass_interval`. It never returns.
  Task<> scrub_files(std::int64_t bytes_per_second, Duration minimum_pass_interval);

  /// Lists again the source chunks that returned I/O errors, if they can now be read.
  Task<> recover_unreadable_chunks();

  /// See SegmentTable.
  void set_source_cached(const FilmId& film, bool is_cached);
  void set_prepared_tracks(const FilmId& film, const std::vector<TrackKey>& tracks) {
    table_.set_prepared_tracks(film, tracks);
  }

  Subscription protect_range(const TrackKey& track, SegmentRange range) { return table_.protect_range(track, range); }
  void mark_used(const SegmentKey& key) { table_.mark_used(key); }
  /// Calls `on_damage` after a segment has left the table because its file is damaged, missing or of a later version.
  Subscription subscribe(std::function<void(const SegmentKey&)> on_damage) {
    return damage_callbacks_.subscribe(std::move(on_damage));
  }

  /// Calls `on_failure` after a segment could not be written or removed.
  Subscription subscribe_failures(std::function<void()> on_failure) {
    return failure_callbacks_.subscribe(std::move(on_failure));
  }

  /// The table is incomplete until wait_until_loaded() returns.
  const SegmentTable& get_table() const { return table_; }
  Task<> wait_until_loaded() { co_await loaded_.get(); }
  bool is_loaded() const { return loaded_.is_ready(); }

 private:
  std::int64_t get_used_bytes(Content content) const override {
    return content == Content::chunks_ahead ? 0 : table_.get_used_bytes(content);
  }
  Task<std::int64_t> evict(Content content, std::int64_t size) override;
  /// Spares the cached chunks from `key` on for a while, because a viewer is going to need them.
  void protect_chunks_ahead(const SegmentKey& key);
  /// Returns the size of the file if it is intact.
  Task<std::int64_t> scrub_file(SegmentKey key);
  /// Removes from the table the segments of `track` whose files are gone.
  Task<> unlist_missing_files(TrackKey track);
  bool is_loaded(const FilmId& film) const { return loaded_.is_ready() || loaded_films_.contains(film); }
  Task<> load_table();
  Task<> load_film(FilmId film);

  /// A film's lock excludes the locks of all its keys. Reads of intact segments take neither.
  Task<Subscription> lock_film(FilmId film);
  Task<Subscription> lock_key(SegmentKey key);

  // The caller holds the key's lock.
  Task<std::optional<ChecksummedBytes>> verify_segment(SegmentKey key);
  Task<> write_segment(SegmentKey key, ChecksummedBytes segment);
  Task<> remove_segment(SegmentKey key, std::string reason);

  Task<std::optional<ChecksummedBytes>> read_file(SegmentKey key);
  void unlist_segment(const SegmentKey& key);
  void update_gauges() const;

  EventLoop& loop_;
  SegmentFiles files_;
  DiskQuota& quota_;
  SegmentTable table_;
  Future<> loaded_;
  std::set<FilmId> loaded_films_;
  /// Recently written tracks, whose directories this process has made durable.
  std::set<TrackKey> durable_tracks_;
  std::set<FilmId> locked_films_;
  std::set<SegmentKey> locked_keys_;
  std::set<TrackKey> relisted_tracks_;
  /// The source chunks whose last read has returned EIO. Their files stay on disk.
  std::set<SegmentKey> unreadable_chunks_;
  /// By the chunk that was read, its protection and the timer that ends it.
  std::map<SegmentKey, std::pair<Subscription, Subscription>> read_protections_;
  Condition unlocked_;
  /// Writes occupy few of the loop's blocking threads, so reads never queue behind fsyncs, nor new segments behind
  /// copies.
  Semaphore encoded_writers_;
  Semaphore copy_writers_;
  CallbackList<const SegmentKey&> damage_callbacks_;
  CallbackList<> failure_callbacks_;
  Subscription quota_registration_ = quota_.add_consumer(
      {Content::library_chunks, Content::cached_chunks, Content::remuxed_segments, Content::encoded_segments,
       Content::prepared_segments, Content::film_objects, Content::chunks_ahead},
      *this);
};

}  // namespace playhead
