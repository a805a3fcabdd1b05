#include <ranges>

#include "core/metrics.hpp"
#include "library/library_protocol.hpp"
#include "library_fleet.hpp"

namespace playhead {
namespace {

namespace fs = std::filesystem;
using enum SourceState;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

constexpr std::int64_t film_size = 3'500'000;
constexpr std::int64_t sidecar_size = 40'000;

struct LibraryTest : testing::Test, LibraryFleet {
  /// Adds a film with a subtitle file, waits until it is kept, and ends its swarm.
  FilmId keep_film() {
    const FilmId film = add_film(film_size, {sidecar_size});
    EXPECT_TRUE(wait_for_state(film, kept));
    torrents.at(film).bytes_per_second = 0;
    time.advance(2s);
    return film;
  }

  std::int64_t count_writes() const {
    std::int64_t count = 0;
    std::ranges::for_each(hosts, [&count](const auto& entry) { count += entry.second.disk.write_count; });
    return count;
  }

  void wipe_disk(int number) const { fs::remove_all(get_data_directory(number)); }
};

TEST_F(LibraryTest, KeepsAFilmWithItsSubtitleFilesOnTheFirstHostsOfItsOrder) {
  for (const auto& [host_count, copy_count] : {std::pair(1, 1), {2, 2}, {9, 2}, {10, 3}}) {
    start_hosts(host_count);
    const FilmId film = keep_film();

    EXPECT_EQ(fetch_status(film), SourceStatus(kept, film_size + sidecar_size, film_size + sidecar_size, copy_count));
    EXPECT_EQ(torrents.at(film).sent_bytes, film_size + sidecar_size);
    EXPECT_TRUE(catalogue.find_film(film)->was_kept);
    for (const SegmentKey& key : list_chunk_keys(film)) {
      EXPECT_THAT(find_copies(key), testing::UnorderedElementsAreArray(rank_hosts(film).data(), copy_count));
    }
  }
}

TEST_F(LibraryTest, LossOfAHostCausesASurveyOnlyIfItMayHoldTheFilm) {
  options.check_interval = 1h;
  start_hosts(40);
  const FilmId film = add_film(source_chunk_size);
  ASSERT_TRUE(wait_for_state(film, SourceState::kept));
  time.advance(10s);
  const std::vector<int> ranking = rank_hosts(film);
  const auto& survey_calls = get_counter("playhead_rpc_calls_total", "Calls that this host has served.",
                                         {{"method", describe_copy_method.name}});
  const double initial_count = survey_calls.Value();

  kill_host(ranking.back());
  time.advance(10s);
  EXPECT_EQ(survey_calls.Value(), initial_count);

  kill_host(ranking.at(1));
  time.advance(10s);
  EXPECT_GT(survey_calls.Value(), initial_count);
  EXPECT_EQ(count_copies(film).first, 3);
}

TEST_F(LibraryTest, OwnerReadsAKeptFilmWithNoMessageAndNoSwarm) {
  start_hosts(4);
  const FilmId film = keep_film();
  const int owner = rank_hosts(film).front();
  const auto get_counts = [&] { return std::pair(network.get_message_count(), get_host(owner).swarm.join_count); };
  const auto counts = get_counts();

  EXPECT_TRUE(read_film(owner, film, 1ms));
  EXPECT_EQ(get_counts(), counts);
}

TEST_F(LibraryTest, AnyHostReadsStoredBytesWithOneCallOnceItKnowsTheLocation) {
  start_hosts(4);
  const FilmId film = keep_film();
  const FilmId missing_film = add_film(film_size);
  torrents.at(missing_film).bytes_per_second = 0;
  time.advance(5s);
  Host& host = get_host(rank_hosts(film).back());
  const auto read_stored = [&](const FilmId& id, ByteRange range) {
    return time.run_task(host.loop, host.manager.read_stored(id, range, {}));
  };
  const Bytes& content = torrents.at(film).files[0];

  EXPECT_EQ(read_stored(film, {5, 10}), content.slice(5, 5));
  const std::int64_t message_count = network.get_message_count();
  EXPECT_EQ(read_stored(film, {film_size - 7, film_size + 7}), content.slice(film_size - 7));
  EXPECT_EQ(network.get_message_count(), message_count + 2);
  EXPECT_TRUE(read_stored(film, {film_size, film_size + 1}).empty());
  EXPECT_TRUE(read_stored(missing_film, {0, 1}).empty());

  hosts.erase(rank_hosts(film).front());
  EXPECT_EQ(read_stored(film, {2'000'000, 2'000'001}), content.slice(2'000'000, 1));
}

TEST_F(LibraryTest, FullStoresKeepNewFilmsAndEvictNoKeptOne) {
  quota_bytes = 12'000'000;
  start_hosts(2);
  const FilmId first = keep_film();
  save_segments(0, 3 * quota_bytes);
  save_segments(1, 3 * quota_bytes);
  const FilmId second = keep_film();
  save_segments(0, 3 * quota_bytes);
  save_segments(1, 3 * quota_bytes);

  for (const FilmId& film : {first, second}) {
    EXPECT_THAT(count_copies(film), Pair(2, 2));
    EXPECT_TRUE(read_film(0, film));
  }
  EXPECT_LE(get_host(0).quota.get_used_bytes(), quota_bytes);
}

TEST_F(LibraryTest, FilmThatDoesNotFitIsNotKeptUntilAnotherIsReleased) {
  quota_bytes = 8'000'000;
  start_hosts(2);
  const FilmId first = keep_film();
  const FilmId second = add_film(film_size);
  time.advance(10s);

  const SourceStatus status = fetch_status(second).value();
  EXPECT_EQ(status, SourceStatus(not_kept, film_size, 0, 0, status.reason, true));
  EXPECT_THAT(status.reason, HasSubstr("does not fit"));
  EXPECT_THAT(get_host(rank_hosts(second)[0]).manager.get_library().summarize_owned_films().films_at_risk,
              ElementsAre(Pair(second, status)));
  EXPECT_TRUE(read_film(rank_hosts(second)[0], second));
  EXPECT_THAT(count_copies(second), Pair(0, 0));

  set_keep(first, false);
  EXPECT_TRUE(wait_for_state(second, kept, 10s));
  EXPECT_EQ(fetch_status(first), SourceStatus(not_kept, film_size + sidecar_size, 0, 0, "it has been released"));
  EXPECT_THAT(count_copies(first), Pair(0, 0));
}

TEST_F(LibraryTest, ReleasedFilmIsKeptAgainFromTheTrash) {
  start_hosts(3);
  const FilmId film = keep_film();
  set_keep(film, false);
  EXPECT_EQ(get_state(film), not_kept);
  set_keep(film, true);
  EXPECT_EQ(get_state(film), kept);
}

TEST_F(LibraryTest, FilmThatIsKeptAgainJustAfterAStartIsRecordedAsKept) {
  start_hosts(1);
  const FilmId film = keep_film();
  restart_host(0);
  set_keep(film, false);
  time.advance(1500ms);
  set_keep(film, true);
  time.advance(30s);

  EXPECT_TRUE(catalogue.find_film(film)->was_kept);
  EXPECT_EQ(get_state(film), kept);
}

TEST_F(LibraryTest, ReleasedFilmThatIsIndexedAgainIsReadFromItsChunks) {
  start_hosts(1);
  const FilmId film = keep_film();
  restart_host(0, [&] {
    FilmRecord record = *catalogue.find_film(film);
    record.set_keep(false);
    record.state = FilmState::indexing;
    catalogue.put_film(record);
  });
  time.advance(10s);

  EXPECT_TRUE(read_film(0, film));
}

TEST_F(LibraryTest, WithoutKeepOnlyNamedFilmsAreKept) {
  options.keep = false;
  start_hosts(2);
  const FilmId film = add_film(film_size);
  time.advance(1min);
  EXPECT_EQ(fetch_status(film), SourceStatus(not_kept, film_size, 0, 0, "source.keep is off"));
  EXPECT_EQ(torrents.at(film).sent_bytes, 0);

  set_keep(film, true);
  EXPECT_TRUE(wait_for_state(film, kept));
}

TEST_F(LibraryTest, FullOwnerSendsItsShareToOtherHosts) {
  start_hosts(4);
  const FilmId film = make_torrent(film_size);
  const std::vector<int> ranking = rank_hosts(film);
  get_host(ranking[0]).file_system_bytes = film_size;
  time.advance(2s);

  EXPECT_TRUE(wait_for_state(add_film(film), kept));
  EXPECT_THAT(find_copies(list_chunk_keys(film)[0]), testing::UnorderedElementsAre(ranking[1], ranking[2]));
}

TEST_F(LibraryTest, HostWhoseWritesFailIsReplaced) {
  start_hosts(3);
  const FilmId film = make_torrent(film_size);
  get_host(rank_hosts(film)[1]).disk.is_failing = true;

  EXPECT_TRUE(wait_for_state(add_film(film), kept));
  EXPECT_THAT(count_copies(film), Pair(2, 2));
}

TEST_F(LibraryTest, RepairsDamagedAndDeletedChunksThatNobodyReads) {
  start_hosts(4);
  const FilmId film = keep_film();
  const std::vector<SegmentKey> keys = list_chunk_keys(film);
  damage_chunk(rank_hosts(film)[0], keys[0]);
  damage_chunk(rank_hosts(film)[1], keys.back());
  fs::remove(get_chunk_path(rank_hosts(film)[1], keys[2]));

  time.advance(2 * options.check_interval);
  EXPECT_THAT(count_copies(film), Pair(2, 2));
}

TEST_F(LibraryTest, CopyIsMendedAlthoughTheLibraryIsOverItsLimit) {
  start_hosts(2);
  const FilmId film = keep_film();
  quota_bytes = 4'000'000;
  restart_host(1, [&] { damage_chunk(1, list_chunk_keys(film)[3]); });

  time.advance(2 * options.check_interval);
  EXPECT_THAT(count_copies(film), Pair(2, 2));
}

TEST_F(LibraryTest, FullFleetThatStartsSlowlyLosesNoScatteredFilm) {
  quota_bytes = 4'000'000;
  const FilmId film = make_torrent(film_size);
  torrents.at(film).bytes_per_second = 0;
  for (int number = 0; const SegmentKey& key : list_chunk_keys(film)) {
    fs::create_directories(get_data_directory(number));
    presave_segment(get_data_directory(number++), key, get_chunk(key));
  }
  add_film(film);
  for (int number = 0; number < 4; ++number) {
    start_host(number);
    time.advance(10min);
    save_segments(number, quota_bytes);
  }
  time.advance(2h);
  save_segments(0, quota_bytes);

  EXPECT_EQ(get_state(film), degraded);
  EXPECT_TRUE(read_film(0, film));
}

TEST_F(LibraryTest, ReadErrorsThatPassCostNoChunk) {
  start_hosts(1);
  const FilmId film = keep_film();
  get_host(0).disk.is_unreadable = true;
  EXPECT_TRUE(wait_for_state(film, incomplete, 2 * options.check_interval));
  time.advance(10min);

  get_host(0).disk.is_unreadable = false;
  EXPECT_TRUE(wait_for_state(film, kept, 2 * options.check_interval));
  EXPECT_TRUE(read_film(0, film));
}

TEST_F(LibraryTest, ReadOfADamagedChunkUsesAnotherCopy) {
  start_hosts(2);
  const FilmId film = keep_film();
  damage_chunk(rank_hosts(film)[0], list_chunk_keys(film)[1]);

  EXPECT_TRUE(read_film(rank_hosts(film)[0], film, 100ms));
  time.advance(2s);
  EXPECT_THAT(count_copies(film), Pair(2, 2));
}

TEST_F(LibraryTest, RepairKeepsToItsRateAndTheSurplusGoesWhenTheHostReturns) {
  repair_bytes_per_second = 200'000;
  start_hosts(4);
  const FilmId film = keep_film();
  const int owner = rank_hosts(film).front();
  kill_host(owner);
  time.advance(5s);
  const SourceStatus status = fetch_status(film).value();
  EXPECT_EQ(std::tuple(status.state, status.copy_count, status.is_at_risk), std::tuple(degraded, 1, true));
  EXPECT_TRUE(read_film(rank_hosts(film).front(), film));
  EXPECT_TRUE(wait_for_state(film, kept, 30s));

  const std::int64_t write_count = count_writes();
  start_host(owner);
  time.advance(5s);
  EXPECT_THAT(count_copies(film), Pair(2, 2));
  EXPECT_THAT(find_copies(list_chunk_keys(film)[0]), testing::Contains(owner));
  EXPECT_EQ(count_writes(), write_count);
}

TEST_F(LibraryTest, FleetOfTwoThatHasLostAHostReportsItsFilmsAsDegraded) {
  start_hosts(2);
  const FilmId film = keep_film();
  kill_host(1);

  EXPECT_TRUE(wait_for_state(film, degraded, 2s));
  EXPECT_EQ(fetch_status(film)->reason, "fewer than 2 hosts are reachable");
}

TEST_F(LibraryTest, FilmWhoseCopiesAreAllLostIsIncompleteUntilItsSwarmReturns) {
  start_hosts(3);
  const FilmId film = keep_film();
  const std::vector<int> ranking = rank_hosts(film);
  wipe_disk(ranking[1]);
  restart_host(ranking[0], [&] { wipe_disk(ranking[0]); });
  time.advance(1min);

  const SourceStatus status = fetch_status(film).value();
  EXPECT_EQ(status, SourceStatus(incomplete, film_size + sidecar_size, 0, 0, status.reason, true));
  EXPECT_THAT(status.reason, HasSubstr("its swarm has no peers"));

  torrents.at(film).bytes_per_second = 10'000'000;
  EXPECT_TRUE(wait_for_state(film, kept, 5min));
  EXPECT_THAT(count_copies(film), Pair(2, 2));
}

TEST_F(LibraryTest, GathersAFilmWhoseChunksAreScatteredOverALargeFleet) {
  constexpr int host_count = 30;
  const FilmId film = make_torrent(film_size);
  torrents.at(film).bytes_per_second = 0;
  for (int number = 0; const SegmentKey& key : list_chunk_keys(film)) {
    for (int copy = 0; copy < 2; ++copy) {
      fs::create_directories(get_data_directory(number += 3));
      presave_segment(get_data_directory(number), key, get_chunk(key));
    }
  }
  add_film(film);
  start_hosts(host_count);

  EXPECT_TRUE(wait_for_state(film, kept));
  time.advance(5s);
  EXPECT_THAT(count_copies(film), Pair(3, 3));
}

TEST_F(LibraryTest, StoredFilmIsKeptWithoutItsPosterButNotWithoutItsSubtitles) {
  quota_bytes = 10'000'000;
  const FilmId without_poster = make_torrent(film_size, {}, true);
  const FilmId without_subtitles = make_torrent(film_size, {5'000'000});
  fs::create_directories(get_data_directory(0));
  for (const FilmId& film : {without_poster, without_subtitles}) {
    torrents.at(add_film(film)).bytes_per_second = 0;
    for (const SegmentKey& key : list_chunk_keys(film) | std::views::take(4)) {
      presave_segment(get_data_directory(0), key, get_chunk(key));
    }
  }
  start_hosts(1);

  EXPECT_TRUE(wait_for_state(without_poster, kept, 30s));
  restart_host(0);
  EXPECT_EQ(fetch_status(without_poster), SourceStatus(kept, film_size, film_size, 1));
  // The subtitles do not fit, and the film's file stays all the same.
  time.advance(2h);
  save_segments(0, quota_bytes);
  const SourceStatus status = fetch_status(without_subtitles).value();
  EXPECT_EQ(status, SourceStatus(fetching, film_size + 5'000'000, film_size, 0, status.reason, true));
}

TEST_F(LibraryTest, FailedReadMakesNoFilmIncomplete) {
  start_hosts(3);
  const FilmId film = make_torrent(film_size);
  const std::vector<int> ranking = rank_hosts(film);
  get_host(ranking[0]).file_system_bytes = 0;
  time.advance(2s);
  ASSERT_TRUE(wait_for_state(add_film(film), kept));
  torrents.at(film).bytes_per_second = 0;
  for (const int holder : {ranking[1], ranking[2]}) {
    get_host(holder).fail_reads();
  }

  EXPECT_FALSE(read_film(ranking[0], film, 200ms));
  EXPECT_EQ(get_state(film), kept);
  restart_host(ranking[2]);
  EXPECT_TRUE(read_film(ranking[0], film, 2s));
}

TEST_F(LibraryTest, FailedReadIsRetriedSoonAlthoughTheFilmsChecksHaveBackedOff) {
  start_hosts(4);
  const FilmId film = make_torrent(film_size);
  const std::vector<int> ranking = rank_hosts(film);
  get_host(ranking[0]).file_system_bytes = 0;
  time.advance(2s);
  ASSERT_TRUE(wait_for_state(add_film(film), kept));
  torrents.at(film).bytes_per_second = 0;
  // No survey is complete from here on, so the delay between the checks grows to minutes.
  get_host(ranking[0]).rpc->register_method(describe_copy_method, [](const CopyQuery&, const RpcContext&) -> HostCopy {
    throw Error(ErrorCode::timeout, "injected failure");
  });
  restart_host(ranking[2]);
  time.advance(20min);

  bool is_failing = true;
  for (const int holder : {ranking[1], ranking[2]}) {
    get_host(holder).rpc->register_method(read_chunk_method, [&](const SegmentKey& key, const RpcContext&) {
      return is_failing ? SegmentReply() : send_segment(key, attach_checksum(key, get_chunk(key)));
    });
  }
  EXPECT_FALSE(read_film(ranking[0], film, 200ms));
  is_failing = false;
  EXPECT_TRUE(read_film(ranking[0], film, 3s));
}

TEST_F(LibraryTest, SurveyThatMissesTheHoldersOfAnOpenFilmIsRepeatedWithoutBackoff) {
  start_hosts(4);
  const FilmId film = make_torrent(film_size);
  const std::vector<int> ranking = rank_hosts(film);
  get_host(ranking[0]).file_system_bytes = 0;
  time.advance(2s);
  ASSERT_TRUE(wait_for_state(add_film(film), kept));
  torrents.at(film).bytes_per_second = 0;
  const HostCopies copies = get_host(ranking[0]).manager.get_library().open_film(film)->copies;
  bool is_failing = true;
  for (const int holder : {ranking[1], ranking[2]}) {
    get_host(holder).rpc->register_method(describe_copy_method, [&, holder](const CopyQuery&, const RpcContext&) {
      if (is_failing) {
        throw Error(ErrorCode::timeout, "injected failure");
      }
      return copies.at(get_host_id(holder));
    });
  }
  const auto source = get_host(ranking[0]).manager.open_source(film, torrents.at(film).description);
  restart_host(ranking[3]);
  time.advance(5min);
  ASSERT_FALSE(read_film(ranking[0], film, 200ms));
  is_failing = false;
  EXPECT_TRUE(read_film(ranking[0], film, 3s));
}

TEST_F(LibraryTest, SourceThatWasOpenedWithTheFallbackMagnetLinkReadsTheLibrary) {
  start_hosts(4);
  const FilmId film = add_film(film_size);
  ASSERT_TRUE(wait_for_state(film, kept));
  torrents.at(film).bytes_per_second = 0;
  time.advance(1min);
  Host& owner = get_host(rank_hosts(film).front());
  const TorrentDescription fallback{.magnet = "magnet:?xt=urn:btih:" + film.value};
  const TorrentDescription stored = std::exchange(torrents.at(film).description, fallback);
  const std::shared_ptr<FilmSource> source = owner.manager.open_source(film, fallback);
  time.advance(3s);
  ASSERT_TRUE(owner.swarm.is_joined(film));

  torrents.at(film).description = stored;
  EXPECT_TRUE(time.advance_until([&] { return source->get_status().stored.contains({0, film_size}); }, 10s));
  EXPECT_FALSE(owner.swarm.is_joined(film));
}

TEST_F(LibraryTest, PartlyStoredFilmIsReadWithoutASwarmAndNothingIsCopied) {
  start_hosts(12);
  const FilmId film = make_torrent(film_size);
  torrents.at(film).bytes_per_second = 0;
  const SegmentKey key = list_chunk_keys(film)[2];
  const std::vector<int> ranking = rank_hosts(film);
  for (const int number : {ranking[0], ranking[1], ranking[2]}) {
    restart_host(number, [&] { presave_segment(get_data_directory(number), key, get_chunk(key)); });
  }
  add_film(film);
  Host& owner = get_host(ranking[0]);
  const auto source = owner.manager.open_source(film, torrents.at(film).description);
  const ByteDemand demand{{2 * source_chunk_size, film_size}};

  EXPECT_TRUE(time.run_task(owner.loop, source->read(demand, true, {}), 1s).bytes == get_chunk(key));
  time.advance(10min);
  EXPECT_EQ(get_state(film), fetching);
  EXPECT_EQ(count_writes(), 0);
}

TEST_F(LibraryTest, RemovalFailsReadsAndEndsTheReservation) {
  start_hosts(1);
  const FilmId film = add_film(film_size);
  torrents.at(film).bytes_per_second = 0;
  Host& host = get_host(0);
  const auto source = host.manager.open_source(film, torrents.at(film).description);
  const auto read = start_task(host.loop, source->read({{0, 1}}, false, {}));
  time.advance(1s);
  EXPECT_EQ(host.space.get_reserved_bytes(), film_size);

  remove_film(film);
  time.advance(1s);
  EXPECT_THAT([&] { read.get_result(); }, testing::ThrowsMessage<Error>(HasSubstr("was removed")));
  EXPECT_EQ(host.space.get_reserved_bytes(), 0);
  EXPECT_FALSE(host.swarm.is_joined(film));
}

TEST_F(LibraryTest, VerifiesReadsAgainstTheLibrary) {
  start_hosts(1);
  const FilmId film = keep_film();
  Host& host = get_host(0);
  const auto source = host.manager.open_source(film, torrents.at(film).description);
  const ByteRange range{source_chunk_size - 10, source_chunk_size + 10};
  const std::uint64_t checksum = compute_checksum(torrents.at(film).files[0].slice(range.begin, range.size()).view());

  EXPECT_TRUE(time.run_task(host.loop, source->verify({{range, checksum}}, Urgency::waiting, time.now(), {})));
  EXPECT_FALSE(time.run_task(host.loop, source->verify({{range, checksum + 1}}, Urgency::waiting, time.now(), {})));
}

TEST_F(LibraryTest, EveryTaskSurvivesAFailure) {
  start_hosts(3);
  const FilmId film = keep_film();
  for (const std::string& task : std::set(time.get_resumed_tasks())) {
    time.inject_task_failure(task);
  }
  set_log_level("off");
  kill_host(rank_hosts(film)[1]);
  time.advance(10min);

  EXPECT_THAT(count_copies(film), Pair(2, 2));
  EXPECT_EQ(get_state(film), kept);
}

TEST(FilmFilesTest, AFilmNeedsItsSubtitlesAndOptionallyItsFontsAndPoster) {
  std::string entries;
  for (const std::string name : {"a.mkv", "a.idx", "a.sub", "a.ass", "b.ttf", "cover.jpg", "a.nfo"}) {
    entries += fmt::format("d6:lengthi{}e4:pathl{}:{}ee", name == "a.mkv" ? 900 : 1, name.size(), name);
  }
  const Bytes metainfo(
      fmt::format("d4:infod5:filesl{}e4:name1:a12:piece lengthi16384e6:pieces20:{:x<20}ee", entries, ""));
  std::map<int, bool> is_optional;
  for (const SourceFile& file : list_film_files({}, {metainfo})) {
    is_optional[file.index.value_or(0)] = file.is_optional;
  }
  EXPECT_THAT(is_optional, ElementsAre(Pair(0, false), Pair(1, false), Pair(2, false), Pair(3, false), Pair(4, true),
                                       Pair(5, true)));
}

TEST(PlacementTest, LosingATenthOf3000HostsLeaves99PercentOf10000FilmsWhole) {
  constexpr std::size_t host_count = 3000;
  constexpr int film_count = 10'000;
  const std::vector<SourceFile> files{{std::nullopt, 3'000'000'000}};
  std::vector<HostId> ids;
  ids.reserve(host_count);
  for (std::size_t number = 0; number < host_count; ++number) {
    ids.emplace_back(fmt::format("10.0.{}.{}:8080", number / 250, number % 250));
  }
  const RendezvousHash rendezvous(ids);
  std::map<HostId, std::int64_t> library_bytes;
  std::vector<std::vector<HostId>> placements;
  for (int film = 0; film < film_count; ++film) {
    const std::vector<HostId> ranking = rendezvous.rank_hosts(fmt::format("{:x}", compute_checksum("film", film)), 16);
    HostCopies copies;
    for (const HostId& host : ranking) {
      copies[host].has_room = library_bytes[host] + files[0].size <= 70'000'000'000;
    }
    placements.push_back(plan_placement(copies, files, ranking, host_count).targets);
    ASSERT_EQ(placements.back().size(), 3);
    std::ranges::for_each(placements.back(), [&](const HostId& host) { library_bytes[host] += files[0].size; });
  }
  std::vector<std::int64_t> lost_counts;
  for (int seed = 0; seed < 20; ++seed) {
    std::ranges::shuffle(ids, std::mt19937_64(seed));
    const std::set<HostId> lost(ids.begin(), ids.begin() + host_count / 10);
    lost_counts.push_back(std::ranges::count_if(placements, [&lost](const std::vector<HostId>& targets) {
      return std::ranges::all_of(targets, [&lost](const HostId& host) { return lost.contains(host); });
    }));
  }
  RecordProperty("lost_film_counts", Json(lost_counts).dump());
  EXPECT_LE(std::ranges::max(lost_counts), film_count / 100);
}

TEST(PlacementTest, OwnersWithAnyViewsNeverDeleteTheFirstWholeCopies) {
  const std::vector<SourceFile> files{{std::nullopt, 1}};
  HostCopy whole;
  whole.chunks[files[0].get_name()].insert(SegmentIndex(0));
  for (unsigned view = 0; view < 64; ++view) {
    HostCopies copies;
    std::vector<HostId> ranking;
    for (unsigned rank = 0; rank < 6; ++rank) {
      if ((view >> rank & 1U) != 0) {
        copies[ranking.emplace_back(std::to_string(rank))] = whole;
      }
    }
    for (const HostId& host : plan_placement(copies, files, ranking, ranking.size()).surplus) {
      EXPECT_GE(host.value, "2");
    }
  }
}

TEST_F(LibraryTest, AdmitsFilmsAfterAFailedSpaceQueryAtTheStart) {
  start_host(0);
  get_host(0).is_space_query_failing = true;
  time.advance(1s);
  get_host(0).is_space_query_failing = false;

  EXPECT_TRUE(wait_for_state(add_film(film_size), kept));
}

TEST_F(LibraryTest, OneOfTwoFilmsThatCompeteForRoomGetsAllItsCopies) {
  quota_bytes = 9'000'000;
  start_hosts(2);
  std::map<int, FilmId> films_by_owner;
  while (films_by_owner.size() < 2) {
    const FilmId film = make_torrent(film_size);
    films_by_owner.emplace(rank_hosts(film).front(), film);
  }
  time.advance(10s);

  for (const FilmId& film : std::views::values(films_by_owner)) {
    add_film(film);
  }
  time.advance(1min);

  EXPECT_THAT((std::vector{get_state(films_by_owner.at(0)), get_state(films_by_owner.at(1))}),
              testing::UnorderedElementsAre(kept, not_kept));
}

TEST_F(LibraryTest, UnknownFleetSizeCountsTwoCopiesAsTooFew) {
  start_hosts(3);
  const FilmId film = keep_film();
  HostDirectory& directory = get_host(rank_hosts(film).front()).hosts;

  directory.set_assumed_fleet_size(std::nullopt);
  EXPECT_EQ(get_state(film), degraded);
  directory.set_assumed_fleet_size(3);
  EXPECT_EQ(get_state(film), kept);
}

TEST_F(LibraryTest, PosterThatArrivesAfterAShortStallIsKept) {
  const FilmId film = make_torrent(film_size, {}, true);
  fs::create_directories(get_data_directory(0));
  torrents.at(add_film(film)).bytes_per_second = 0;
  for (const SegmentKey& key : list_chunk_keys(film) | std::views::take(4)) {
    presave_segment(get_data_directory(0), key, get_chunk(key));
  }
  start_hosts(2);
  ASSERT_TRUE(wait_for_state(film, kept, 30s));
  time.advance(20s);

  torrents.at(film).bytes_per_second = 1'000'000;
  time.advance(1min);

  EXPECT_THAT(count_copies(film), Pair(2, 2));
  EXPECT_EQ(fetch_status(film).value().size_bytes, film_size + 1000);
}

TEST_F(LibraryTest, RetiredHostMakesAFilmFitOnlyIfItStaysAway) {
  start_host(0);
  quota_bytes = 1'000'000;
  start_host(1);
  const FilmId film = add_film(film_size);
  ASSERT_TRUE(wait_for_state(film, not_kept));
  time.advance(1s);

  hosts.erase(1);
  get_host(0).hosts.update_hosts({{{.id = get_host_id(1), .is_draining = true, .is_retiring = true}, 100}}, {});
  get_host(0).hosts.update_hosts({}, {get_host_id(1)});
  time.advance(5min);

  EXPECT_EQ(get_state(film), not_kept);
  EXPECT_TRUE(wait_for_state(film, kept, 10min));
}

}  // namespace
}  // namespace playhead
