#include "coordination_test.hpp"

namespace playhead {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr int random_host_count = 6;
/// The viewers' hosts, which are paused and partitioned but never killed.
constexpr int edge_count = 2;
constexpr std::array random_renditions{"1080p", "720p", "480p", "360p"};

/// Viewers act and hosts fail as a seed dictates, on a network that delays, drops and duplicates messages.
class FaultScenario : public CoordinatedFleet {
 public:
  explicit FaultScenario(std::uint64_t seed) : CoordinatedFleet(seed), random_(seed) {
    start_hosts(random_host_count, films);
    cluster.network.set_conditions(
        {.minimum_delay = 1ms, .maximum_delay = 40ms, .loss_probability = 0.02, .duplication_probability = 0.05});
    for (int index = 0; index < 6; ++index) {
      open_viewing(index % edge_count, draw_below(6000), random_renditions.at(draw_below(4)), films.at(index / 3));
    }
    for (int count = 0; count < 8; ++count) {
      inject_fault();
      perform_viewer_actions();
    }
    cluster.network.set_conditions({});
  }

  const std::vector<std::string> films{"film", "other"};

 private:
  int draw_below(int limit) { return static_cast<int>(random_() % limit); }

  void perform_viewer_actions() {
    for (int count = draw_below(6); count > 0; --count) {
      ModelViewer& viewer = *std::next(viewers.begin(), draw_below(6));
      if (draw_below(4) == 0) {
        viewer.switch_rendition(random_renditions.at(draw_below(4)));
      } else {
        viewer.seek_to(draw_below(6000));
      }
      advance_time(1ms * draw_below(4000));
    }
  }

  void inject_fault() {
    const int number = draw_below(random_host_count);
    const HostId other = cluster.get_host_id(draw_below(random_host_count));
    const std::vector<std::function<void(bool)>> faults{
        [&](bool is_active) { cluster.set_isolated(number, is_active); },
        [&](bool is_active) { cluster.network.set_link_blocked(cluster.get_host_id(number), other, is_active); },
        [&](bool is_active) { cluster.time.set_paused(get_host(number).loop, is_active); },
        [&](bool is_active) { cluster.etcd.set_available(!is_active); },
        [&](bool is_active) { is_active ? kill_host(number) : start_host(number); }};
    const auto& set_fault = faults.at(draw_below(number < edge_count ? 4 : 5));
    set_fault(true);
    perform_viewer_actions();
    set_fault(false);
  }

  std::mt19937_64 random_;
};

class RandomFaultsTest : public testing::TestWithParam<int> {};

TEST_P(RandomFaultsTest, FleetConvergesAfterTheFaults) {
  FaultScenario scenario(GetParam());
  scenario.advance_time(40s);
  for (const std::string& film : scenario.films) {
    EXPECT_THAT(scenario.list_swarm_hosts(film), ElementsAre(scenario.find_owner(film)));
  }
  for (ModelViewer& viewer : scenario.viewers) {
    viewer.stall_count = 0;
  }
  scenario.encoders.encode_counts.clear();
  scenario.advance_time(60s);
  EXPECT_THAT(scenario.viewers, Each(is_playing_without_stalls()));
  EXPECT_EQ(scenario.encoders.count_duplicates(), 0);

  std::ranges::for_each(scenario.viewers, &ModelViewer::close_viewing);
  scenario.advance_time(20s);
  for (int number = 0; number < random_host_count; ++number) {
    EXPECT_THAT(scenario.get_host(number).coordination.describe_placement()["runs"], IsEmpty());
    EXPECT_THAT(scenario.get_host(number).coordination.describe_host()["films"], IsEmpty());
  }
}
INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultsTest, testing::Range(0, get_seed_count(30)));

TEST(RandomFaultsReplayTest, SeedReplaysExactly) {
  const auto record_history = [](std::uint64_t seed) {
    const FaultScenario scenario(seed);
    Json history = Json::array({scenario.cluster.network.get_message_count()});
    for (const auto& begun : scenario.encoders.begun_segments) {
      history.push_back({begun.host, begun.slot, begun.key, begun.time.time_since_epoch()});
    }
    return history;
  };
  const Json history = record_history(7);
  EXPECT_TRUE(history == record_history(7));
  EXPECT_FALSE(history == record_history(8));
}

}  // namespace
}  // namespace playhead
