#pragma once

#include <array>

#include "store/disk_monitor.hpp"
#include "store/disk_quota.hpp"
#include "store/key_locks.hpp"
#include "store/source_files.hpp"

namespace playhead {

/// What may cause the purge of a copy. The store has no policy: it is told this after each start.
enum class Retention {
  /// Only verified copies on other hosts.
  pinned,
  /// The end of its time in the trash.
  trash,
  /// That, or a film that needs its space in the library.
  reclaimable_trash,
  /// Any shortage of space.
  cached,
};

enum class PurgeReason { expired, commanded, reclaimed, moved, evicted };
// NOLINTNEXTLINE(modernize-avoid-c-arrays,modernize-type-traits,modernize-use-ranges)
NLOHMANN_JSON_SERIALIZE_ENUM(PurgeReason, {{PurgeReason::expired, "expired"},
                                           {PurgeReason::commanded, "commanded"},
                                           {PurgeReason::reclaimed, "reclaimed"},
                                           {PurgeReason::moved, "moved"},
                                           {PurgeReason::evicted, "evicted"}})

/// The library's copies on this host's disk. Intact bytes leave it only through purge_source().
///
/// A chunk is listed only once it is durable, and returned only after its checksum has been verified on the very bytes
/// that are returned. One that has been read whole and fails its checksum is deleted. One that is missing or unreadable
/// leaves the list, and a rescan lists it again once it can be read.
///
/// A copy takes memory for each run of consecutive chunks, not for each chunk. The list loads film by film in the
/// background, and out of turn for a film that a call names.
class SourceStore : private QuotaConsumer {
 public:
  using Document = SourceFiles::Document;

  struct Copy {
    CopyChunks chunks;
    /// The sum of the sizes of `chunks`.
    std::int64_t size_bytes = 0;
    Retention retention = Retention::pinned;
    /// See SourceFiles::FilmListing.
    bool has_release_marker = false;
  };
  using Copies = std::map<CopyKey, Copy>;

  SourceStore(EventLoop& loop, SourceFiles files, DiskQuota& quota, DiskMonitor& monitor);

  /// Returns once the chunk is durable. Throws ErrorCode::disk_full, UnknownVersionError or std::system_error.
  Task<> save_chunk(SegmentKey key, ChecksummedBytes chunk);
  /// Returns nullopt if the chunk is missing, unreadable or damaged, or if its read hangs. It takes no lock.
  Task<std::optional<ChecksummedBytes>> read_chunk(SegmentKey key);
  /// See SourceFiles. Both throw std::system_error, also if the disk hangs.
  Task<std::optional<Bytes>> read_document(const CopyKey& copy, Document document);
  Task<> write_document(CopyKey copy, Document document, Bytes content);
  /// Gives the unidentified copy of `copy.film` its source id, unless `copy` exists. Throws std::system_error.
  Task<> identify_copy(CopyKey copy);

  /// Deletes a copy with its manifest and torrent, and logs that, if `is_allowed` holds at that moment. Returns whether
  /// it did. What the disk refuses to delete is listed again by a rescan.
  Task<bool> purge_source(CopyKey copy, PurgeReason reason, std::function<bool()> is_allowed);
  bool is_purging(const CopyKey& copy) const { return purging_copies_.contains(copy); }
  void set_retention(const CopyKey& copy, Retention retention);

  /// The copies are incomplete until wait_until_loaded() returns; those of one film, until load_film() does.
  const Copies& get_copies() const { return copies_; }
  std::ranges::subrange<Copies::const_iterator> get_copies(const FilmId& film) const;
  const Copy* find_copy(const CopyKey& copy) const;
  std::int64_t get_used_bytes(Retention retention) const { return used_bytes_.at(static_cast<std::size_t>(retention)); }
  Task<> load_film(FilmId film);
  Task<> wait_until_loaded() { co_await loaded_.get(); }
  bool is_loaded() const { return loaded_.is_ready(); }
  DiskMonitor& get_disk_monitor() { return monitor_; }
  /// Calls `on_change` after a document has created a copy, and after a copy has lost or regained chunks by damage, a
  /// rescan or an eviction.
  Subscription subscribe(std::function<void(const CopyKey&)> on_change) {
    return change_callbacks_.subscribe(std::move(on_change));
  }

