// What a retiring host waits for, and what a stopped one leaves behind.

#include "library_fleet.hpp"

namespace playhead {
namespace {

using enum SourceState;
using std::chrono::days;
using testing::Pair;

constexpr std::int64_t retired_film_size = 2'500'000;

struct RetirementTest : testing::Test, LibraryFleet {
  RetirementTest() { options.check_interval = 6h; }

  /// The film's swarm ends once it is kept.
  FilmId keep_film() {
    const FilmId film = add_film(retired_film_size, {1000});
    EXPECT_TRUE(wait_for_state(film, kept));
    torrents.at(film).bytes_per_second = 0;
    time.advance(2s);
    return film;
  }

  /// Returns a film whose swarm has died after a part of it, over an hour ago.
  FilmId stall_film() {
    const FilmId film = make_torrent(4 * retired_film_size);
    torrents.at(film).bytes_per_second = 200'000;
    add_film(film);
    EXPECT_TRUE(time.advance_until([&] { return !list_part_holders(film).empty(); }, 1min));
    torrents.at(film).bytes_per_second = 0;
    time.advance(70min);
    return film;
  }

  std::vector<int> list_part_holders(const FilmId& film) const { return find_copies(list_chunk_keys(film).front()); }

  bool wait_for_handover(int number) {
    for (const TimePoint deadline = time.now() + 2min; time.now() < deadline; time.advance(1s)) {
      if (count_uncopied(number) == std::pair(0L, 0L)) {
        return true;
      }
    }
    return false;
  }

