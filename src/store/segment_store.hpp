#pragma once

#include <set>

#include "core/semaphore.hpp"
#include "store/disk_monitor.hpp"
#include "store/disk_quota.hpp"
#include "store/key_locks.hpp"
#include "store/segment_files.hpp"
#include "store/segment_table.hpp"

namespace playhead {

/// The segments on this host's disk. A segment is listed only once it is durable, and returned only
/// after its checksum has been verified on the very bytes that are returned. Each removal is logged.
///
/// Only a file that has been read whole and fails its checksum is deleted as damaged. One that is missing or unreadable
/// leaves the table, and a rescan lists it again once it can be read.
///
/// The table loads film by film in the background, and out of turn for a film that a call names.
class SegmentStore : private QuotaConsumer {
 public:
  enum class Origin { encoded, copy };

  /// See SegmentTable::compute_used_bytes() for `block_size`.
  SegmentStore(EventLoop& loop, SegmentFiles files, DiskQuota& quota, std::int64_t block_size = 1);

  /// Makes save_segment() wait for `barrier` of the key's film before it writes the file.
  void set_write_barrier(std::function<Task<>(FilmId)> barrier) { write_barrier_ = std::move(barrier); }
  /// Returns once the segment is durable. Throws ErrorCode::disk_full, UnknownVersionError or std::system_error.
  Task<> save_segment(SegmentKey key, ChecksummedBytes segment, Origin origin);
  /// Returns nullopt if the segment is missing, unreadable or damaged, or if its read hangs. A file of a later format
  /// version counts as missing, and stays on disk.
  Task<std::optional<ChecksummedBytes>> read_segment(SegmentKey key);
  /// Returns nullopt unless the segment is listed, and its file is in the page cache. It does not block. The result
  /// leaves the handling of a damaged file to read_segment().
  std::optional<DeferredBytes> try_defer_read(const SegmentKey& key);
  /// Returns whether the disk may have the file of `key`, even if read_segment() cannot read it.
  bool may_have_segment(const SegmentKey& key) const {
    return table_.contains(key) || suspect_films_.contains(key.track.film);
  }
  Task<SegmentSet> list_segments(TrackKey track, SegmentRange range);
  /// Removes a copy that other hosts have taken over. `is_surplus` is evaluated at the moment of the removal.
  Task<> remove_surplus_copy(SegmentKey key, std::function<bool()> is_surplus);
  /// If the disk refuses, rescans repeat the removal until it succeeds or a file of the film is saved again.
  Task<> remove_film(FilmId film);
  /// See run_scrub(). It treats a file that is damaged or missing as read_segment() does.
  Task<> scrub_files(std::int64_t bytes_per_second, Duration minimum_pass_interval);
  /// Verifies one file likewise. Returns its size if it is intact, and otherwise 0.
  Task<std::int64_t> scrub_file(SegmentKey key);
  /// Compares the table with the directories of the films that have had a failure, and at times with those of all. It
  /// reads each file on which the two disagree.
  Task<> rescan_files();
  /// Calls rescan_files() every `interval`, and sooner after a failure. It never returns.
  Task<> rescan_periodically(Duration interval);

  /// Throws std::system_error while a directory that the store needs cannot be listed or written, or a read hangs.
  Task<> check_directories();
  DiskMonitor& get_disk_monitor() { return monitor_; }

  /// `has_copy` returns whether this host's library may have a copy of a film.
  void set_library_query(std::function<bool(const FilmId&)> has_copy) { has_library_copy_ = std::move(has_copy); }
  /// Returns whether `key` is the media index of a film that this host's library has.
  bool is_library_index(const SegmentKey& key) const {
    return key == make_media_index_key(key.track.film, key.track.profile) && has_library_copy_ &&
           has_library_copy_(key.track.film);
  }

  /// See SegmentTable.
  void set_prepared_tracks(const FilmId& film, const std::vector<TrackKey>& tracks) {
    table_.set_prepared_tracks(film, tracks);
  }

  Subscription protect_range(const TrackKey& track, SegmentRange range) { return table_.protect_range(track, range); }
  void mark_used(const SegmentKey& key) { table_.mark_used(key); }
  /// Calls `on_damage` after a segment has left the table because its file is damaged, missing, unreadable or of a
  /// later version.
  Subscription subscribe(std::function<void(const SegmentKey&)> on_damage) {
    return damage_callbacks_.subscribe(std::move(on_damage));
  }