  /// See run_scrub().
  Task<> scrub_chunks(std::int64_t bytes_per_second, Duration minimum_pass_interval);
  /// Verifies one chunk. Returns its size if it is intact, and otherwise 0.
  Task<std::int64_t> scrub_chunk(SegmentKey key);
  /// Compares the list with the directories, and reads each chunk on which the two disagree.
  Task<> rescan_copies();
  /// Calls rescan_copies() every `interval`, and sooner after a failure. It never returns.
  Task<> rescan_periodically(Duration interval);

 private:
  std::int64_t get_used_bytes(Content content) const override;
  /// Purges one copy whose retention is `cached`.
  Task<std::int64_t> evict(Content content, std::int64_t size) override;

  Task<> load_copies();
  Task<std::vector<FilmId>> list_stored_films();
  Task<SourceFiles::FilmListing> list_film(const FilmId& film);
  Task<> rescan_film(FilmId film);
  /// Lists an unlisted chunk if it is intact. Returns false if that should be tried again.
  Task<bool> recover_chunk(SegmentKey key);
  /// Makes the next rescan begin at once, with sample_chunks().
  void request_sampling();
  /// Reads the chunks of each file up to the first intact one, which finds a dead disk without a whole scrub.
  Task<> sample_chunks();

  // These wait for as long as the disk hangs.
  Task<> lock_and_save(SegmentKey key, ChecksummedBytes chunk);
  Task<std::optional<ChecksummedBytes>> lock_and_verify(SegmentKey key);
  Task<> lock_and_write(CopyKey copy, Document document, Bytes content);
  Task<> lock_and_identify(CopyKey copy);
  Task<Subscription> lock_key(SegmentKey key);

  // The caller holds the key's lock.
  Task<std::optional<ChecksummedBytes>> verify_chunk(SegmentKey key);
  Task<> write_chunk(SegmentKey key, ChecksummedBytes chunk);
  Task<bool> remove_damaged_chunk(SegmentKey key);

  Task<std::optional<ChecksummedBytes>> read_file(const SegmentKey& key);
  bool contains(const SegmentKey& key) const;
  std::optional<SegmentKey> find_next(const SegmentKey& start) const;
  void set_listed(const SegmentKey& key, bool is_listed);
  void add_used_bytes(Retention retention, std::int64_t size);

  EventLoop& loop_;
  SourceFiles files_;
  DiskQuota& quota_;
  DiskMonitor& monitor_;
  Copies copies_;
  std::array<std::int64_t, static_cast<std::size_t>(Retention::cached) + 1> used_bytes_{};
  Future<> loaded_{loop_};
  std::set<FilmId> loaded_films_;
  KeyLocks locks_{loop_};
  Semaphore writers_;
  /// The tracks whose directories this process has made durable.
  std::set<TrackKey> durable_tracks_;
  /// The tracks whose latest write has failed, possibly between its rename and the sync of its directory.
  std::set<TrackKey> unsynced_tracks_;
  std::set<CopyKey> purging_copies_;
  std::set<FilmId> rescanning_films_;
  /// The films that may have chunks which the list lacks.
  std::set<FilmId> suspect_films_;
  bool needs_sampling_ = false;
  Condition rescan_requested_{loop_};
  CallbackList<const CopyKey&> change_callbacks_;
  Subscription state_subscription_ = monitor_.subscribe_state([this] { request_sampling(); });
  Subscription quota_registration_ = quota_.add_consumer({Content::library_chunks, Content::cached_chunks}, *this);
};

}  // namespace playhead
