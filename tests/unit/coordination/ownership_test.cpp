#include "coordination/ownership.hpp"

#include <gtest/gtest.h>

#include "cluster/membership/host_directory.hpp"
#include "support/virtual_network.hpp"
#include "support/virtual_time.hpp"

namespace playhead {
namespace {

TEST(OwnershipTest, QuickCheckExcludesMostFilmsAndNeverAnOwnedOne) {
  set_log_level("error");
  std::mt19937 random(1);
  const auto draw_host = [&random](int number) {
    return HostInfo{.id = HostId(fmt::format("host-{}:8080", number)),
                    .profile = ProfileId(std::to_string(random() % 2)),
                    .is_draining = random() % 5 == 0,
                    .is_sick = random() % 5 == 0,
                    .slow_resource = random() % 5 == 0 ? "disk" : "",
                    .is_slowness_mild = random() % 2 == 0};
  };
  int owned_count = 0;
  int excluded_count = 0;
  for (int fleet = 0; fleet < 200; ++fleet) {
    VirtualTime time;
    VirtualNetwork network;
    EventLoop& loop = time.add_loop();
    const HostInfo local_host = draw_host(0);
    const std::unique_ptr<Rpc> rpc = network.add_host(loop, local_host.id);
    HostDirectory hosts(loop, *rpc, local_host);
    for (int number = 1; number <= fleet % 20; ++number) {
      hosts.update_hosts({{draw_host(number), 1}}, {});
    }
    for (int number = 0; number < 100; ++number) {
      // No host has the third profile.
      const FilmSummary film{.id = FilmId(std::to_string(random())), .profile = ProfileId(std::to_string(number % 3))};
      const bool is_owned = find_film_owner(hosts, film) == local_host.id;
      ASSERT_TRUE(hosts.may_be_owner(film.id) || !is_owned);
      owned_count += is_owned ? 1 : 0;
      excluded_count += hosts.may_be_owner(film.id) ? 0 : 1;
    }
    loop.shut_down();
  }
  EXPECT_GT(owned_count, 1000);
  EXPECT_GT(excluded_count, 10'000);
}

TEST(OwnershipTest, FilmsOfATorrentHaveOneOwnerOnceNoHostRanksByFilm) {
  VirtualTime time;
  VirtualNetwork network;
  EventLoop& loop = time.add_loop();
  const auto make_host = [](int number, int fleet_version) {
    return HostInfo{.id = HostId(fmt::format("host-{}:8080", number)), .fleet_version = fleet_version};
  };
  const HostInfo local_host = make_host(0, torrent_owner_fleet_version);
  const std::unique_ptr<Rpc> rpc = network.add_host(loop, local_host.id);
  HostDirectory hosts(loop, *rpc, local_host);
  for (int number = 1; number < 6; ++number) {
    hosts.update_hosts({{make_host(number, number == 5 ? current_fleet_version : torrent_owner_fleet_version), 1}}, {});
  }
  std::vector<FilmSummary> episodes;
  for (int number = 0; number < 400; ++number) {
    episodes.push_back({.id = FilmId(fmt::format("{:040x}-{}", number / 10, number % 10))});
    EXPECT_EQ(find_film_owner(hosts, episodes.back()), hosts.rank_hosts(episodes.back().id.value, 1).front());
  }

  hosts.update_hosts({{make_host(5, torrent_owner_fleet_version), 2}}, {});
  for (const FilmSummary& episode : episodes) {
    const HostId owner = find_film_owner(hosts, episode);
    EXPECT_EQ(owner, hosts.rank_hosts(episode.id.value.substr(0, 40), 1).front());
    EXPECT_EQ(hosts.may_be_owner(episode.id), owner == local_host.id);
  }
  loop.shut_down();
}

}  // namespace
}  // namespace playhead
