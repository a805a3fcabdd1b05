#include <thread>

#include "cluster/membership/slow_host_detector.hpp"
#include "support/temporary_directory.hpp"
#include "unit/cluster/site_network.hpp"

namespace playhead {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

struct SlowHostTest : testing::Test, TestFleet {
  SlowHostTest() { fleet_version = torrent_owner_fleet_version; }
  ~SlowHostTest() override { hosts.clear(); }

  void start_detectors(int count) {
    start_hosts(count);
    for (auto& [number, host] : hosts) {
      const auto probe_disk = [this, number, &loop = host.loop] { return loop.sleep_for(sync_times[number]); };
      const auto probe_cpu = [this, &loop = host.loop] {
        const Future<double> fraction(loop);
        fraction.set_value(core_fraction);
        return fraction.get();
      };
      const auto announce = [this, &cluster = host.cluster](std::string resource, bool is_mild) {
        announcement_count += resource != cluster.get_membership().get_local_host().slow_resource ? 1 : 0;
        cluster.set_slow_resource(std::move(resource), is_mild);
      };
      detectors
          .try_emplace(number, host.loop, *host.rpc, host.cluster.get_host_directory(), probe_disk, probe_cpu, announce)
          .first->second.start();
    }
    time.advance(10s);
  }

  /// Lets `numbers` run for 5 ms of each 100.
  void throttle_hosts(const std::vector<int>& numbers, Duration duration) {
    for (; duration > Duration(); duration -= 100ms) {
      for (const bool is_paused : {true, false}) {
        std::ranges::for_each(numbers, [&](int number) { time.set_paused(get_host(number).loop, is_paused); });
        time.advance(is_paused ? 95ms : 5ms);
      }
    }
  }

  /// In the view of host 0.
  std::map<int, std::string> list_slow_hosts() {
    std::map<int, std::string> resources;
    for (const auto& [number, host] : hosts) {
      if (const auto& resource = get_host(0).membership.get_hosts().at(get_host_id(number)).slow_resource;
          !resource.empty()) {
        resources[number] = resource;
      }
    }
    return resources;
  }

  /// In the view of host 0.
  std::vector<int> list_severely_slow_hosts() {
    std::vector<int> numbers;
    std::ranges::copy_if(std::views::keys(hosts), std::back_inserter(numbers), [this](int number) {
      return get_host(0).membership.get_hosts().at(get_host_id(number)).is_severely_impaired();
    });
    return numbers;
  }

