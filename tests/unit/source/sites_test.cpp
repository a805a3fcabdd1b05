#include <ranges>

#include "library_fleet.hpp"

namespace playhead {
namespace {

constexpr int host_count = 12;
constexpr int film_count = 12;
/// Each film has one chunk.
constexpr std::int64_t site_film_size = 100'000;

struct SiteLibraryTest : testing::Test, LibraryFleet {
  void keep_films() {
    start_hosts(host_count);
    while (films.size() < film_count) {
      ASSERT_TRUE(wait_for_state(films.emplace_back(add_film(site_film_size)), SourceState::kept));
      torrents.at(films.back()).bytes_per_second = 0;
    }
  }

  std::multiset<int> list_sites(const FilmId& film) const {
    std::multiset<int> sites;
    std::ranges::for_each(find_copies(list_chunk_keys(film).at(0)), [&](int number) { sites.insert(number % 3); });
    return sites;
  }

  std::int64_t count_site_survivors() {
    std::int64_t count = 0;
    for (Host& host : std::views::values(hosts)) {
      count += host.manager.get_library().summarize_owned_films().survivor_counts["site"];
    }
    return count;
  }

  /// Resets the count.
  std::int64_t take_write_count() {
    std::int64_t count = 0;
    for (Host& host : std::views::values(hosts)) {
      count += std::exchange(host.disk.write_count, 0);
    }
    return count;
  }

  void expect_a_copy_in_each_site() const {
    for (const FilmId& film : films) {
      EXPECT_THAT(list_sites(film), testing::ElementsAre(0, 1, 2));
    }
  }

