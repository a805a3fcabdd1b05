#pragma once

#include "catalogue/catalogue.hpp"
#include "catalogue/revocations.hpp"
#include "cluster/etcd/etcd_addresses.hpp"
#include "cluster/membership.hpp"
#include "net/rpc/rpc.hpp"
#include "replication/segment_service.hpp"
#include "store/storage.hpp"

namespace playhead {

class FilmCatalogue;
class HostDirectory;

struct ClusterOptions {
  EtcdOptions etcd;
  std::string fleet_id;
  /// A copy of StoreOptions::trash_retention.
  Duration trash_retention = std::chrono::days(7);
  std::string site;
  std::string rack;
  Duration site_repair_delay = 24h;
  Duration lease_time_to_live = 9s;
  std::int64_t cache_bytes = 48'000'000;
  std::int64_t repair_bytes_per_second = 20'000'000;
  std::int64_t repair_min_segment_bytes = 524'288;
};

void declare_settings(ClusterOptions& options, Settings& settings);

/// One host's part in the fleet: membership, the catalogue, the revocations and the saved segments. Without etcd
/// endpoints the fleet is this host alone. The getters are valid from construction.
class Cluster {
 public:
  /// Loads the snapshots in `data_directory`. `etcd`, if given, replaces the client for `options.etcd`.
  Cluster(EventLoop& loop, Rpc& rpc, Storage& storage, const HostInfo& local_host,
          const std::filesystem::path& data_directory, const ClusterOptions& options,
          std::unique_ptr<Etcd> etcd = nullptr);
  ~Cluster();

  /// Registers the host, which must already accept calls. Returns once the snapshots are current or etcd has proved
  /// unavailable; in that case the host runs on its snapshots and registers later.
  Task<> start();
  /// Verifies the files of the catalogue and of the revocations once per `interval`, and rewrites the damaged ones.
  void start_scrub(Duration interval);
  /// Announces a change of HostInfo::is_sick, in the background.
  void set_unhealthy(bool is_unhealthy);
  /// Announces a change of HostInfo::slow_resource or HostInfo::is_slowness_mild, in the background.
  void set_slow_resource(std::string resource, bool is_mild = true);
  /// Announces that the host is draining. It still counts towards the fleet's size after it has left.
  Task<> begin_drain();
  /// Like begin_drain(), for a host that an operator takes out of the fleet.
  Task<> begin_retirement();
  /// Announces that the fleet no longer needs this host's disk. Only then does the fleet shrink when the host leaves.
  Task<> complete_retirement();
  /// Returns the number of films' entries and revocations that this host has and etcd lacks, plus 1 for its
  /// registration.
  std::int64_t count_unpublished_entries() const;
  /// Hands over the segments that their replicas lack, for a few seconds at most, and deregisters the host.
  Task<> leave();

  /// Returns nullopt until this process has read the fleet's id from etcd, or runs alone and has started.
  std::optional<std::string> find_fleet_id() const;
  bool uses_etcd() const;
  /// Returns whether `host` has completed its retirement or been forgotten, according to this host's copy of the
  /// roster.
  bool is_retired(const HostId& host) const;

  /// Returns the Rpc for work on films. Other hosts call this one from its registration on, when it would find neither
  /// a film's torrent, nor its index, nor its copies. So these methods wait until the directory has the fleet's hosts.
  Rpc& get_film_rpc();
  Membership& get_membership();
  HostDirectory& get_host_directory();
  EtcdAddresses& get_etcd_addresses();
  Catalogue& get_catalogue();
  FilmCatalogue& get_film_catalogue();
  Revocations& get_revocations();
  SegmentService& get_segments();
  /// Returns {"etcd": "none", "connected" or "unavailable", "etcd_failure", "fleet_id", "store":
  /// Storage::describe_store(), "repair_backlog"}.
  Json describe_host() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace playhead
