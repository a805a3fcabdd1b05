#include "unit/cluster/test_fleet.hpp"

namespace playhead {
namespace {

using testing::UnorderedElementsAreArray;

struct SupervisionTest : testing::TestWithParam<const char*>, TestFleet {};

TEST_P(SupervisionTest, FleetConvergesAfterATaskHasThrown) {
  const SegmentKey key = make_test_key(0);
  time.inject_task_failure(GetParam());
  start_hosts(3);
  add_film(0, "film");
  publish_segment(0, key);
  const Subscription protection = get_host(0).segments.protect_range(key.track, make_segment_range(0, 1));
  time.advance(20s);
  const int lost_host = std::ranges::max(find_replica_hosts(key));
  get_host(0).membership.report_failure(get_host_id(lost_host));
  kill_host(lost_host);
  time.advance(30s);
  start_host(3);
  add_film(3, "later");
  time.advance(30s);

  EXPECT_FALSE(time.has_pending_task_failures());
  EXPECT_TRUE(wait_for_host_count(3, 0s));
  EXPECT_THAT(find_copies(key), UnorderedElementsAreArray(find_replica_hosts(key)));
  etcd.set_available(false);
  for (const auto& [number, host] : hosts) {
    EXPECT_THAT(list_films(number), testing::ElementsAre("film", "later"));
    EXPECT_TRUE(has_torrent(number, "later"));
  }
}

INSTANTIATE_TEST_SUITE_P(Tasks, SupervisionTest,
                         testing::Values("cluster.follow_hosts", "cluster.follow_catalogue", "cluster.save_hosts",
                                         "cluster.probe_host", "cluster.renew_registration", "catalogue.check_films",
                                         "segments.announce_protection", "segments.repair_backlog",
                                         "segments.offer_shards", "store.load_table", "store.measure_space"));

class UnlinkFailingDisk : public UnsyncedDisk {
 public:
  void remove(const std::filesystem::path& path) override {
    if (path.extension() == ".seg" && !std::exchange(has_failed, true)) {
      throw std::system_error(EIO, std::generic_category(), "unlink");
    }
    UnsyncedDisk::remove(path);
  }

  bool has_failed = false;
};

TEST(ReplicationSupervisionTest, RepairContinuesAfterAFailedUnlink) {
  UnlinkFailingDisk disk;
  TestFleet fleet;
  fleet.run_task(0, fleet.hosts.try_emplace(0, fleet, 0, disk, true).first->second.cluster.start());
  std::vector<SegmentKey> keys;
  for (int shard = 0; shard < 20; ++shard) {
    fleet.publish_segment(0, keys.emplace_back(make_test_key(64 * shard)));
  }
  fleet.start_hosts(4);
  fleet.time.advance(30s);
  ASSERT_TRUE(disk.has_failed);
  fleet.kill_host(1);
  fleet.time.advance(1min);

  for (const SegmentKey& key : keys) {
    EXPECT_THAT(fleet.find_copies(key), testing::IsSupersetOf(fleet.find_replica_hosts(key))) << key.index.value;
  }
}

}  // namespace
}  // namespace playhead
