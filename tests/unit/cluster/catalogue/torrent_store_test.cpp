#include "catalogue/film_entry.hpp"
#include "core/file.hpp"
#include "store/file_names.hpp"
#include "support/error_matchers.hpp"
#include "unit/cluster/test_fleet.hpp"

namespace playhead {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::Not;

constexpr std::size_t ordinary_size = 229'000;
const std::string passkey = "0123456789abcdef0123456789abcdef";

struct TorrentStoreTest : testing::Test, TestFleet {
  void add_torrent(int number, const TorrentDescription& torrent) {
    run_task(number, get_host(number).catalogue.add_film({{film}}, torrent));
  }

  TorrentDescription load_torrent(int number) {
    return run_task(number, get_host(number).catalogue.load_torrent(film));
  }

  std::string read_etcd_values() {
    std::string values;
    const auto client = etcd.connect_client(get_host(0).loop);
    for (const EtcdEntry& entry : run_task(0, client->read_range({"a", "z"}, 1000)).entries) {
      values += entry.value;
    }
    return values;
  }

  const FilmId film{"film"};
};

TEST_F(TorrentStoreTest, TenThousandOrdinaryTorrentsNeedATenthOfTheDefaultQuotaOfEtcd) {
  start_hosts(3);
  for (int number = 0; number < 10; ++number) {
    add_film(0, std::to_string(number), ordinary_size);
  }
  EXPECT_LT(read_etcd_values().size() * 1000, (2UL << 30U) / 10);
}

TEST_F(TorrentStoreTest, LargeTorrentSurvivesTheReplacementOfEveryHostInTurn) {
  start_hosts(8);
  add_film(0, "film", ordinary_size);
  kill_host(0);
  for (int number = 1; number < 8; ++number) {
    start_host(8 + number);
    kill_host(number);
    time.advance(15s);
  }
  etcd.set_available(false);
  EXPECT_TRUE(has_torrent(15, "film", ordinary_size));
}

TEST_F(TorrentStoreTest, LargeTorrentIsFoundAfterAllAddressesHaveChanged) {
  start_hosts(30);
  for (int number = 0; number < 10; ++number) {
    add_film(0, std::to_string(number), ordinary_size);
  }
  hosts.clear();
  time.advance(1min);
  port = 9090;
  start_hosts(30);
  for (int number = 0; number < 10; ++number) {
    EXPECT_TRUE(has_torrent(number, std::to_string(number), ordinary_size));
  }
}

TEST_F(TorrentStoreTest, MagnetLinkStandsInForALargeTorrentThatEveryHostHasLost) {
  start_hosts(2);
  const TorrentDescription torrent = make_test_torrent("film", ordinary_size);
  add_torrent(0, torrent);
  hosts.clear();
  time.advance(1min);
  start_host(2);

  const TorrentDescription magnet = load_torrent(2);
  EXPECT_EQ(identify_torrent(magnet), identify_torrent(torrent));
  EXPECT_THAT(magnet.magnet, HasSubstr("tracker"));
  add_torrent(2, torrent);
  EXPECT_TRUE(has_torrent(2, "film", ordinary_size));
}

TEST_F(TorrentStoreTest, LargeTorrentIsRefusedUntilTwoHostsHaveIt) {
  start_hosts(2);
  set_isolated(1, true);
  EXPECT_THAT([&] { add_film(0, "film", ordinary_size); }, throws_error(ErrorCode::catalogue_unavailable));
  EXPECT_THAT(list_films(0), testing::IsEmpty());
}

TEST_F(TorrentStoreTest, AdditionWaitsForEveryLikelyOwnerThatAnswers) {
  start_hosts(5);
  network.set_conditions({.minimum_delay = 1ms, .maximum_delay = 200ms});
  for (int count = 1; count <= 5; ++count) {
    add_film(0, std::to_string(count), ordinary_size);
    for (const auto& [number, host] : hosts) {
      ASSERT_THAT(list_file_names(get_data_directory(number) / "torrents"), testing::SizeIs(count)) << number;
    }
  }
}

TEST_F(TorrentStoreTest, HostThatLearnsOfARemovalLateKeepsTheTorrentThatWasAddedAgain) {
  start_hosts(20);
  network.set_conditions({.minimum_delay = 1ms, .maximum_delay = 40ms});
  for (int round = 0; round < 20; ++round) {
    add_film(0, "film", ordinary_size);
    time.advance(1s);
    ASSERT_TRUE(has_torrent(round, "film", ordinary_size));
    purge_film(0, "film");
  }
  time.advance(1s);
  for (const auto& [number, host] : hosts) {
    EXPECT_THAT(list_file_names(get_data_directory(number) / "torrents"), testing::IsEmpty()) << number;
  }
}

TEST_F(TorrentStoreTest, RemovalThatIsCopiedFromAPeerDeletesTheTorrent) {
  start_hosts(3);
  add_film(0, "film", ordinary_size);
  add_film(0, "film", ordinary_size);
  time.advance(2min);
  etcd.set_cut_off(get_host(2).loop, true);
  purge_film(0, "film");
  time.advance(30s);

  ASSERT_THAT(list_films(2), testing::IsEmpty());
  EXPECT_THAT(list_file_names(get_data_directory(2) / "torrents"), testing::IsEmpty());
}

TEST_F(TorrentStoreTest, RemovalAfterALossOfEtcdDeletesTheTorrent) {
  start_hosts(2);
  for (int count = 0; count < 30; ++count) {
    add_film(0, "film", ordinary_size);
  }
  etcd.erase_data();
  time.advance(2min);
  purge_film(0, "film");
  time.advance(30s);

  EXPECT_THAT(list_file_names(get_data_directory(1) / "torrents"), testing::IsEmpty());
}

TEST_F(TorrentStoreTest, HostThatNeverSawAFilmDeletesItsTorrentAfterTheRemoval) {
  start_hosts(3);
  add_film(0, "film", ordinary_size);
  kill_host(2);
  fs::remove_all(get_data_directory(2) / "catalogue");
  purge_film(0, "film");
  start_host(2);
  time.advance(2min);

  EXPECT_THAT(list_file_names(get_data_directory(2) / "torrents"), testing::IsEmpty());
}

TEST_F(TorrentStoreTest, PrivateTorrentThatFiveDisksLoseAtOnceReturnsFromAManifest) {
  start_hosts(6);
  const TorrentDescription torrent = make_test_torrent("film", 100, "http://tracker.test/" + passkey + "/announce");
  add_torrent(0, torrent);
  time.advance(10s);
  const std::vector<HostId> likely_owners = get_host(0).membership.rank_hosts(film.value, 5);
  std::erase_if(hosts,
                [&](const auto& host) { return std::ranges::count(likely_owners, get_host_id(host.first)) > 0; });
  time.advance(30s);

  const int number = hosts.begin()->first;
  EXPECT_THAT([&] { load_torrent(number); }, throws_error(ErrorCode::catalogue_unavailable));
  Catalogue& catalogue = get_host(number).catalogue;
  run_task(number, catalogue.restore_film(film, *catalogue.find_entry(film), torrent));
  EXPECT_TRUE(load_torrent(number).metainfo == torrent.metainfo);
}

TEST_F(TorrentStoreTest, PasskeyIsNeitherInEtcdNorInAFileThatOthersCanRead) {
  start_hosts(2);
  const fs::path directory = get_data_directory(0) / "torrents";
  const auto expect_private_files = [&] {
    EXPECT_EQ(fs::status(directory).permissions(), fs::perms(0700));
    EXPECT_EQ(fs::status(directory / list_file_names(directory).at(0)).permissions(), fs::perms(0600));
  };
  for (const std::string& path : {passkey + "/announce", "announce.php?passkey=" + passkey}) {
    add_torrent(0, make_test_torrent("film", 100, "http://tracker.test/" + path));
    time.advance(1s);
    EXPECT_THAT(read_etcd_values(), Not(HasSubstr(passkey)));
    expect_private_files();
  }

  kill_host(0);
  fs::permissions(directory, fs::perms(0755));
  fs::permissions(directory / list_file_names(directory).at(0), fs::perms(0644));
  start_host(0);
  expect_private_files();
}

TEST_F(TorrentStoreTest, AddingAKnownFilmAddsItsNewTrackers) {
  start_hosts(2);
  const TorrentDescription first = make_test_torrent("film", 100, "http://first.test/announce");
  const std::string magnet = "magnet:?xt=urn:btih:" + identify_torrent({first.metainfo}).value;
  add_torrent(0, {.magnet = magnet + "&tr=udp://second.test:80"});
  add_torrent(1, {.magnet = magnet + "&tr=udp://third.test:80"});
  add_torrent(0, first);
  add_torrent(1, make_test_torrent("film", 100, "http://fourth.test/announce"));
  time.advance(1s);

  const TorrentDescription merged = load_torrent(0);
  EXPECT_EQ(identify_torrent(merged), identify_torrent({first.metainfo}));
  EXPECT_THAT(merged.metainfo.view(), testing::AllOf(HasSubstr("first.test"), HasSubstr("second.test"),
                                                     HasSubstr("third.test"), HasSubstr("fourth.test")));
  add_torrent(0, first);
  EXPECT_TRUE(load_torrent(0).metainfo == merged.metainfo);
  EXPECT_EQ(etcd.count_keys("torrents/"), 1);
}

TEST_F(TorrentStoreTest, MagnetLinkReplacesNoTorrentThatOnlyAStoppedHostHas) {
  start_hosts(1);
  const TorrentDescription torrent = make_test_torrent("film", 100, "http://tracker.test/" + passkey + "/announce");
  add_torrent(0, torrent);
  time.advance(5s);
  kill_host(0);
  time.advance(15s);
  start_host(1);
  add_torrent(1, {.magnet = "magnet:?xt=urn:btih:" + identify_torrent({torrent.metainfo}).value});

  start_host(0);
  time.advance(2min);

  EXPECT_THAT(load_torrent(1).metainfo.view(), HasSubstr(passkey));
  EXPECT_EQ(list_file_names(get_data_directory(0) / "torrents").size(), 1);
}

TEST_F(TorrentStoreTest, TorrentWithAPasskeyNeedsASecondHostUntilALostOneIsForgotten) {
  start_hosts(2);
  time.advance(15s);
  kill_host(1);
  ASSERT_TRUE(wait_for_host_count(1));

  const TorrentDescription torrent =
      make_test_torrent("film", 100, "http://tracker.test/announce?passkey=0123456789abcdef");
  EXPECT_THAT([&] { add_torrent(0, torrent); }, throws_error(ErrorCode::catalogue_unavailable));
  get_host(0).membership.forget_lost_host(get_host_id(1));
  add_torrent(0, torrent);
  EXPECT_THAT(list_films(0), testing::SizeIs(1));
}

TEST_F(TorrentStoreTest, LastHostWritesBackAFilmWhoseTorrentHasAPasskey) {
  start_hosts(2);
  add_torrent(0, make_test_torrent("film", 100, "http://tracker.test/announce?passkey=0123456789abcdef"));
  time.advance(15s);
  kill_host(1);
  etcd.erase_data();
  ASSERT_TRUE(wait_for_host_count(1));

  run_task(0, get_host(0).catalogue.modify_film(
                  FilmId("film"), [](FilmRecord& record) { return record.set_keep(true); }, std::nullopt));

  EXPECT_EQ(etcd.count_keys("catalogue/film"), 1);
}

}  // namespace
}  // namespace playhead
