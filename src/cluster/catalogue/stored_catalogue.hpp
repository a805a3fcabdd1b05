#pragma once

#include "cluster/catalogue/catalogue_snapshot.hpp"
#include "cluster/catalogue/torrent_store.hpp"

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
  Task<> add_film(FilmRecord record, TorrentDescription torrent) override;
  Task<> modify_film(FilmId film, std::function<bool(FilmRecord&)> modify,
                     std::optional<TorrentDescription> torrent) override;
  Task<> remove_film(FilmId film) override;
  std::vector<FilmId> list_removed_films() const override { return snapshot_.list_removed_films(); }
  Task<bool> restore_film(FilmId film, std::shared_ptr<const FilmRecord> record, TorrentDescription torrent) override;
  Subscription subscribe(std::function<void(const FilmId&)> on_change) override {
    return snapshot_.subscribe(std::move(on_change));
  }

 protected:
  using OptionalEntry = std::optional<CatalogueEntry>;
  /// Maps the durable entry to its replacement, or to nullopt to keep it. It may be called several times.
  using Modification = std::function<OptionalEntry(const OptionalEntry&)>;

  /// Returns whether the entry was replaced. `torrent` is saved first if the replacement names it.
  virtual Task<bool> modify_entry(FilmId film, std::optional<EncodedTorrent> torrent, Modification modify) = 0;

  /// Returns the digest of the torrent that `previous` names and `next` does not.
  static std::optional<std::string> find_obsolete_torrent(const OptionalEntry& previous, const CatalogueEntry& next);

  EventLoop& loop_;
  CatalogueSnapshot& snapshot_;
  TorrentStore& torrents_;

 private:
  /// Returns false if the film's torrent has been replaced or removed meanwhile.
  Task<bool> merge_torrent(FilmId film, CatalogueEntry known, TorrentDescription added);
  Task<EncodedTorrent> encode_torrent(FilmId film, TorrentDescription torrent);
};

/// The catalogue of a host that runs alone.
class DiskCatalogue : public StoredCatalogue {
 public:
  using StoredCatalogue::StoredCatalogue;

  Task<std::shared_ptr<const FilmRecord>> fetch_film(FilmId film) override { co_return find_film(film); }

 protected:
  Task<bool> modify_entry(FilmId film, std::optional<EncodedTorrent> torrent, Modification modify) override;

 private:
  Semaphore mutex_{loop_, 1};
};

}  // namespace playhead
