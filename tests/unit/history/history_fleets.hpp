#pragma once

#include "fleet/cluster.hpp"
#include "history_films.hpp"
#include "library/handover.hpp"
#include "migration/legacy_catalogue.hpp"
#include "seeded_system.hpp"
#include "source/fleet_source_manager.hpp"
#include "support/fake_etcd.hpp"
#include "support/temporary_directory.hpp"
#include "support/virtual_network.hpp"

namespace playhead {

inline constexpr Duration history_trash_retention = 40s;
inline constexpr Duration history_check_interval = 20s;

/// Shows each deletion to an observer, and can stop after any operation, as it would in a crash.
class ObservedDisk : public UnsyncedDisk {
 public:
  using Path = std::filesystem::path;

  ObservedDisk(std::function<void(const Path&)> before_removal, std::int64_t operation_limit)
      : remaining_operation_count(operation_limit), before_removal_(std::move(before_removal)) {}

  void write_file(const Path& path, Parts parts) override;
  void rename(const Path& source, const Path& target) override;
  void remove(const Path& path) override;
  std::int64_t get_available_bytes(const Path& /*directory*/) override { return 1'000'000'000'000; }

  /// The operations after this many fail, and have no effect.
  std::int64_t remaining_operation_count;

 private:
  void count_operation();

  std::function<void(const Path&)> before_removal_;
};

/// Two fleets of real hosts without encoders, in virtual time. Each has its own etcd and network. A machine keeps its
/// number and its data directory when it moves to the other fleet.
class HistoryFleets {
 public:
  struct Fleet {
    Fleet(VirtualTime& time, std::uint64_t seed) : network(seed), etcd(time.add_loop()) {}

    VirtualNetwork network;
    FakeEtcd etcd;
    /// `cluster.fleet_id`.
    std::string configured_id;
    /// Only their difference between the fleets matters.
    std::vector<std::string> etcd_endpoints;
  };

  struct Host {
    Host(HistoryFleets& fleets, int machine);
    ~Host();

    Task<> start();
    /// Does for the films that this host owns what indexing does, with a random choice of their sources.
    Task<> index_films();
    Task<> index_film(std::shared_ptr<const FilmRecord> record);

    HistoryFleets& fleets;
    int fleet_index;
    Fleet& fleet = *fleets.fleets.at(fleet_index);
    EventLoop& loop = fleets.time.add_loop();
    std::unique_ptr<Rpc> rpc;
    ObservedDisk disk;
    Storage storage;
    Cluster cluster;
    LegacyCatalogue legacy_catalogue{cluster.get_film_catalogue()};
    Catalogue& catalogue = cluster.get_catalogue();
    HistorySwarm swarm{loop, fleets.swarms};
    FleetSourceManager manager;
    Handover handover;
    Subscription subscription = catalogue.subscribe([this](const FilmId& film) { fleets.after_change(*this, film); });
    std::set<FilmId> indexed_films;
    bool is_started = false;
  };

  explicit HistoryFleets(std::uint64_t seed);
  HistoryFleets(const HistoryFleets&) = delete;
  HistoryFleets& operator=(const HistoryFleets&) = delete;

  static HostId get_host_id(int machine) { return HostId(fmt::format("host-{}:8080", machine)); }
  std::filesystem::path get_data_directory(int machine) const {
    return directory_.get_path() / std::to_string(machine);
  }
  void start_host(int machine);
  /// Returns the hosts of a fleet that have started.
  std::vector<Host*> list_hosts(int fleet_index);

  std::int64_t draw(std::int64_t end) { return static_cast<std::int64_t>(random_() % end); }
  template <typename Range>
  std::ranges::range_value_t<Range> pick(const Range& range) {
    return *std::next(std::ranges::begin(range), draw(std::ranges::distance(range)));
  }

 private:
  TemporaryDirectory directory_;
  std::mt19937_64 random_;

 public:
  VirtualTime time;
  SeededSystem system;
  HistorySwarms swarms;
  std::array<std::unique_ptr<Fleet>, 2> fleets;
  /// By machine.
  std::vector<int> fleet_indexes;
  /// These apply to the hosts that start later.
  bool uses_etcd = true;
  std::int64_t disk_operation_limit = INT64_MAX;
  StoreOptions store_options{.trash_retention = history_trash_retention, .block_size = 1};
  /// Called with a machine and a path before a host deletes or overwrites that.
  std::function<void(int, const std::filesystem::path&)> before_removal;
  /// Called with a film, the source that a host has asked for, and the bytes that it has got.
  std::function<void(const FilmId&, const SourceChoice&, const Bytes&)> after_read;
  std::function<void(Host&, const FilmId&)> after_change;
  std::map<int, Host> hosts;
};

}  // namespace playhead
