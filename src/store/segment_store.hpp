#pragma once

#include <set>

#include "core/semaphore.hpp"
#include "store/disk_quota.hpp"
#include "store/hang_detector.hpp"
#include "store/read_runner.hpp"
#include "store/segment_files.hpp"
#include "store/segment_table.hpp"

namespace playhead {

/// Returns the log fields "film", "rendition" and "index" of `key`, and `fields`.
Json describe_segment(const SegmentKey& key, Json fields = Json::object());

/// Returns "segment_<action>" or "source_chunk_<action>".
std::string get_event_name(const SegmentKey& key, std::string_view action);

enum class DiskState {
  writable,
  /// The disk is full, or has only just begun to fail.
  unwritable,
  /// The disk has been returning errors or hanging for so long that its files count as no copy.
  failed,
};

/// The segments and source chunks on this host's disk. A segment is listed only once it is durable, and returned only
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
  /// Returns whether the disk may have the file of `key`, even if read_segment() cannot read it.
  bool may_have_segment(const SegmentKey& key) const {
    return table_.contains(key) || suspect_films_.contains(key.track.film);
  }
  Task<SegmentSet> list_segments(TrackKey track, SegmentRange range);
  /// Removes a copy that other hosts have taken over. `is_surplus` is evaluated at the moment of the removal.
  Task<> remove_surplus_copy(SegmentKey key, std::function<bool()> is_surplus);
  /// If the disk refuses, rescans repeat the removal until it succeeds or a file of the film is saved again.
  Task<> remove_film(FilmId film);
  /// Returns the source chunks of `film`, by the `rendition` of their track.
  Task<std::map<RenditionId, SegmentSet>> list_source_chunks(FilmId film);
  /// Verifies every file, at `bytes_per_second`, and treats one that is damaged or missing as read_segment() does. A
  /// pass begins at most once per `minimum_pass_interval`. It never returns.
  Task<> scrub_files(std::int64_t bytes_per_second, Duration minimum_pass_interval);
  /// Verifies one file likewise. Returns its size if it is intact, and otherwise 0.
  Task<std::int64_t> scrub_file(SegmentKey key);
  /// Compares the table with the directories of the source chunks, and with all directories of the films that have had
  /// a failure. It reads each file on which the two disagree.
  Task<> rescan_files();
  /// Calls rescan_files() every `interval`, and sooner after a failure. It never returns.
  Task<> rescan_periodically(Duration interval);

  /// Throws std::system_error while a directory that the store needs cannot be listed or written, or a read hangs.
  Task<> check_directories();
  HangDetector& get_hang_detector() { return operations_; }
  DiskState get_disk_state() const { return disk_state_; }
  void set_disk_state(DiskState state);
  Subscription subscribe_disk_state(std::function<void()> on_change) {
    return disk_state_callbacks_.subscribe(std::move(on_change));
  }

  /// Makes the latest set_source_cached() for `film` durable. Throws std::system_error.
  Task<> save_release_marker(FilmId film);

  /// Makes each eviction of a released film's chunks wait until the result is destroyed.
  Subscription suspend_source_eviction();
  /// For some minutes, evicts the cached chunks of `film` only after all other content.
  void protect_cached_source(const FilmId& film);

  /// See SegmentTable.
  void set_source_cached(const FilmId& film, bool is_cached);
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

  /// Calls `on_failure` after a disk operation has failed, and while one hangs.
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
  /// Makes the next rescan begin at once, with sample_source_chunks().
  void request_sampling();
  /// Reads the chunks of each source file up to the first intact one, which finds a dead disk without a whole scrub.
  Task<> sample_source_chunks();
  Task<> rescan_film(FilmId film, bool is_source_only);
  /// Deletes the files of a film of `removed_films_`. The caller holds the film's lock.
  Task<> remove_film_files(FilmId film);
  /// Lists an unlisted file if it is intact. Returns false if that should be tried again.
  Task<bool> recover_file(SegmentKey key);
  Task<std::vector<FilmId>> list_stored_films(bool is_source_only);
  Task<SegmentFiles::FilmListing> list_film(FilmId film, bool is_source_only);
  void report_directory_failure(const FilmId& film);
  bool is_loaded(const FilmId& film) const { return loaded_.is_ready() || loaded_films_.contains(film); }
  Task<> load_table();
  Task<> load_film(FilmId film);

  /// A film's lock excludes the locks of all its keys. Reads of intact segments take neither.
  Task<Subscription> lock_film(FilmId film);
  Task<Subscription> lock_key(SegmentKey key);

  // These wait for as long as the disk hangs.
  Task<> lock_and_save(SegmentKey key, ChecksummedBytes segment, Origin origin);
  Task<std::optional<ChecksummedBytes>> lock_and_verify(SegmentKey key);
  Task<> write_release_marker(FilmId film);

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
  DiskQuota& quota_;
  SegmentTable table_;
  Future<> loaded_;
  std::set<FilmId> loaded_films_;
  /// Recently written tracks, whose directories this process has made durable.
  std::set<TrackKey> durable_tracks_;
  std::set<FilmId> locked_films_;
  std::set<SegmentKey> locked_keys_;
  /// The tracks whose latest write has failed, possibly between its rename and the sync of its directory.
  std::set<TrackKey> unsynced_tracks_;
  std::set<FilmId> rescanning_films_;
  /// The removed films that still have files.
  std::set<FilmId> removed_films_;
  /// The films that may have files which the table lacks.
  std::set<FilmId> suspect_films_;
  /// The films whose directories check_directories() has yet to find usable.
  std::set<FilmId> unchecked_films_;
  bool needs_full_rescan_ = false;
  bool needs_sampling_ = false;
  bool is_source_eviction_suspended_ = false;
  Condition rescan_requested_{loop_};
  DiskState disk_state_ = DiskState::writable;
  /// Watches the operations that change the disk. Reads go on while those hang, and the reverse.
  HangDetector operations_{loop_};
  ReadRunner reads_{loop_};
  /// By the chunk that was read, its protection and the timer that ends it.
  std::map<SegmentKey, std::pair<Subscription, Subscription>> read_protections_;
  Condition unlocked_;
  /// Writes occupy few of the loop's blocking threads, so reads never queue behind fsyncs, nor new segments behind
  /// copies.
  Semaphore encoded_writers_;
  Semaphore copy_writers_;

  std::function<Task<>(FilmId)> write_barrier_;
  CallbackList<const SegmentKey&> damage_callbacks_;
  CallbackList<const SegmentKey&> recovery_callbacks_;
  CallbackList<> failure_callbacks_;
  CallbackList<> disk_state_callbacks_;
  Subscription hang_subscription_ = operations_.subscribe([this] { failure_callbacks_.notify(); });
  Subscription quota_registration_ = quota_.add_consumer(
      {Content::library_chunks, Content::cached_chunks, Content::remuxed_segments, Content::encoded_segments,
       Content::prepared_segments, Content::film_objects, Content::chunks_ahead},
      *this);
};

}  // namespace playhead