  /// Switches each host off as soon as it has nothing left.
  void retire_hosts(const std::vector<int>& numbers) {
    std::ranges::for_each(numbers, [this](int number) { drain_host(number, true); });
    for (const int number : numbers) {
      EXPECT_TRUE(wait_for_handover(number)) << number;
      kill_host(number);
    }
  }
};

TEST_F(RetirementTest, FilmsAndTheTrashGetAllTheirCopiesElsewhere) {
  repair_bytes_per_second = 200'000;
  start_hosts(2);
  const std::array films{keep_film(), keep_film(), keep_film()};
  set_keep(films[1], false);
  remove_film(films[2]);
  drain_host(0, true);
  drain_host(1, true);
  start_hosts(4);
  EXPECT_THAT(count_uncopied(0), Pair(1, 2));

  retire_hosts({0, 1});

  for (const FilmId& film : films) {
    EXPECT_THAT(count_copies(film), Pair(2, 2));
  }
}

TEST_F(RetirementTest, MovedTrashKeepsItsExpiryAndItsTorrent) {
  start_hosts(1);
  const FilmId film = keep_film();
  remove_film(film);
  time.advance(days(3));
  start_hosts(2);
  retire_hosts({0});

  time.advance(days(4) - 10min);
  EXPECT_THAT(count_copies(film), Pair(1, 1));
  EXPECT_EQ(SourceFiles(get_data_directory(1)).read_document(get_copy_key(film), SourceFiles::Document::torrent),
            torrents.at(film).description.metainfo);
  time.advance(20min);
  EXPECT_THAT(count_copies(film), Pair(0, 0));
}

TEST_F(RetirementTest, TrashWaitsForRoomOrAPurge) {
  start_hosts(1);
  const FilmId film = keep_film();
  remove_film(film);
  quota_bytes = retired_film_size;
  start_hosts(2);
  drain_host(0, true);
  EXPECT_FALSE(wait_for_handover(0));

  remove_film(film, PinStatus::purged);
  EXPECT_TRUE(wait_for_handover(0));
}

TEST_F(RetirementTest, HostThatCannotAdoptCountsOnlyWithACopyOfItsOwn) {
  start_hosts(1);
  remove_film(keep_film());
  start_hosts(2);
  remove_film(keep_film());
  get_host(1).rpc->register_method(adopt_copy_method, [](const AdoptionRequest&, const RpcContext&) -> AdoptionState {
    throw Error(ErrorCode::protocol_mismatch, "release 0.4.0 has no such method");
  });
  drain_host(0, true);

  EXPECT_FALSE(wait_for_handover(0));
  EXPECT_THAT(count_uncopied(0), Pair(0, 1));
}

TEST_F(RetirementTest, DamagedCopyIsNoReplacement) {
  start_hosts(2);
  const std::array films{keep_film(), keep_film()};
  remove_film(films[1]);
  for (const FilmId& film : films) {
    damage_chunk(1, list_chunk_keys(film)[1]);
  }

  retire_hosts({0});

  EXPECT_THAT(count_copies(films[0]), Pair(1, 1));
  EXPECT_THAT(count_copies(films[1]), Pair(1, 1));
}

TEST_F(RetirementTest, LostHostCountsUntilItIsForgotten) {
  start_hosts(3);
  const FilmId film = keep_film();
  kill_host(2);
  ASSERT_TRUE(wait_for_state(film, kept));
  drain_host(1, true);
  EXPECT_FALSE(wait_for_handover(1));

  get_host(1).hosts.forget_lost_host(get_host_id(2));
  EXPECT_TRUE(wait_for_handover(1));
}

TEST_F(RetirementTest, HostThatRetiresUnannouncedIsNoReplacement) {
  start_hosts(2);
  Host& host = get_host(0);
  PosterStore& posters = host.manager.get_posters();
  time.run_task(host.loop, posters.save_poster(keep_film(), Bytes(std::string("image"))));
  host.hosts.mark_retiring();
  get_host(1).hosts.mark_retiring();
  EXPECT_EQ(time.run_task(host.loop, posters.hand_over_files()), 1);

  restart_host(1);
  EXPECT_EQ(time.run_task(host.loop, posters.hand_over_files()), 0);
}

TEST_F(RetirementTest, PinnedCopyOfAnUnlistedFilmMoves) {
  start_hosts(1);
  const FilmId film = keep_film();
  // The entry after a removal by the previous release.
  catalogue.change_entry(film, [](FilmEntry& entry, const CommandId& command) {
    entry.find_current_addition()->requests.begin()->second = {PinStatus::suspended, command.timestamp};
  });
  ASSERT_EQ(catalogue.find_film(film), nullptr);
  start_hosts(2);

  retire_hosts({0});

  time.advance(days(8));
  EXPECT_THAT(count_copies(film), Pair(1, 1));
}

TEST_F(RetirementTest, PinnedCopyOfAFilmThatIsNotKeptMoves) {
  options.keep = false;
  start_hosts(2);
  const FilmId film = add_film(retired_film_size);
  set_keep(film, true);
  ASSERT_TRUE(wait_for_state(film, kept));
  remove_film(film);
  removed_films.erase(film);
  add_film(film);
  ASSERT_TRUE(wait_for_state(film, not_kept));
  start_hosts(3);

  retire_hosts({0});

  EXPECT_THAT(count_copies(film), Pair(2, 2));
}

TEST_F(RetirementTest, PartOfAStalledDownloadMoves) {
  options.check_interval = 2min;
  start_hosts(3);
  const FilmId film = stall_film();

  retire_hosts({list_part_holders(film).back()});

  EXPECT_THAT(list_part_holders(film), testing::SizeIs(2));
}

TEST_F(RetirementTest, PartOfAStalledDownloadIsRepairedWithoutSpaceForTheRest) {
  options.check_interval = 2min;
  start_hosts(3);
  const FilmId film = stall_film();

  std::vector<int> holders = list_part_holders(film);
  std::erase(holders, rank_hosts(film).front());
  kill_host(holders.front());
  time.advance(1min);

  EXPECT_THAT(list_part_holders(film), testing::SizeIs(2));
  for (auto& [number, host] : hosts) {
    EXPECT_LT(host.space.get_reserved_bytes(), 2 * retired_film_size) << number;
  }
  torrents.at(film).bytes_per_second = retired_film_size;
  EXPECT_TRUE(wait_for_state(film, kept, 15min));
}

TEST_F(RetirementTest, StoppedHostLeavesFilmsDegradedAndNoNewFilmIsKeptOnOneDisk) {
  start_hosts(2);
  const FilmId film = keep_film();
  drain_host(1, false);
  kill_host(1);

  const FilmId added = add_film(retired_film_size);
  EXPECT_FALSE(wait_for_state(added, kept, 15min));
  EXPECT_EQ(get_state(film), degraded);

  start_host(1);
  EXPECT_TRUE(wait_for_state(added, kept));
}

TEST_F(RetirementTest, RestartLeavesNoThirdCopyOnEightHosts) {
  start_hosts(8);
  const FilmId film = keep_film();
  const int holder = list_part_holders(film).back();
  drain_host(holder, false);
  kill_host(holder);
  ASSERT_TRUE(wait_for_state(film, kept));

  start_host(holder);
  time.advance(1min);

  EXPECT_THAT(count_copies(film), Pair(2, 2));
}

}  // namespace
}  // namespace playhead
