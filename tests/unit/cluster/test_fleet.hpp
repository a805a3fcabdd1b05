#pragma once

#include <gmock/gmock.h>

#include "fleet/cluster.hpp"
#include "migration/legacy_catalogue.hpp"
#include "store/segment_files.hpp"
#include "support/fake_etcd.hpp"
#include "support/temporary_directory.hpp"
#include "support/test_segments.hpp"
#include "support/virtual_network.hpp"
#include "support/virtual_time.hpp"

namespace playhead {

/// Returns a valid torrent of about `size` bytes.
TorrentDescription make_test_torrent(const std::string& film, std::size_t size = 100,
                                     const std::string& tracker = "http://tracker.test/announce");

/// Real Clusters in virtual time. Hosts are named by number, and a host's data directory outlives its processes.
class TestFleet {
 public:
  struct Host {
    Host(TestFleet& fleet, int number, Disk& disk, bool uses_etcd);
    ~Host() { loop.shut_down(); }

    EventLoop& loop;
    std::unique_ptr<Rpc> rpc;
    Storage storage;
    Cluster cluster;
    LegacyCatalogue legacy_catalogue{cluster.get_film_catalogue()};
    Membership& membership = cluster.get_membership();
    Catalogue& catalogue = cluster.get_catalogue();
    SegmentService& segments = cluster.get_segments();
  };

  explicit TestFleet(std::uint64_t seed = 1);

  HostId get_host_id(int number) const { return HostId(fmt::format("host-{}:{}", number, port)); }
  std::filesystem::path get_data_directory(int number) const { return directory_.get_path() / std::to_string(number); }
  std::string get_site(int number) const { return site_count == 0 ? "" : fmt::format("site-{}", number % site_count); }
  Host& get_host(int number) { return hosts.at(number); }

  Host& start_host(int number);
  Host& start_single_host(int number, Disk& disk);
  /// Starts the hosts below `count` that are not running, all at once, and waits until they know each other.
  void start_hosts(int count);
  void kill_host(int number) { hosts.erase(number); }
  void set_isolated(int number, bool is_isolated);
  /// Returns whether every running host comes to list exactly `count` hosts.
  bool wait_for_host_count(std::size_t count, Duration timeout = 30s);

  template <typename T>
  T run_task(int number, Task<T> task) {
    return time.run_task(get_host(number).loop, std::move(task));
  }

  void add_film(int number, const std::string& film, std::size_t torrent_size = 100);
  void remove_film(int number, const std::string& film);
  void purge_film(int number, const std::string& film);
  std::vector<std::string> list_films(int number);
  /// Returns whether the host loads the torrent that add_film() stored.
  bool has_torrent(int number, const std::string& film, std::size_t torrent_size = 100);

  void publish_segment(int number, const SegmentKey& key);
  /// Returns whether the segment was found. Wrong bytes fail the test.
  bool fetch_segment(int number, const SegmentKey& key);
  /// Returns the replicas among the running hosts, in rendezvous order.
  std::vector<int> find_replica_hosts(const SegmentKey& key) const;
  std::vector<int> find_non_replicas(const SegmentKey& key) const;
  /// Returns the running hosts that have an intact file of the segment.
  std::vector<int> find_copies(const SegmentKey& key) const;

 private:
  std::filesystem::path create_data_directory(int number) const;

  TemporaryDirectory directory_;
  UnsyncedDisk unsynced_disk_;

 public:
  VirtualTime time;
  VirtualNetwork network;
  FakeEtcd etcd{time.add_loop()};
  /// These apply to the hosts that start later.
  FakeEtcd* configured_etcd = &etcd;
  int port = 8080;
  /// 0 for hosts without labels.
  int site_count = 0;
  ProfileId profile{"profile"};
  int fleet_version = current_fleet_version;
  bool has_replica_sets = true;
  StoreOptions store_options{.block_size = 1};
  ClusterOptions cluster_options;
  /// By sender, the number of replies whose payload is a segment.
  std::map<int, int> payload_counts;
  /// By sender, the number of all replies.
  std::map<int, int> reply_counts;
  std::map<int, Host> hosts;
};

}  // namespace playhead