  /// Calls `on_recovery` after a rescan has added a file to the table.
  Subscription subscribe_recoveries(std::function<void(const SegmentKey&)> on_recovery) {
    return recovery_callbacks_.subscribe(std::move(on_recovery));
  }

  /// The table is incomplete until wait_until_loaded() returns.
  const SegmentTable& get_table() const { return table_; }
  Task<> wait_until_loaded() { co_await loaded_.get(); }
  bool is_loaded() const { return loaded_.is_ready(); }

 private:
  std::int64_t get_used_bytes(Content content) const override { return table_.get_used_bytes(content); }
  Task<std::int64_t> evict(Content content, std::int64_t size) override;
  Task<> rescan_film(FilmId film);
  /// Deletes the files of a film of `removed_films_`. The caller holds the film's lock.
  Task<> remove_film_files(FilmId film);
  /// Lists an unlisted file if it is intact. Returns false if that should be tried again.
  Task<bool> recover_file(SegmentKey key);
  Task<std::vector<FilmId>> list_stored_films();
  Task<SegmentFiles::FilmListing> list_film(const FilmId& film);
  bool is_loaded(const FilmId& film) const { return loaded_.is_ready() || loaded_films_.contains(film); }
  Task<> load_table();
  Task<> load_film(FilmId film);

  /// Reads of intact segments take no lock.
  Task<Subscription> lock_key(SegmentKey key);

  // These wait for as long as the disk hangs.
  Task<> lock_and_save(SegmentKey key, ChecksummedBytes segment, Origin origin);
  Task<std::optional<ChecksummedBytes>> lock_and_verify(SegmentKey key);

  // The caller holds the key's lock.
  Task<std::optional<ChecksummedBytes>> verify_segment(SegmentKey key);
  Task<> write_segment(SegmentKey key, ChecksummedBytes segment);
  /// Both return false if the disk has refused the removal. The segment then stays listed.
  Task<bool> remove_segment(SegmentKey key, std::string reason);
  Task<bool> remove_file(SegmentKey key, std::string reason);

  /// See SegmentFiles::read_existing_segment().
  Task<std::optional<ChecksummedBytes>> read_file(const SegmentKey& key);
  void list_segment(const SegmentKey& key, std::int64_t size);
  void unlist_segment(const SegmentKey& key);
  void update_gauges() const;

  EventLoop& loop_;
  SegmentFiles files_;
  const bool can_defer_reads_ = files_.supports_deferred_reads();
  DiskQuota& quota_;
  SegmentTable table_;
  Future<> loaded_;
  std::set<FilmId> loaded_films_;
  /// Recently written tracks, whose directories this process has made durable.
  std::set<TrackKey> durable_tracks_;
  KeyLocks locks_{loop_};
  /// The tracks whose latest write has failed, possibly between its rename and the sync of its directory.
  std::set<TrackKey> unsynced_tracks_;
  std::set<FilmId> rescanning_films_;
  /// The removed films that still have files.
  std::set<FilmId> removed_films_;
  /// The films that may have files which the table lacks.
  std::set<FilmId> suspect_films_;
  bool needs_full_rescan_ = false;
  Condition rescan_requested_{loop_};
  DiskMonitor monitor_{loop_};
  HangDetector& operations_ = monitor_.get_operations();
  ReadRunner& reads_ = monitor_.get_reads();
  /// Writes occupy few of the loop's blocking threads, so reads never queue behind fsyncs, nor new segments behind
  /// copies.
  Semaphore encoded_writers_;
  Semaphore copy_writers_;

  std::function<Task<>(FilmId)> write_barrier_;
  std::function<bool(const FilmId&)> has_library_copy_;
  CallbackList<const SegmentKey&> damage_callbacks_;
  CallbackList<const SegmentKey&> recovery_callbacks_;
  Subscription quota_registration_ = quota_.add_consumer(
      {Content::remuxed_segments, Content::encoded_segments, Content::prepared_segments, Content::film_objects}, *this);
};

}  // namespace playhead
