#pragma once

#include "catalogue/film_catalogue.hpp"

namespace playhead {

/// The keys "films/..." in etcd, where earlier releases keep the catalogue.
///
/// While they exist, this host joins their converted entries into its replica, which writes them to the catalogue's own
/// keys. While a host of the previous release is registered, changes of a record go to these keys, so both releases see
/// a film move to a new profile. When the last such host has left and all entries are written, the keys are deleted.
/// No step depends on another host's progress, so any of them may be killed at any time.
class LegacyCatalogue : public PreviousCatalogue {
 public:
  /// It does nothing on a host that runs alone.
  explicit LegacyCatalogue(FilmCatalogue& catalogue);

  Task<std::string> fetch_fleet_id() override;
  Task<> follow_etcd() override;
  Task<bool> refresh_entry(FilmId film) override;
  Task<bool> modify_entry(FilmId film, Planner plan) override;

 private:
  Task<bool> has_keys();
  void apply_entry(const EtcdEntry& stored);
  void apply_batch(const ChangeBatch& batch);
  Task<> delete_converted_keys();

  EventLoop& loop_;
  HostDirectory& hosts_;
  Etcd* etcd_;
  FilmCatalogue& catalogue_;
  CatalogueReplica& replica_ = catalogue_.get_replica();
  /// Hosts of the previous release poll it too.
  std::optional<ChangeRelay> relay_;
  ChangeFollower follower_;
  bool has_unconverted_keys_ = false;
  bool is_catching_up_ = true;
  std::optional<Future<>> following_;
  Subscription hosts_subscription_;
};

}  // namespace playhead
