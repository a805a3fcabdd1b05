#include "indexing/viewer_poll.hpp"

#include <gtest/gtest.h>

#include "cluster/membership/host_directory.hpp"
#include "support/virtual_network.hpp"
#include "support/virtual_time.hpp"

namespace playhead {
namespace {

const ProfileId profile("profile");

/// Its directory lists no other host, unless it is the owner's.
struct PolledHost {
  PolledHost(EventLoop& loop, VirtualNetwork& network, const HostInfo& info)
      : rpc(network.add_host(loop, info.id)), directory(loop, *rpc, info) {}

  std::unique_ptr<Rpc> rpc;
  HostDirectory directory;
  bool has_viewers = false;
  int request_count = 0;
  std::optional<ViewerPoll> poll;
};

struct ViewerPollTest : testing::Test {
  ViewerPollTest() {
    set_log_level("off");
    film->id = FilmId("film");
    film->profile = profile;
  }
  ~ViewerPollTest() override { loop.shut_down(); }

  /// The host at `old_host_rank` in the film's order has no ViewerPoll, like one of release 0.4.0.
  void start_fleet(std::size_t host_count, std::optional<std::size_t> old_host_rank = std::nullopt) {
    std::vector<HostDirectory::Registration> registrations;
    for (std::size_t index = 0; index < host_count; ++index) {
      const HostInfo info{.id = HostId(fmt::format("host-{}:8080", index)), .profile = profile};
      registrations.emplace_back(info, 1);
      hosts.try_emplace(info.id, loop, network, info);
    }
    hosts.begin()->second.directory.update_hosts(registrations, {});
    ranking = hosts.begin()->second.directory.rank_hosts(film->id.value, host_count);
    get_host(0).directory.update_hosts(registrations, {});
    for (std::size_t rank = 0; rank < host_count; ++rank) {
      if (PolledHost& host = get_host(rank); rank != old_host_rank) {
        host.poll.emplace(*host.rpc, host.directory, [&host](const FilmId&) {
          ++host.request_count;
          return host.has_viewers;
        });
      }
    }
  }

  PolledHost& get_host(std::size_t rank) { return hosts.at(ranking.at(rank)); }
  bool may_have_viewers() { return time.run_task(loop, get_host(0).poll->may_have_viewers(film)); }

  /// Polls once a second, as the scanner does, and returns whether the film was idle within 30 polls.
  bool wait_until_idle() {
    for (int count = 0; count < 30; ++count) {
      if (!may_have_viewers()) {
        return true;
      }
      time.run_task(loop, loop.sleep_for(1s));
    }
    return false;
  }

  VirtualTime time;
  EventLoop& loop = time.add_loop();
  VirtualNetwork network;
  std::shared_ptr<FilmSummary> film = std::make_shared<FilmSummary>();
  std::map<HostId, PolledHost> hosts;
  std::vector<HostId> ranking;
};

TEST_F(ViewerPollTest, FindsTheViewersOfTheNextHostsWithFewCallsInALargeFleet) {
  start_fleet(300);
  EXPECT_FALSE(may_have_viewers());
  EXPECT_EQ(std::ranges::count_if(hosts, [](const auto& entry) { return entry.second.request_count > 0; }), 5);
  for (const std::size_t rank : {0, 1, 4}) {
    get_host(rank).has_viewers = true;
    EXPECT_TRUE(may_have_viewers()) << rank;
    get_host(rank).has_viewers = false;
  }
}

TEST_F(ViewerPollTest, ASilentHostDelaysAMoveOnlyUntilItIsSuspected) {
  start_fleet(20);
  network.set_link_blocked(ranking[0], ranking[1], true);
  EXPECT_TRUE(may_have_viewers());
  EXPECT_TRUE(wait_until_idle());
  get_host(5).has_viewers = true;
  EXPECT_TRUE(may_have_viewers());
}

TEST_F(ViewerPollTest, AHostWithoutTheMethodDelaysNoMove) {
  start_fleet(3, 1);
  EXPECT_FALSE(may_have_viewers());
}

TEST_F(ViewerPollTest, AnOwnerThatIsCutOffNeverFindsTheFilmIdle) {
  start_fleet(20);
  network.set_calls_blocked(ranking[0], true);
  EXPECT_FALSE(wait_until_idle());
  network.set_calls_blocked(ranking[0], false);
  EXPECT_TRUE(wait_until_idle());
}

}  // namespace
}  // namespace playhead
