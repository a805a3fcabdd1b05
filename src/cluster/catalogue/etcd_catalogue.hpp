#pragma once

#include "cluster/catalogue/stored_catalogue.hpp"
#include "cluster/membership/change_follower.hpp"

namespace playhead {

/// The catalogue of a fleet. Entries are durable in etcd and replicated to every host's snapshot, and each film's
/// likely owners keep its torrent on disk.
///
/// A host publishes only the films that it added while it ran alone, so an old disk brings no removed film back.
class EtcdCatalogue : public StoredCatalogue {
 public:
  EtcdCatalogue(EventLoop& loop, Rpc& rpc, Etcd& etcd, HostDirectory& hosts, CatalogueSnapshot& snapshot,
                TorrentStore& torrents);

  /// Returns once the snapshot is current. It stays current from then on.
  Task<> start();

  Task<std::shared_ptr<const FilmRecord>> fetch_film(FilmId film) override;

 protected:
  Task<bool> modify_entry(FilmId film, std::optional<EncodedTorrent> torrent, Modification modify) override;

 private:
  /// Returns the entry in etcd, after applying it to the snapshot.
  Task<EtcdEntry> refresh_entry(FilmId film);
  void apply_batch(const ChangeBatch& batch);
  void apply_entry(const EtcdEntry& stored);

  /// Publishes the local films and loads the torrents of `unchecked_films_`, until all has succeeded.
  Task<> check_films();
  Task<> check_film(FilmId film);

  Etcd& etcd_;
  HostDirectory& hosts_;
  ChangeRelay relay_;
  ChangeFollower follower_;
  std::size_t refresh_count_ = 0;
  std::set<FilmId> unchecked_films_;
  std::set<std::string> loaded_digests_;
  Condition check_needed_;
  Subscription hosts_subscription_;
};

}  // namespace playhead