  std::map<int, Duration> sync_times;
  double core_fraction = 0.5;
  int announcement_count = 0;
  std::map<int, SlowHostDetector> detectors;
};

TEST_F(SlowHostTest, EachSlowHostNamesItsOwnResourceAndNoPeerIsBlamed) {
  start_detectors(15);
  sync_times[3] = 2s;
  network.set_added_delay([this](const HostId& sender, const HostId& receiver) {
    return sender == get_host_id(5) || receiver == get_host_id(5) ? 40ms : 0ms;
  });
  throttle_hosts({7}, 20s);
  EXPECT_THAT(list_slow_hosts(), ElementsAre(Pair(3, "disk"), Pair(5, "network"), Pair(7, "cpu")));
  EXPECT_THAT(detectors.at(3).describe_slowness(),
              testing::StartsWith("disk: a write with fsync and a read take 2000 ms, against 0 ms"));

  sync_times.clear();
  network.set_added_delay({});
  time.advance(28s);
  EXPECT_THAT(list_slow_hosts(), IsEmpty());
  EXPECT_EQ(announcement_count, 6);
}

TEST_F(SlowHostTest, ThreeHostsInThreeSitesFindTheOneWithTheSlowNetwork) {
  site_count = 3;
  set_site_round_trip(*this, 30ms);
  start_detectors(3);
  time.advance(1min);
  EXPECT_EQ(announcement_count, 0);
  network.set_added_delay([this](const HostId& sender, const HostId& receiver) {
    return sender == get_host_id(2) || receiver == get_host_id(2) ? 200ms : 15ms;
  });
  time.advance(30s);
  EXPECT_THAT(list_slow_hosts(), ElementsAre(Pair(2, "network")));
}

TEST_F(SlowHostTest, SlownessIsSevereOnlyAtAHighLatencyOrALowShareOfACore) {
  start_detectors(15);
  const auto set_network_delay = [this](Duration delay) {
    network.set_added_delay([this, delay](const HostId& sender, const HostId& receiver) {
      return sender == get_host_id(5) || receiver == get_host_id(5) ? delay : Duration();
    });
  };
  sync_times[3] = 500ms;
  set_network_delay(40ms);
  throttle_hosts({7}, 15s);
  EXPECT_THAT(list_slow_hosts(), testing::SizeIs(3));
  EXPECT_THAT(list_severely_slow_hosts(), IsEmpty());

  sync_times[3] = 2s;
  set_network_delay(100ms);
  core_fraction = 0.05;
  throttle_hosts({7}, 15s);
  EXPECT_THAT(list_severely_slow_hosts(), ElementsAre(3, 5, 7));
}

TEST_F(SlowHostTest, SeverelySlowHostStepsAsideInPlaceOfAMildlySlowOne) {
  start_detectors(5);
  sync_times[1] = 500ms;
  time.advance(15s);
  ASSERT_THAT(list_slow_hosts(), ElementsAre(Pair(1, "disk")));
  sync_times[2] = 2s;
  time.advance(20s);
  EXPECT_THAT(list_slow_hosts(), ElementsAre(Pair(2, "disk")));
}

TEST_F(SlowHostTest, NoSlownessIsMildWhileAHostOfAnEarlierReleaseIsRegistered) {
  start_detectors(5);
  sync_times[1] = 500ms;
  time.advance(15s);
  EXPECT_THAT(list_severely_slow_hosts(), IsEmpty());
  fleet_version = current_fleet_version;
  start_host(5);
  time.advance(2s);
  EXPECT_THAT(list_severely_slow_hosts(), ElementsAre(1));
}

TEST_F(SlowHostTest, DistanceOfASmallSiteIsNoSlowness) {
  site_count = 3;
  set_site_round_trip(*this, 30ms);
  start_detectors(12);
  for (const int number : {2, 5, 8}) {
    time.set_paused(get_host(number).loop, true);
    time.advance(30s);
  }
  EXPECT_EQ(announcement_count, 0);
}

TEST_F(SlowHostTest, AnOverloadOfAllHostsEjectsNone) {
  start_detectors(8);
  for (int number = 0; number < 8; ++number) {
    sync_times[number] = 1s + number * 200ms;
  }
  network.set_conditions({.minimum_delay = 20ms, .maximum_delay = 90ms});
  throttle_hosts({0, 1, 2, 3, 4, 5, 6, 7}, 1min);
  EXPECT_EQ(announcement_count, 0);
}

TEST_F(SlowHostTest, AStarvedHostWhoseCallsTakeSecondsNamesItsCpu) {
  start_detectors(8);
  network.set_added_delay(
      [this](const HostId& /*sender*/, const HostId& receiver) { return receiver == get_host_id(7) ? 5s : 0s; });
  throttle_hosts({7}, 25s);
  EXPECT_THAT(detectors.at(7).describe_slowness(), testing::StartsWith("cpu"));
}

TEST_F(SlowHostTest, AnOverloadInWhichAllCallsTakeSecondsEjectsNone) {
  start_detectors(8);
  network.set_added_delay([](const HostId& /*sender*/, const HostId& /*receiver*/) { return 2500ms; });
  throttle_hosts({0, 1, 2, 3, 4, 5, 6, 7}, 1min);
  EXPECT_EQ(announcement_count, 0);
}

TEST_F(SlowHostTest, AtMostAFifthOfTheFleetStepsAside) {
  start_detectors(15);
  for (const int number : {1, 2, 3, 4}) {
    sync_times[number] = 2s;
  }
  time.advance(1min);
  EXPECT_EQ(list_slow_hosts().size(), 3);
  for (const int number : {1, 2, 3, 4}) {
    EXPECT_THAT(detectors.at(number).describe_slowness(), testing::StartsWith("disk"));
  }
}

TEST_F(SlowHostTest, AHostThatIsSlowOnlyUnderLoadReturnsEverMoreRarely) {
  start_detectors(5);
  for (int second = 0; second < 900; ++second) {
    sync_times[1] = list_slow_hosts().empty() ? 2s : 0s;
    time.advance(1s);
  }
  // A constant hold-down time would give over 50.
  EXPECT_THAT(announcement_count, testing::AllOf(testing::Ge(3), testing::Le(12)));
}

TEST_F(SlowHostTest, APauseAndAPartitionAreNoSlowness) {
  start_detectors(10);
  time.set_paused(get_host(1).loop, true);
  set_isolated(2, true);
  time.advance(30s);
  time.set_paused(get_host(1).loop, false);
  set_isolated(2, false);
  time.advance(30s);
  EXPECT_EQ(announcement_count, 0);
}

TEST(CpuProbeTest, ReturnsAFractionOfOneCore) {
  EventLoop loop;
  EXPECT_THAT(run_until_complete(loop, make_cpu_probe(loop)()), testing::AllOf(testing::Gt(0), testing::Lt(1.05)));
}

TEST(DiskProbeTest, LastsAsLongAsARead) {
  struct SlowlyReadingDisk : Disk {
    Bytes read_file(const std::filesystem::path& path) override {
      std::this_thread::sleep_for(300ms);
      return Disk::read_file(path);
    }
  } disk;
  EventLoop loop;
  const TemporaryDirectory directory;
  const auto start_time = std::chrono::steady_clock::now();
  run_until_complete(loop, make_disk_probe(loop, disk, directory.get_path())());
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, 300ms);
  EXPECT_TRUE(std::filesystem::is_empty(directory.get_path()));
}

}  // namespace
}  // namespace playhead
