#pragma once

#include "catalogue/film_torrents.hpp"

namespace playhead {

struct CatalogueOptions {
  /// The id for an etcd that has none. If it is empty, that gets its former id or a random one.
  std::string fleet_id;
  Duration trash_retention{};
  /// See FleetIdFile.
  std::set<std::string> etcd_locations;
};

/// The catalogue of the previous release, while a fleet is being upgraded from it. See src/migration.
class PreviousCatalogue {
 public:
  using Planner = std::function<Task<std::optional<FilmEntry>>()>;

  virtual ~PreviousCatalogue() = default;

  /// Returns the id under which the previous release's entries in etcd are native, or an empty one if it has none.
  virtual Task<std::string> fetch_fleet_id() = 0;
  /// Returns once the replica has those entries.
  virtual Task<> follow_etcd() = 0;
  /// Joins the film's entry into the replica, and returns whether the previous release has the film.
  virtual Task<bool> refresh_entry(FilmId film) = 0;
  /// Stores the result of `plan` in the form that the previous release reads.
  virtual Task<bool> modify_entry(FilmId film, Planner plan) = 0;
};

/// The catalogue's commands, each as one atomic read-modify-write of a film's entry.
class FilmCatalogue : public Catalogue {
 public:
  FilmCatalogue(const ReplicationContext& context, CatalogueOptions options);

  const ReplicationContext& get_context() const { return context_; }
  CatalogueReplica& get_replica() { return replica_; }
  /// Call it before start().
  void set_previous_catalogue(PreviousCatalogue& previous) { previous_ = &previous; }
  /// Returns once the replica has all that etcd has. It stays current from then on.
  Task<> start();
  bool is_fleet_id_established() const { return fleet_id_established_.is_ready(); }
  /// Copies what a few other hosts have, for the changes that etcd has lost or cannot deliver.
  Task<> copy_from_peers();
  /// On a host that runs alone, writes the missing ones of the files that edit_with_reserve() deletes.
  Task<> restore_reserve();
  /// See TorrentStore::hand_over_files().
  Task<std::int64_t> hand_over_torrents() { return torrents_.get_store().hand_over_files(); }

  const Films& get_films() const override { return replica_.get_films(); }
  const FilmsByTitle& get_films_by_title() const override { return replica_.get_films_by_title(); }
  std::shared_ptr<const FilmRecord> find_film(const FilmId& film) const override { return replica_.find_film(film); }
  std::vector<FilmId> list_removed_films() const override;
  std::shared_ptr<const FilmEntry> find_entry(const FilmId& film) const override;
  Task<std::shared_ptr<const FilmRecord>> fetch_film(FilmId film) override;
  Task<> refresh_entry(FilmId film) override;
  Task<TorrentDescription> load_torrent(FilmId film) override;
  bool is_magnet_fallback(const FilmId& film, const TorrentDescription& torrent) const override;
  Task<> add_film(FilmRecord record, TorrentDescription torrent) override;
  Task<> modify_film(FilmId film, std::function<bool(FilmRecord&)> modify,
                     std::optional<TorrentDescription> torrent) override;
  using Catalogue::remove_film;
  Task<> remove_film(FilmId film, RemovalOptions options) override;
  Task<> purge_released_pins(FilmId film) override;
  Task<> undelete_film(FilmId film, std::optional<TorrentDescription> torrent) override;
  void merge_entry(const FilmId& film, const FilmEntry& entry) override;
  Task<bool> restore_film(FilmId film, const FilmEntry& entry, std::optional<TorrentDescription> torrent) override;
  Subscription subscribe(std::function<void(const FilmId&)> on_change) override {
    return replica_.subscribe(std::move(on_change));
  }

 private:
  /// One attempt of a command.
  struct Edit {
    FilmId film;
    FilmEntry entry;
    CommandId command;
    /// Saved before the entry is written.
    std::optional<EncodedTorrent> torrent;
    TorrentStore::Purpose torrent_purpose = TorrentStore::Purpose::change;
    KeyRevisions expected_revisions;
  };
  /// Changes the edit, and returns whether to write it. It may be called several times.
  using Editor = std::function<Task<bool>(Edit&)>;
  /// The previous release's format can express only a `modification`.
  enum class EditKind { modification, other };

  /// Returns whether it has written.
  Task<bool> edit_entry(FilmId film, EditKind kind, Editor editor);
  /// Like edit_entry(). On the full file system of a host that runs alone, it takes the space of a reserve file.
  Task<> edit_with_reserve(FilmId film, Editor editor, bool is_purge);
  Task<std::optional<Edit>> prepare_edit(FilmId film, Editor editor);
  /// Makes `torrent` the latest one of the current addition, in place of those of `included_digests`.
  Task<> replace_torrent(Edit& edit, TorrentDescription torrent, std::vector<std::string> included_digests);

  Task<bool> edit_addition(const FilmRecord& record, const TorrentDescription& torrent, Edit& edit);
  /// Returns whether a removal has ended the request that adds `episode`.
  Task<bool> is_request_withdrawn(const FilmRecord& episode, Edit& edit);
  Task<bool> edit_restoration(const FilmEntry& restored, const std::optional<TorrentDescription>& torrent, Edit& edit);
  Task<> merge_stored_torrent(FilmId film, std::string digest);
  Task<std::string> choose_fleet_id(std::string former_id);
  Task<> save_torrent_again(FilmId film);
  Task<> merge_foreign_entry(FilmId film, FilmEntry entry);

  ReplicationContext context_;
  EventLoop& loop_ = context_.loop;
  CatalogueOptions options_;
  CatalogueReplica replica_;
  ReplicatedMap& map_ = replica_.get_map();
  FilmTorrents torrents_;
  PreviousCatalogue* previous_ = nullptr;
  Future<> fleet_id_established_{loop_};
  std::size_t lookup_count_ = 0;
  std::optional<Future<>> peer_lookup_;
  TimePoint peer_lookup_started_at_;
  Semaphore reserve_mutex_{loop_, 1};
};

}  // namespace playhead