  std::vector<FilmId> films;
};

TEST_F(SiteLibraryTest, AHostListsTheHoldersWithoutWaitingForASilentOwner) {
  site_count = 3;
  keep_films();
  for (const FilmId& film : films) {
    const std::vector<int> holders = find_copies(list_chunk_keys(film).at(0));
    const std::vector<int> ranking = rank_hosts(film);
    const int edge = *std::ranges::find_if(ranking.begin() + 1, ranking.end(),
                                           [&](int number) { return std::ranges::count(holders, number) == 0; });
    std::vector<HostId> expected;
    std::ranges::transform(holders, std::back_inserter(expected), get_host_id);
    std::ranges::sort(expected);
    set_isolated(ranking.front(), true);
    EXPECT_EQ(get_host(edge).manager.list_holders(film), expected);
    EXPECT_THAT(get_host(holders.back()).manager.list_holders(film), testing::UnorderedElementsAreArray(expected));
    set_isolated(ranking.front(), false);
    time.advance(10s);
  }
}

TEST_F(SiteLibraryTest, AFilmWithASilentHolderIsNotSaidToLackRoom) {
  site_count = 3;
  keep_films();
  const FilmId& film = films.front();
  const int owner = rank_hosts(film).front();
  std::vector<int> holders = find_copies(list_chunk_keys(film).at(0));
  std::erase(holders, owner);
  set_isolated(holders.front(), true);
  get_host(owner).hosts.report_failure(get_host_id(holders.front()));
  time.advance(5s);
  const auto statuses = time.run_task(get_host(owner).loop, get_host(owner).manager.get_library().get_statuses({film}));
  EXPECT_EQ(statuses.at(film).state, SourceState::degraded);
  EXPECT_EQ(statuses.at(film).reason, "a host that should have a copy does not answer");
}

TEST_F(SiteLibraryTest, AHostListsTheHoldersThatTheOwnerNamesOnceItHasAnswered) {
  keep_films();
  start_hosts(3 * host_count);
  std::int64_t changed_count = 0;
  for (const FilmId& film : films) {
    const std::vector<HostId> likely_holders = get_host(3 * host_count - 1).manager.list_holders(film);
    time.advance(100ms);
    const std::vector<HostId> holders = get_host(3 * host_count - 1).manager.list_holders(film);
    std::vector<HostId> copies;
    std::ranges::transform(find_copies(list_chunk_keys(film).at(0)), std::back_inserter(copies), get_host_id);
    EXPECT_THAT(holders, testing::AllOf(testing::Not(testing::IsEmpty()), testing::IsSubsetOf(copies)));
    changed_count += holders != likely_holders ? 1 : 0;
  }
  EXPECT_GT(changed_count, 0);
}

TEST_F(SiteLibraryTest, ALostSiteLeavesEveryFilmReadableAndNeitherItNorItsReturnCopiesAny) {
  site_count = 3;
  keep_films();
  expect_a_copy_in_each_site();
  EXPECT_EQ(count_site_survivors(), film_count);
  take_write_count();

  const std::vector<int> lost_hosts{2, 5, 8, 11};
  std::ranges::for_each(lost_hosts, [this](int number) { hosts.erase(number); });
  time.advance(9s);
  for (const int number : lost_hosts) {
    std::ranges::for_each(std::views::values(hosts),
                          [&](Host& host) { host.hosts.update_hosts({}, {get_host_id(number)}); });
    time.advance(1s);
  }
  time.advance(10min);
  for (const FilmId& film : films) {
    EXPECT_TRUE(read_film(0, film));
    EXPECT_THAT(fetch_status(film)->reason, testing::HasSubstr("a site is silent"));
  }
  const FilmId new_film = films.emplace_back(add_film(site_film_size));
  ASSERT_TRUE(wait_for_state(new_film, SourceState::degraded));
  time.advance(1min);
  EXPECT_EQ(take_write_count(), 2);

  for (const int number : lost_hosts) {
    start_host(number);
    // It knows the other hosts of its site from its snapshot, and then learns from the roster that they are lost.
    for (const auto& [id, held] : get_host(0).hosts.get_held_hosts()) {
      get_host(number).hosts.update_hosts({{held.info}}, {id});
      get_host(number).hosts.record_lost_host(id, host_count);
    }
    time.advance(1min);
  }
  time.advance(3min);
  EXPECT_EQ(take_write_count(), 1);
  expect_a_copy_in_each_site();
}

TEST_F(SiteLibraryTest, NeitherSideOfAPartitionBetweenSitesCopiesAFilm) {
  site_count = 3;
  keep_films();
  take_write_count();
  for (const bool is_blocked : {true, false}) {
    for (int inside = 0; inside < host_count; inside += 3) {
      for (int outside = 0; outside < host_count; ++outside) {
        network.set_link_blocked(get_host_id(inside), get_host_id(outside), is_blocked && outside % 3 != 0);
        network.set_link_blocked(get_host_id(outside), get_host_id(inside), is_blocked && outside % 3 != 0);
      }
    }
    time.advance(5min);
    EXPECT_EQ(take_write_count(), 0);
  }
}

TEST_F(SiteLibraryTest, APartlyFetchedFilmIsNotCopiedEitherWhileAHostIsSilent) {
  site_count = 3;
  start_hosts(host_count);
  const FilmId film = make_torrent(20'000'000);
  torrents.at(film).bytes_per_second = 500'000;
  add_film(film);
  const SegmentKey first_chunk = list_chunk_keys(film).at(0);
  ASSERT_TRUE(time.advance_until([&] { return find_copies(first_chunk).size() == 3; }, 30s));
  std::vector<int> holders = find_copies(first_chunk);
  std::erase(holders, rank_hosts(film).front());
  set_isolated(holders.front(), true);
  time.advance(20s);
  EXPECT_EQ(find_copies(first_chunk).size(), 3);
}

TEST_F(SiteLibraryTest, TheCopiesOfASingleHostThatIsCutOffButRegisteredAreReplaced) {
  site_count = 3;
  keep_films();
  const int isolated = find_copies(list_chunk_keys(films.front()).at(0)).at(0);
  set_isolated(isolated, true);
  time.advance(5min);
  hosts.erase(isolated);
  expect_a_copy_in_each_site();
}

TEST_F(SiteLibraryTest, OnlyTheCopiesOfAForgottenHostOfASilentSiteAreReplaced) {
  site_count = 3;
  keep_films();
  std::map<FilmId, int> silent_holders;
  for (const FilmId& film : films) {
    const std::vector<int> holders = find_copies(list_chunk_keys(film).at(0));
    silent_holders[film] = *std::ranges::find(holders, 2, [](int number) { return number % 3; });
  }
  std::erase_if(hosts, [](const auto& entry) { return entry.first % 3 == 2; });
  for (Host& host : std::views::values(hosts)) {
    host.hosts.update_hosts({}, {get_host_id(2), get_host_id(5), get_host_id(8), get_host_id(11)});
  }
  time.advance(1min);

  const int forgotten = silent_holders.at(films.front());
  for (Host& host : std::views::values(hosts)) {
    host.hosts.forget_lost_host(get_host_id(forgotten));
  }
  time.advance(1min);

  for (const auto& [film, holder] : silent_holders) {
    EXPECT_EQ(list_sites(film).size(), holder == forgotten ? 3 : 2);
  }
}

TEST_F(SiteLibraryTest, LabellingANearlyFullFleetSpreadsEveryFilm) {
  // Each library has room for 7.5 films, and gets 6 on average.
  quota_bytes = site_film_size * 75 / 7;
  start_hosts(4);
  while (films.size() < film_count) {
    ASSERT_TRUE(wait_for_state(films.emplace_back(add_film(site_film_size)), SourceState::kept));
  }
  site_count = 2;
  for (int number = 0; number < 4; ++number) {
    restart_host(number);
  }
  time.advance(15min);
  EXPECT_EQ(count_site_survivors(), film_count);
}

TEST_F(SiteLibraryTest, ASingleLostHostsCopiesAreReplacedInItsSite) {
  site_count = 3;
  keep_films();
  kill_host(find_copies(list_chunk_keys(films.front()).at(0)).at(0));
  time.advance(1min);
  expect_a_copy_in_each_site();
}

TEST_F(SiteLibraryTest, LabellingARunningFleetSpreadsEveryFilmAndKeepsItsCopiesMeanwhile) {
  keep_films();
  EXPECT_EQ(count_site_survivors(), 0);
  std::int64_t least_move_count = 0;
  for (const FilmId& film : films) {
    const std::multiset<int> sites = list_sites(film);
    least_move_count += 3 - std::ssize(std::set(sites.begin(), sites.end()));
  }
  take_write_count();
  site_count = 3;
  std::int64_t move_count = 0;
  for (int number = 0; number < host_count; ++number) {
    restart_host(number);
    time.advance(10s);
    move_count += take_write_count();
    ASSERT_TRUE(std::ranges::all_of(films, [this](const FilmId& film) { return list_sites(film).size() >= 3; }));
  }
  time.advance(5min);
  expect_a_copy_in_each_site();
  EXPECT_EQ(count_site_survivors(), film_count);
  EXPECT_THAT(move_count + take_write_count(),
              testing::AllOf(testing::Ge(least_move_count), testing::Le(least_move_count * 3 / 2)));
}

}  // namespace
}  // namespace playhead
