#pragma once

#include "catalogue/entry_commands.hpp"
#include "catalogue/entry_facts.hpp"
#include "catalogue/fleet_id_file.hpp"
#include "cluster/replicated_map.hpp"
#include "core/lru_cache.hpp"

namespace playhead {

inline constexpr Topic catalogue_topic{"catalogue", false, {"cluster.poll_catalogue"}};
/// The name of the map's files.
inline constexpr auto film_map_name = "films";

/// Returns a new id for the fleet of a host that runs alone.
std::string generate_single_host_fleet_id();

/// This host's copy of the film entries, the records that derive from them, and the fleet's id.
///
/// Entries are joined only within one fleet. The id in etcd is the fleet's, and a host that finds another one on its
/// disk imports all its entries. An etcd without an id gets one from a disk only through FleetIdFile.
class CatalogueReplica : private ReplicatedMap::Mediator {
 public:
  struct Hooks {
    /// Returns the id for an etcd that has none, unless this process has already seen one there. Its argument is
    /// FleetIdFile::get_fleet_id().
    std::function<Task<std::string>(std::string)> choose_fleet_id;
    /// Called before an entry that etcd lacks is written back.
    std::function<Task<>(FilmId)> prepare_write_back;
  };

  /// See FleetIdFile for `etcd_locations`.
  CatalogueReplica(const ReplicationContext& context, Hooks hooks, std::set<std::string> etcd_locations);

  ReplicatedMap& get_map() { return map_; }
  const Catalogue::Films& get_films() const { return films_; }
  const Catalogue::FilmsByTitle& get_films_by_title() const;
  std::shared_ptr<const FilmSummary> find_summary(const FilmId& film) const;
  std::shared_ptr<const FilmRecord> find_film(const FilmId& film) const;
  /// The films that have an entry and no record.
  const std::set<FilmId>& get_removed_films() const { return removed_films_; }
  bool is_removed(const FilmId& film) const { return removed_films_.contains(film); }
  /// Returns an entry without additions if the film is unknown.
  std::shared_ptr<const FilmEntry> read_entry(const FilmId& film) const;
  /// Empty on a host that has an empty disk and has reached neither etcd nor a peer.
  const std::string& get_fleet_id() const { return fleet_id_; }
  CommandId make_command_id();

  /// See Catalogue::subscribe().
  Subscription subscribe(std::function<void(const FilmId&)> on_change) {
    return callbacks_.subscribe(std::move(on_change));
  }
  /// Calls `on_replacement` with the previous and the next record when a film with another source takes over an id.
  Subscription subscribe_replacements(std::function<void(const FilmSummary&, const FilmSummary&)> on_replacement) {
    return replacement_callbacks_.subscribe(std::move(on_replacement));
  }

  /// Reads the fleet's id from etcd, or stores one there, and imports the entries if it is new to this host. Returns
  /// the revision of its key. A host that runs alone only imports.
  Task<std::int64_t> establish_fleet_id();

 private:
  std::optional<std::string> join_values(const std::string& key, const std::optional<std::string>& current,
                                         std::string_view received) override;
  void handle_change(const std::string& key) override;
  void inspect_batch(const ChangeBatch& batch) override;
  Task<KeyRevisions> prepare_write(std::string key) override;
  Task<> prepare_write_back(std::string key) override { return hooks_.prepare_write_back(FilmId(std::move(key))); }

  SharedEntryFacts get_facts(const std::string& key) const;
  void update_summary(const FilmId& film, const SharedEntryFacts& facts);
  /// Drops the records that nobody else holds, at once if there are many, and the parsed entries after a while.
  void trim_caches() const;
  void request_fleet_id_check();
  /// Returns whether etcd has only a random id that a host with an empty disk has given it after a loss of its data.
  Task<bool> is_provisional_fleet_id(std::string fleet_id);
  Task<> import_entries();
  /// Saves the `entries` of a fleet that this host is leaving, or if there are none, loads those that it has saved. An
  /// import renames every tombstone, so without them a snapshot of that fleet's etcd would undo its later commands.
  Task<> exchange_former_entries(std::string fleet_id, ShardedMap::Shard& entries);

  EventLoop& loop_;
  Etcd* etcd_;
  StateFiles files_;
  Hooks hooks_;
  FleetIdFile fleet_id_file_;
  ReplicatedMap map_;
  std::string fleet_id_;
  /// This process has read `fleet_id_` from etcd, so it may store it there again after a loss of etcd's data.
  bool is_fleet_id_confirmed_ = false;
  bool has_foreign_entries_ = false;
  std::optional<Future<std::int64_t>> fleet_id_check_;
  Semaphore import_mutex_{loop_, 1};
  HybridClock clock_;
  /// A parsed entry takes about ten times the memory of its text, so only those in recent use are kept.
  mutable LruCache<FilmId, std::shared_ptr<const FilmEntry>> parsed_entries_;
  Catalogue::Films films_;
  /// The records in use, and a few recent ones.
  mutable std::map<FilmId, std::shared_ptr<const FilmRecord>> records_;
  mutable std::size_t held_record_count_ = 0;
  mutable Subscription trim_timer_;
  /// Those of the latest received value, which handle_change() usually needs next.
  std::optional<SharedEntryFacts> received_facts_;
  /// Built for the first listing.
  mutable std::optional<Catalogue::FilmsByTitle> films_by_title_;
  std::set<FilmId> removed_films_;
  CallbackList<const FilmId&> callbacks_;
  CallbackList<const FilmSummary&, const FilmSummary&> replacement_callbacks_;
};

/// Returns whether all that has been derived from the film of `previous` is valid for that of `next`.
bool has_same_source(const FilmSummary& previous, const FilmSummary& next);

}  // namespace playhead
