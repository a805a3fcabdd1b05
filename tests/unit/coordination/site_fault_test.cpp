// The waits and the placement of a fleet in three sites. tests/system/test_sites.py has the same faults with real
// processes, whose timing depends on the machine's load.

#include <gtest/gtest-spi.h>

#include "cluster/membership/change_follower.hpp"
#include "coordination_test.hpp"
#include "core/metrics.hpp"
#include "unit/cluster/site_network.hpp"

namespace playhead {
namespace {

using testing::Each;
using testing::Field;
using testing::Lt;

constexpr int host_count = 6;
constexpr int site_count = 3;

double count_placement_changes() {
  double count = 0;
  for (const char* action : {"created", "resized", "moved", "cancelled"}) {
    for (const char* cause : {"open", "statement", "close", "expiry", "takeover", "fault", "operator"}) {
      count += get_counter("playhead_placement_changes_total", "", {{"action", action}, {"cause", cause}}).Value();
    }
  }
  return count;
}

/// The parameter is the site whose hosts have faults. Each of three films has a viewer in the next site.
class SiteFaultTest : public testing::TestWithParam<int>, public CoordinatedFleet {
 protected:
  SiteFaultTest() {
    cluster.site_count = site_count;
    set_site_round_trip(cluster, 20ms);
    const std::vector<std::string> films{"film", "second", "third"};
    start_hosts(host_count, films);
    advance_time(10s);
    for (const std::string& film : films) {
      open_viewing((GetParam() + 1) % site_count, 0, "360p", film);
    }
    advance_time(2s);
  }

  /// Makes each viewer seek `seek_count` times, every 8 s, and expects each wait to be below `max_wait_s`.
  void expect_seeks(int seek_count, double max_wait_s) {
    for (int index = 0; index < seek_count; ++index) {
      position_s_ += 200;
      for (ModelViewer& viewer : viewers) {
        viewer.waits_s.clear();
        viewer.seek_to(position_s_);
      }
      advance_time(8s);
      EXPECT_THAT(viewers, Each(Field(&ModelViewer::waits_s, testing::ElementsAre(Lt(max_wait_s)))));
    }
  }

  void expect_steady_playback() {
    const double change_count = count_placement_changes();
    advance_time(1min);
    EXPECT_EQ(count_placement_changes(), change_count);
    EXPECT_THAT(viewers, Each(is_playing_without_stalls()));
  }

  void set_site_paused(bool is_paused) {
    for (int number = GetParam(); number < host_count; number += site_count) {
      cluster.time.set_paused(get_host(number).loop, is_paused);
    }
  }

 private:
  double position_s_ = 0;
};

TEST_P(SiteFaultTest, SeeksEndInTimeWhileASiteIsSilentAndAfterItsReturn) {
  for (const bool is_paused : {true, false}) {
    set_site_paused(is_paused);
    expect_seeks(1, 4);
    expect_seeks(3, 1.5);
    expect_steady_playback();
  }
}

TEST_P(SiteFaultTest, NoRunMovesWhenEtcdRevokesTheLeasesOfTheOtherSites) {
  advance_time(20s);
  const double change_count = count_placement_changes();
  for (int number = 0; number < host_count; ++number) {
    if (number % site_count != GetParam()) {
      cluster.etcd.revoke_key_lease(get_host_key(cluster.get_host_id(number)));
    }
  }
  advance_time(1min);
  EXPECT_EQ(count_placement_changes(), change_count);
}

TEST_P(SiteFaultTest, SeeksEndInTimeWhileOneHostIsSlowAndOthersRestart) {
  cluster.get_host((GetParam() + 2) % site_count).cluster.set_slow_resource("disk", false);
  for (int number = GetParam(); number < host_count; number += site_count) {
    drain_host(number);
    kill_host(number);
    expect_seeks(1, 1.5);
    start_host(number);
    expect_seeks(1, 1.5);
  }
  expect_steady_playback();
}

INSTANTIATE_TEST_SUITE_P(Sites, SiteFaultTest, testing::Range(0, site_count));

TEST_F(CoordinationTest, PlacementSettlesWhileASiteLosesPackets) {
  cluster.site_count = site_count;
  const std::vector<std::string> films{"film", "second", "third", "fourth", "fifth", "sixth"};
  start_hosts(12, films);
  advance_time(10s);
  for (int number = 0; number < 12; ++number) {
    open_viewing(number, 100 * number, "360p", films[number / 2]);
  }
  advance_time(5s);
  // TCP turns each loss of a packet into a delay, which doubles with each further loss and holds up later packets.
  std::mt19937_64 random(1);
  std::map<std::pair<HostId, HostId>, TimePoint> delivery_times;
  cluster.network.set_added_delay([&](const HostId& sender, const HostId& receiver) {
    const bool is_lossy = (get_host_number(sender) % site_count == 0) != (get_host_number(receiver) % site_count == 0);
    const int loss_count = is_lossy ? std::geometric_distribution(0.7)(random) : 0;
    const TimePoint now = get_host(0).loop.now();
    TimePoint& delivery_time = delivery_times[{sender, receiver}];
    delivery_time = std::max(delivery_time, now + 200ms * ((1 << loss_count) - 1));
    return delivery_time - now;
  });
  advance_time(35s);
  const double change_count = count_placement_changes();
  advance_time(100s);
  cluster.network.set_added_delay({});
  // One answered ping ends each suspicion, and placement follows.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_placement_changes(), change_count), "count_placement_changes");
}

TEST_F(CoordinationTest, HostThatIsNoLongerSlowTakesItsFilmBackWithoutReplacingItsRuns) {
  start_hosts(4);
  const int owner = find_owner();
  cluster.get_host(owner).cluster.set_slow_resource("cpu");
  advance_time(2s);
  open_viewing((owner + 1) % 4, 0);
  advance_time(30s);
  const double change_count = count_placement_changes();
  cluster.get_host(owner).cluster.set_slow_resource("");
  advance_time(30s);
  EXPECT_THAT(viewers, Each(is_playing_without_stalls()));
  EXPECT_EQ(count_placement_changes(), change_count);
}

}  // namespace
}  // namespace playhead
