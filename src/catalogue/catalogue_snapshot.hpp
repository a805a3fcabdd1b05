#pragma once

#include <array>
#include <set>

#include "catalogue/catalogue_entry.hpp"
#include "cluster/etcd/topic.hpp"
#include "cluster/state_files.hpp"
#include "core/future.hpp"
#include "core/semaphore.hpp"

namespace playhead {

/// This host's copy of the catalogue, in memory and on disk. It is stored in shards, so that a change rewrites little.
class CatalogueSnapshot {
 public:
  using Shard = std::map<FilmId, CatalogueEntry>;
  static constexpr std::size_t shard_count = 64;
  /// For each shard, a digest of its films' ids and versions; 0 if it is empty.
  using ShardDigests = std::array<std::uint64_t, shard_count>;

  /// A damaged shard is an error unless `is_replica` says that etcd can supply its entries again, as it does those of a
  /// missing one.
  CatalogueSnapshot(EventLoop& loop, StateFiles files, bool is_replica);

  const Catalogue::Films& get_films() const { return films_; }
  const Catalogue::FilmsByTitle& get_films_by_title() const { return films_by_title_; }
  std::optional<CatalogueEntry> find_entry(const FilmId& film) const;
  /// Returns whether a shard's file was damaged or unreadable at the start.
  bool had_damaged_shard() const { return had_damaged_shard_; }
  bool is_removed(const FilmId& film) const;
  std::vector<FilmId> list_removed_films() const;
  std::vector<FilmId> list_entries(const std::function<bool(const CatalogueEntry&)>& matches) const;
  const Shard& get_shard(std::size_t shard_index) const { return shards_.at(shard_index); }
  const ShardDigests& get_shard_digests() const { return shard_digests_; }
  /// Returns a version that is later than that of every entry.
  EntryVersion make_version();
  /// Calls `on_replacement` with the previous and the next entry when a film with another source takes over an id.
  Subscription subscribe_replacements(
      std::function<void(const CatalogueEntry&, const CatalogueEntry&)> on_replacement) {
    return replacement_callbacks_.subscribe(std::move(on_replacement));
  }
  Subscription subscribe(std::function<void(const FilmId&)> on_change) {
    return callbacks_.subscribe(std::move(on_change));
  }

  /// Makes `entry` durable and only then visible. Calls must not overlap. On a full file system, a removal takes the
  /// space of the reserve file.
  Task<> commit_entry(FilmId film, CatalogueEntry entry);
  /// Writes the reserve file if it is missing and fits.
  Task<> restore_reserve();

  /// Makes an entry of the fleet visible. It reaches the disk later.
  void replicate_entry(const FilmId& film, CatalogueEntry entry);
  /// Lets any revision of the film's entry replace the current one.
  void forget_revision(const FilmId& film);
  const ChangeCursor& get_cursor() const { return cursor_; }
  /// The cursor reaches the disk after the entries that precede it.
  void set_cursor(const ChangeCursor& cursor);
  /// Saves what replication has changed, without the usual pauses.
  Task<> flush();
  /// Rewrites from memory each shard whose file is missing, unreadable or damaged.
  Task<> scrub_shards();
  /// Returns once the disk no longer has the entry of an earlier film with this id, of its removal, or from before it
  /// was indexed.
  Task<> save_replacement(FilmId film);
  /// Returns once the disk has the film's current entry.
  Task<> save_entry(const FilmId& film) { return save_shard(get_shard_index(film)); }

 private:
  static std::size_t get_shard_index(const FilmId& film);
  void set_entry(const FilmId& film, CatalogueEntry entry);
  /// Replaces the entry in its shard, without notifying subscribers.
  void store_entry(const FilmId& film, CatalogueEntry entry);
  Task<> write_local_entry(FilmId film, CatalogueEntry entry);
  Task<> write_shard(std::size_t shard_index, Shard shard);
  Task<> save_shard(std::size_t shard_index);
  void request_save();
  Task<> limit_save_rate(std::int64_t saved_entry_count);
  Task<> save_changes();
  /// Saves `urgent_shards_` without pauses.
  Task<> save_urgent_shards();

  EventLoop& loop_;
  StateFiles files_;
  std::array<Shard, shard_count> shards_;
  ShardDigests shard_digests_{};
  Catalogue::Films films_;
  Catalogue::FilmsByTitle films_by_title_;
  CallbackList<const FilmId&> callbacks_;
  CallbackList<const CatalogueEntry&, const CatalogueEntry&> replacement_callbacks_;
  EntryVersion latest_version_ = minimum_clock_version;
  bool had_damaged_shard_ = false;
  ChangeCursor cursor_;
  ChangeCursor saved_cursor_;
  /// The file may cover a shard that was missing or damaged at the start. Writing that shard would hide this.
  bool is_cursor_file_invalid_ = false;
  std::set<std::size_t> dirty_shards_;
  std::set<std::size_t> urgent_shards_;
  bool is_saving_urgent_shards_ = false;
  /// The films that have taken over an id or become ready since their shard was saved, each with the version of that
  /// entry.
  std::map<FilmId, EntryVersion> unsaved_replacements_;
  Semaphore shard_mutex_{loop_, 1};
  std::optional<Future<>> saving_;
  TimePoint next_save_time_ = TimePoint::min();
  bool is_flushing_ = false;
  Condition flush_requested_;
};

}  // namespace playhead
