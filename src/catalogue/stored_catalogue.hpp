#pragma once

#include "catalogue/catalogue_snapshot.hpp"
#include "catalogue/torrent_merge.hpp"
#include "catalogue/torrent_store.hpp"

namespace playhead {

/// The catalogue's operations, each as one atomic read-modify-write of a film's entry. A subclass says where entries
/// are durable.
class StoredCatalogue : public Catalogue {
 public:
  StoredCatalogue(EventLoop& loop, CatalogueSnapshot& snapshot, TorrentStore& torrents)
      : loop_(loop), snapshot_(snapshot), torrents_(torrents) {}

  const Films& get_films() const override { return snapshot_.get_films(); }
  const FilmsByTitle& get_films_by_title() const override { return snapshot_.get_films_by_title(); }
  Task<TorrentDescription> load_torrent(FilmId film) override;
  bool is_magnet_fallback(const FilmId& film, const TorrentDescription& torrent) const override;
  Task<> add_film(FilmRecord record, TorrentDescription torrent) override;
  Task<> modify_film(FilmId film, std::function<bool(FilmRecord&)> modify,
                     std::optional<TorrentDescription> torrent) override;
  Task<> remove_film(FilmId film) override;
  Task<> remove_with_pending_episodes(FilmId main_film) override;
  std::vector<FilmId> list_removed_films() const override { return snapshot_.list_removed_films(); }
  EntryVersion get_entry_version(const FilmId& film) const override;
  EntryOrigin get_origin(const FilmId& film) const override {
    const CatalogueEntry entry = snapshot_.find_entry(film).value_or(CatalogueEntry());
    return {entry.origin_checksum, entry.observed_versions};
  }
  EntryVersion estimate_addition_version(const FilmId& film) const override;
  Task<bool> restore_film(FilmId film, std::shared_ptr<const FilmRecord> record, TorrentDescription torrent,
                          EntryVersion version, EntryOrigin origin) override;
  Subscription subscribe(std::function<void(const FilmId&)> on_change) override {
    return snapshot_.subscribe(std::move(on_change));
  }
  /// `has_source` returns whether this host has source chunks of a film.
  void set_source_query(std::function<Task<bool>(FilmId)> has_source) { has_source_ = std::move(has_source); }

 protected:
  using OptionalEntry = std::optional<CatalogueEntry>;
  struct Replacement {
    CatalogueEntry entry;
    /// Saved before the entry is written.
    std::optional<EncodedTorrent> torrent;
    /// An operator has added a film that the catalogue already has.
    bool is_addition = false;
    /// See TorrentStore::save_torrent().
    bool is_new_film = false;
    /// The write happens only while fetch_revision() of each of these other films is unchanged.
    std::map<FilmId, std::int64_t> expected_revisions;
  };
  using Plan = Task<std::optional<Replacement>>;
  /// Maps the durable entry to its replacement, or to nullopt to keep it. It may be called several times.
  using Planner = std::function<Plan(OptionalEntry)>;

  /// Returns whether the entry was replaced.
  virtual Task<bool> modify_entry(FilmId film, Planner plan) = 0;
  /// Updates the film's entry in the snapshot, and returns its durable revision; 0 if writes never overlap.
  virtual Task<std::int64_t> fetch_revision(FilmId /*film*/) { co_return 0; }

  /// Gives `current` what it lacks of `superseded`, an earlier entry of the film whose torrent is `torrent`.
  Plan plan_merge(CatalogueEntry superseded, TorrentDescription torrent, OptionalEntry current);
  Task<Replacement> make_replacement(FilmWithTorrent film);

  /// Deletes this disk's torrents of the films whose removal `is_final`.
  Task<> remove_leftover_torrents(std::function<bool(const CatalogueEntry&)> is_final);

  /// Returns the digest of the torrent that `previous` names and `next` does not.
  static std::optional<std::string> find_obsolete_torrent(const OptionalEntry& previous, const CatalogueEntry& next);

  EventLoop& loop_;
  CatalogueSnapshot& snapshot_;
  TorrentStore& torrents_;

 private:
  /// Falls back to the magnet link in etcd.
  Task<std::optional<TorrentDescription>> find_torrent(FilmId film, std::string digest);
  /// Returns the torrent of `entry` with what `added` brings, or nullopt if it is lost with its choice of files.
  /// Throws ErrorCode::catalogue_unavailable if the result would replace a file that is only unreadable.
  Task<std::optional<TorrentDescription>> merge_torrent(CatalogueEntry entry, TorrentDescription added);

  Plan plan_addition(FilmWithTorrent added, OptionalEntry current);
  Plan plan_modification(FilmId film, std::function<bool(FilmRecord&)> modify,
                         std::optional<TorrentDescription> torrent, OptionalEntry current);
  Plan plan_removal(FilmId film, OptionalEntry current);
  Plan plan_pack_removal(FilmId main_film, OptionalEntry current);
  Plan plan_restore(FilmId film, CatalogueEntry exported, TorrentDescription torrent, OptionalEntry current);

  std::function<Task<bool>(FilmId)> has_source_;
};

/// The catalogue of a host that runs alone.
class DiskCatalogue : public StoredCatalogue {
 public:
  using StoredCatalogue::StoredCatalogue;

  Task<std::shared_ptr<const FilmRecord>> fetch_film(FilmId film) override { co_return find_film(film); }
  /// Finishes the removals that a crash has interrupted.
  Task<> purge_removed_torrents();

 protected:
  Task<bool> modify_entry(FilmId film, Planner plan) override;

 private:
  Semaphore mutex_{loop_, 1};
};

}  // namespace playhead
