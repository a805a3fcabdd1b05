#include <ranges>

#include "replication/segment_messages.hpp"
#include "store/segment_store.hpp"
#include "support/uniform_film.hpp"
#include "unit/cluster/test_fleet.hpp"

namespace playhead {
namespace {

namespace fs = std::filesystem;
using testing::UnorderedElementsAreArray;

struct SegmentsTest : testing::TestWithParam<int>, TestFleet {
  explicit SegmentsTest(std::uint64_t seed = 1) : TestFleet(seed) {}

  /// Publishes segments in many shards, and waits for their replication.
  void publish_segments(int count) {
    for (int index = 0; index < count; ++index) {
      publish_segment(0, keys.emplace_back(make_test_key(index * 20 - 1)));
    }
    time.advance(1s);
  }

  /// Leaves in `keys` the segments that host 0 has offered and that no replica has copied yet.
  void build_repair_backlog() {
    cluster_options.repair_bytes_per_second = 1000;
    start_hosts(1);
    publish_segments(30);
    start_hosts(4);
    time.advance(3s);
    std::erase_if(keys, [this](const SegmentKey& saved_key) { return find_copies(saved_key) != std::vector{0}; });
    ASSERT_GT(keys.size(), 20);
  }

  void expect_copies_only_at_replicas() {
    for (const SegmentKey& saved_key : keys) {
      EXPECT_THAT(find_copies(saved_key), UnorderedElementsAreArray(find_replica_hosts(saved_key)))
          << saved_key.index.value;
    }
  }

  void expect_all_found_from_all_hosts() {
    for (const auto& [number, host] : hosts) {
      const SegmentSet saved = run_task(number, host.segments.list_saved(key.track, make_segment_range(-1, 4000)));
      for (const SegmentKey& saved_key : keys) {
        EXPECT_TRUE(saved.contains(saved_key.index)) << number << " " << saved_key.index.value;
        EXPECT_FALSE(saved.contains(saved_key.index + 1));
        EXPECT_TRUE(fetch_segment(number, saved_key)) << number << " " << saved_key.index.value;
      }
    }
  }

  std::map<int, Future<std::optional<Bytes>>> fetch_on_all_hosts(const std::vector<HostId>& providers) {
    std::map<int, Future<std::optional<Bytes>>> fetches;
    for (auto& [number, host] : hosts) {
      fetches.emplace(number, start_task(host.loop, host.segments.fetch(key, {providers})));
    }
    return fetches;
  }

  /// Every host misses the next segment five times, and fetches it once host 0 has published it.
  void spread_next_segment() {
    ++key.index;
    for (int attempt = 0; attempt < 5; ++attempt) {
      fetch_on_all_hosts({});
      time.advance(50ms);
    }
    publish_segment(0, key);
    const auto fetches = fetch_on_all_hosts({get_host_id(0)});
    time.advance(100ms);
    for (const auto& [number, fetch] : fetches) {
      EXPECT_EQ(fetch.get_result(), make_test_bytes(key)) << number;
    }
  }

  Duration measure_fetch(int number, const SegmentKey& fetched_key, bool is_expected) {
    const TimePoint start_time = time.now();
    EXPECT_EQ(fetch_segment(number, fetched_key), is_expected);
    return time.now() - start_time;
  }

  SegmentKey key = make_test_key(0);
  std::vector<SegmentKey> keys;
};

TEST_F(SegmentsTest, PublishedSegmentsMoveToTheirReplicas) {
  start_hosts(6);
  publish_segments(40);
  expect_copies_only_at_replicas();
  EXPECT_LE(payload_counts[0], 2 * 40);
  expect_all_found_from_all_hosts();
}

TEST_F(SegmentsTest, ReplicaThatMissesARemovalAndAnAdditionGetsItsSegments) {
  start_hosts(2);
  const std::string& film = key.track.film.value;
  add_film(0, film);
  etcd.set_cut_off(get_host(1).loop, true);
  remove_film(0, film);
  time.advance(100ms);
  add_film(0, film);
  publish_segment(0, key);
  time.advance(1s);
  etcd.set_cut_off(get_host(1).loop, false);
  time.advance(60s);
  EXPECT_THAT(find_copies(key), testing::ElementsAre(0, 1));
}

TEST_F(SegmentsTest, ReplicaThatMissesARemovalOffersTheSegmentsThatItRetains) {
  start_hosts(2);
  const FilmId& film = key.track.film;
  const auto add_ready_film = [&] {
    add_film(0, film.value);
    const auto set_ready = [](FilmRecord& record) {
      record.state = FilmState::ready;
      record.info = UniformFilm().media.info;
      record.source = SourceChoice();
      return true;
    };
    run_task(0, get_host(0).catalogue.modify_film(film, set_ready, std::nullopt));
  };
  add_ready_film();
  time.advance(5s);
  publish_segment(0, key);
  time.advance(5s);
  etcd.set_cut_off(get_host(1).loop, true);
  set_isolated(1, true);
  remove_film(0, film.value);
  time.advance(100ms);
  add_ready_film();
  ASSERT_THAT(find_copies(key), testing::ElementsAre(1));
  etcd.set_cut_off(get_host(1).loop, false);
  set_isolated(1, false);
  time.advance(60s);
  EXPECT_THAT(find_copies(key), testing::ElementsAre(0, 1));
}

TEST_F(SegmentsTest, SegmentThatArrivesAfterItsSourceWasReplacedIsRemoved) {
  start_hosts(2);
  add_film(0, key.track.film.value);
  const auto set_source = [](FilmRecord& record) {
    record.source = SourceChoice{.tag = "0123456789ab"};
    return true;
  };
  run_task(0, get_host(0).catalogue.modify_film(key.track.film, set_source, std::nullopt));
  time.advance(5s);

  publish_segment(0, key);
  time.advance(60s);

  EXPECT_THAT(find_copies(key), testing::IsEmpty());
}

TEST_F(SegmentsTest, EncoderKeepsAndServesItsCopyUntilBothReplicasHaveTheirs) {
  start_hosts(4);
  const std::vector<int> replicas = find_replica_hosts(key);
  const std::vector<int> others = find_non_replicas(key);
  set_isolated(replicas[0], true);
  set_isolated(replicas[1], true);
  publish_segment(others[0], key);
  EXPECT_EQ(run_task(others[1], get_host(others[1]).segments.fetch(key, {{get_host_id(others[0])}})),
            make_test_bytes(key));

  set_isolated(replicas[1], false);
  // That has also unblocked the link between the two replicas.
  set_isolated(replicas[0], true);
  time.advance(30s);
  EXPECT_THAT(find_copies(key), testing::UnorderedElementsAre(others[0], replicas[1]));
  set_isolated(replicas[0], false);
  time.advance(30s);
  EXPECT_THAT(find_copies(key), UnorderedElementsAreArray(replicas));
}

TEST_F(SegmentsTest, OnlyABackgroundFetchJoinsABackgroundTransfer) {
  start_hosts(4);
  Host& edge = get_host(find_non_replicas(key)[0]);
  const int replica = find_replica_hosts(key)[0];
  for (const bool is_first_background : {false, true}) {
    ++key.index;
    publish_segment(replica, key);
    time.advance(1s);
    const int previous_count = payload_counts[replica];
    const auto first = start_task(edge.loop, edge.segments.fetch(key, {.is_background = is_first_background}));
    const auto background = start_task(edge.loop, edge.segments.fetch(key, {.is_background = true}));
    const auto urgent = start_task(edge.loop, edge.segments.fetch(key, {}));
    time.advance(1s);
    for (const auto& fetch : {first, background, urgent}) {
      EXPECT_EQ(fetch.get_result(), make_test_bytes(key));
    }
    EXPECT_EQ(payload_counts[replica] - previous_count, is_first_background ? 2 : 1);
  }
}

TEST_F(SegmentsTest, PausedReplicaCostsLittle) {
  start_hosts(5);
  const std::vector<int> others = find_non_replicas(key);
  publish_segment(others[0], key);
  time.advance(1s);
  EXPECT_LE(measure_fetch(others[1], make_test_key(1), false), 4ms);

  time.set_paused(get_host(find_replica_hosts(key)[0]).loop, true);
  EXPECT_LT(measure_fetch(others[1], key, true), 40ms);
  EXPECT_LT(measure_fetch(others[1], make_test_key(1), false), 150ms);
  const TimePoint start_time = time.now();
  EXPECT_TRUE(run_task(others[2], get_host(others[2]).segments.list_saved(key.track, make_segment_range(0, 9)))
                  .contains(key.index));
  EXPECT_LT(time.now() - start_time, 200ms);
  time.advance(2s);
  EXPECT_LE(measure_fetch(others[1], make_test_key(2), false), 2ms);
}

TEST_F(SegmentsTest, ExhaustiveFetchAwaitsTheOnlyReplicaWithTheSegment) {
  start_hosts(4);
  Host& owner = get_host(find_non_replicas(key)[0]);
  const std::vector<int> replicas = find_replica_hosts(key);
  run_task(replicas[0], get_host(replicas[0])
                            .storage.get_segment_store()
                            .save_segment(key, attach_checksum(key, make_test_bytes(key)), SegmentStore::Origin::copy));

  time.set_paused(get_host(replicas[0]).loop, true);
  const auto quick = start_task(owner.loop, owner.segments.fetch(key, {}));
  const auto exhaustive = start_task(owner.loop, owner.segments.fetch(key, {.is_exhaustive = true}));
  time.advance(500ms);
  ASSERT_TRUE(quick.is_ready());
  EXPECT_FALSE(quick.get_result());
  time.set_paused(get_host(replicas[0]).loop, false);
  time.advance(100ms);
  EXPECT_EQ(exhaustive.get_result(), make_test_bytes(key));

  time.set_paused(get_host(replicas[0]).loop, true);
  const auto unanswered =
      start_task(owner.loop, owner.segments.fetch({key.track, key.index + 1}, {.is_exhaustive = true}));
  time.advance(3500ms);
  ASSERT_TRUE(unanswered.is_ready());
  EXPECT_FALSE(unanswered.get_result());
}

TEST_F(SegmentsTest, SlowNetworkCausesNoMiss) {
  start_hosts(4);
  publish_segments(8);
  network.set_conditions({.minimum_delay = 100ms, .maximum_delay = 300ms});
  expect_all_found_from_all_hosts();
}

TEST_F(SegmentsTest, ConcurrentFetchesShareOneTransferAndTheCacheIsBounded) {
  cluster_options.cache_bytes = 2000;
  start_hosts(3);
  const int replica = find_replica_hosts(key)[0];
  const int edge = find_non_replicas(key)[0];
  publish_segment(replica, key);
  publish_segment(replica, make_test_key(1));
  time.advance(1s);
  payload_counts[replica] = 0;

  for (int request = 0; request < 10; ++request) {
    start_task(get_host(edge).loop, get_host(edge).segments.fetch(key, {}));
  }
  time.advance(1s);
  EXPECT_TRUE(fetch_segment(edge, key));
  EXPECT_EQ(payload_counts[replica], 1);
  EXPECT_TRUE(fetch_segment(edge, make_test_key(1)));
  EXPECT_TRUE(fetch_segment(edge, key));
  EXPECT_EQ(payload_counts[replica], 3);
}

TEST_F(SegmentsTest, HotSegmentSpreadsAsATree) {
  network.set_conditions({.minimum_delay = 1ms, .maximum_delay = 1ms});
  start_hosts(200);
  // The second delay makes every host hedge.
  const std::vector<std::pair<Duration, bool>> cases{{1ms, false}, {40ms, false}, {1ms, true}, {40ms, true}};
  // With jitter, each message on the longest path takes at most `delay`.
  constexpr int longest_path_message_count = 21;
  for (const bool has_jitter : {false, true}) {
    for (const auto& [delay, has_duplicates] : cases) {
      SCOPED_TRACE(
          fmt::format("delay_s={} has_duplicates={} has_jitter={}", to_seconds(delay), has_duplicates, has_jitter));
      // Without jitter every message takes the same time, so the tighter time bounds do not depend on the seed.
      const Duration jitter = has_jitter ? delay / 4 : Duration();
      network.set_conditions({.minimum_delay = 3 * delay / 4 - jitter, .maximum_delay = 3 * delay / 4 + jitter});
      const int constant_delay_bound = has_duplicates ? 16 : 10;
      ++key.index;
      const std::map<int, int> previous_counts = payload_counts;
      publish_segment(0, key);
      const auto fetches = fetch_on_all_hosts({get_host_id(0)});
      if (has_duplicates) {
        // Other providers make these separate transfers, so each host asks a source up to three times.
        fetch_on_all_hosts({get_host_id(0), get_host_id(1)});
        fetch_on_all_hosts({});
      }
      time.advance((has_jitter ? longest_path_message_count : constant_delay_bound) * delay);
      for (const auto& [number, count] : payload_counts) {
        EXPECT_EQ(fetches.at(number).get_result(), make_test_bytes(key));
        EXPECT_LE(count - previous_counts.at(number), 16) << number;
      }
    }
  }
}

TEST_F(SegmentsTest, RelaysShieldTheSourcesOfAHotTrackAndMayFail) {
  constexpr int host_count = 200;
  start_hosts(host_count);
  spread_next_segment();
  const std::map<int, int> previous_counts = reply_counts;
  spread_next_segment();
  for (const int source : {0, find_replica_hosts(key)[0], find_replica_hosts(key)[1]}) {
    EXPECT_LT(reply_counts.at(source) - previous_counts.at(source), host_count / 2) << source;
  }

  for (int number = 1; number < host_count; number += 2) {
    kill_host(number);
  }
  spread_next_segment();
}

TEST_F(SegmentsTest, RecipientsThatDiedOrDroppedTheSegmentAreReplaced) {
  cluster_options.cache_bytes = 0;
  start_hosts(24);
  publish_segment(find_replica_hosts(key)[0], key);
  for (const int number : find_non_replicas(key)) {
    EXPECT_LT(measure_fetch(number, key, true), 10ms);
    if (number % 2 == 0) {
      kill_host(number);
    }
  }
}

TEST_F(SegmentsTest, DamagedCopyIsServedFromTheOtherReplicaAndRepaired) {
  cluster_options.cache_bytes = 0;
  start_hosts(3);
  publish_segments(1);
  const int replica = find_replica_hosts(keys[0])[0];
  flip_file_byte(SegmentFiles(get_data_directory(replica)).get_path(keys[0]), 100);
  EXPECT_TRUE(fetch_segment(replica, keys[0]));
  time.advance(1s);
  expect_copies_only_at_replicas();
}

TEST_F(SegmentsTest, RepairsAfterHostsJoinLeaveAndLoseTheirDisk) {
  start_hosts(4);
  publish_segments(60);
  start_hosts(6);
  time.advance(10s);
  expect_copies_only_at_replicas();

  kill_host(1);
  time.advance(20s);
  expect_copies_only_at_replicas();

  kill_host(2);
  fs::remove_all(get_data_directory(2));
  start_host(2);
  time.advance(5s);
  expect_copies_only_at_replicas();
}

TEST_F(SegmentsTest, RepairedSegmentsReachTheOtherReplicaAfterTheirProviderDies) {
  cluster_options.repair_bytes_per_second = 512 * 1024;
  start_hosts(3);
  const std::vector<int> replicas = find_replica_hosts(key);
  const int provider = find_non_replicas(key)[0];
  publish_segment(provider, key);
  time.advance(1s);
  kill_host(replicas[0]);
  kill_host(replicas[1]);
  ASSERT_TRUE(wait_for_host_count(1));
  for (int index = 1; index < 60; ++index) {
    publish_segment(provider, keys.emplace_back(make_test_key(index)));
  }
  start_hosts(3);
  time.advance(5s);
  set_isolated(replicas[1], true);
  time.advance(4s);
  kill_host(provider);
  set_isolated(replicas[1], false);
  time.advance(1min);

  std::erase_if(keys, [this](const SegmentKey& saved_key) { return find_copies(saved_key).empty(); });
  ASSERT_GT(keys.size(), 5);
  expect_copies_only_at_replicas();
}

TEST_F(SegmentsTest, NewSegmentReachesTheOtherReplicaAfterItsEncoderDies) {
  start_hosts(3);
  const std::vector<int> replicas = find_replica_hosts(key);
  const int encoder = find_non_replicas(key)[0];
  publish_segment(encoder, keys.emplace_back(key));
  // The restart makes the replicas record the shard as offered.
  kill_host(encoder);
  start_host(encoder);
  time.advance(10s);
  kill_host(encoder);
  start_host(encoder);
  time.advance(10s);

  set_isolated(replicas[1], true);
  publish_segment(encoder, keys.emplace_back(make_test_key(1)));
  time.advance(200ms);
  kill_host(encoder);
  set_isolated(replicas[1], false);
  ASSERT_THAT(find_copies(keys[1]), testing::ElementsAre(replicas[0]));
  time.advance(1min);
  expect_copies_only_at_replicas();
}

TEST_F(SegmentsTest, RecoveredSegmentReachesAReplicaThatHasLostItMeanwhile) {
  cluster_options.cache_bytes = 0;
  start_hosts(2);
  publish_segments(1);
  const fs::path path = SegmentFiles(get_data_directory(0)).get_path(keys[0]);
  fs::rename(path, get_data_directory(0) / "hidden");
  fs::remove(SegmentFiles(get_data_directory(1)).get_path(keys[0]));
  EXPECT_FALSE(fetch_segment(0, keys[0]));
  time.advance(10s);

  fs::rename(get_data_directory(0) / "hidden", path);
  SegmentStore& store = get_host(0).storage.get_segment_store();
  get_host(0).loop.spawn(store.rescan_periodically(2s));
  time.advance(1min);
  ASSERT_TRUE(store.get_table().contains(keys[0]));
  expect_copies_only_at_replicas();
}

TEST_F(SegmentsTest, MovesMoreShardsThanOneCallCarries) {
  start_hosts(1);
  publish_segments(800);
  start_hosts(3);
  time.advance(30s);
  expect_copies_only_at_replicas();
}

TEST_F(SegmentsTest, SegmentsAreFoundWhileAllReplicasChangeAndRepairKeepsItsRate) {
  start_hosts(8);
  publish_segments(150);
  time.advance(10s);
  hosts.clear();
  time.advance(1min);

  port = 9090;
  cluster_options.repair_bytes_per_second = 512 * 1024;
  payload_counts.clear();
  start_hosts(8);
  time.advance(3s);
  EXPECT_EQ(std::ranges::max(std::views::values(payload_counts)), 3);
  expect_all_found_from_all_hosts();
  time.advance(3min);
  expect_copies_only_at_replicas();
}

TEST_F(SegmentsTest, RepairAfterAMassFailureIsStaggeredAndCompletes) {
  start_hosts(100);
  publish_segments(200);
  for (int number = 70; number < 100; ++number) {
    kill_host(number);
  }
  std::erase_if(keys, [this](const SegmentKey& saved_key) { return find_copies(saved_key).empty(); });
  const auto count_single_copies = [this] {
    return std::ranges::count_if(keys,
                                 [this](const SegmentKey& saved_key) { return find_copies(saved_key).size() == 1; });
  };
  const auto single_copy_count = count_single_copies();
  ASSERT_TRUE(wait_for_host_count(70));
  time.advance(2s);
  EXPECT_GT(count_single_copies(), single_copy_count / 3);
  time.advance(30s);
  expect_copies_only_at_replicas();
}

TEST_F(SegmentsTest, LeavingHostHandsOverWhatOnlyItHas) {
  cluster_options.repair_bytes_per_second = 1000;
  start_hosts(1);
  publish_segments(30);
  start_hosts(3);
  run_task(0, get_host(0).cluster.begin_drain());
  run_task(0, get_host(0).cluster.leave());
  kill_host(0);
  expect_copies_only_at_replicas();
}

TEST_F(SegmentsTest, OfferOfASlowProviderIsNotListedAfterItsRestart) {
  ASSERT_NO_FATAL_FAILURE(build_repair_backlog());

  kill_host(0);
  std::filesystem::remove_all(get_data_directory(0));
  start_host(0);
  network.set_conditions({.minimum_delay = 60ms, .maximum_delay = 60ms});
  time.advance(200ms);
  const SegmentSet saved = run_task(1, get_host(1).segments.list_saved(key.track, make_segment_range(-1, 4000)));
  for (const SegmentKey& lost_key : keys) {
    EXPECT_FALSE(saved.contains(lost_key.index)) << lost_key.index.value;
  }
}

TEST_F(SegmentsTest, OfferedSegmentIsNotListedAfterItsProviderHasLostIt) {
  ASSERT_NO_FATAL_FAILURE(build_repair_backlog());
  expect_all_found_from_all_hosts();

  for (const SegmentKey& lost_key : keys) {
    run_task(0, get_host(0).storage.get_segment_store().remove_surplus_copy(lost_key, [] { return true; }));
  }
  for (const auto& [number, host] : hosts) {
    const SegmentSet saved = run_task(number, host.segments.list_saved(key.track, make_segment_range(-1, 4000)));
    for (const SegmentKey& lost_key : keys) {
      EXPECT_FALSE(saved.contains(lost_key.index)) << number << " " << lost_key.index.value;
    }
  }
}

TEST_F(SegmentsTest, PausedHostAsksAgainBeforeItDeletesASurplusCopy) {
  start_hosts(3);
  const std::vector<int> replicas = find_replica_hosts(key);
  const int provider = find_non_replicas(key)[0];
  // The confirmations are in transit when the provider is paused.
  network.set_added_delay([](const HostId&, const HostId&) { return 50ms; });
  publish_segment(provider, key);
  ASSERT_TRUE(time.advance_until([&] { return find_copies(key).size() == 3; }, 5s));
  time.set_paused(get_host(provider).loop, true);
  time.advance(100ms);
  for (const int replica : replicas) {
    run_task(replica, get_host(replica).storage.get_segment_store().remove_surplus_copy(key, [] { return true; }));
  }
  time.advance(3s);

  time.set_paused(get_host(provider).loop, false);
  time.advance(1min);

  EXPECT_THAT(find_copies(key), testing::Not(testing::IsEmpty()));
}

TEST_F(SegmentsTest, ReplicasSpareARangeUntilItsProtectorIsGone) {
  store_options.quota_bytes = 3 * 1024;
  start_hosts(3);
  const std::vector<int> replicas = find_replica_hosts(key);
  const int protector = find_non_replicas(key)[0];
  Subscription protection = get_host(protector).segments.protect_range(key.track, make_segment_range(0, 1));
  const auto publish_range = [&](int begin, int end) {
    for (int index = begin; index < end; ++index) {
      publish_segment(replicas[0], make_test_key(index));
      time.advance(20s);
    }
  };
  publish_range(0, 8);
  EXPECT_THAT(find_copies(key), UnorderedElementsAreArray(replicas));
  EXPECT_THAT(find_copies(make_test_key(1)), testing::IsEmpty());
  set_isolated(protector, true);
  publish_range(8, 16);
  EXPECT_THAT(find_copies(key), testing::IsEmpty());
}

struct SegmentFaultTest : SegmentsTest {
  static constexpr int host_count = 7;

  SegmentFaultTest() : SegmentsTest(GetParam()) {}

  void inject_fault(int number) {
    time.set_paused(get_host(number).loop, false);
    switch (random() % 6) {
      case 0:
        kill_host(number);
        break;
      case 1:
        time.set_paused(get_host(number).loop, true);
        break;
      case 2:
        set_isolated(number, random() % 2 == 0);
        break;
      case 3:
        etcd.set_available(random() % 3 != 0);
        break;
      default:
        publish_segment(number, keys.emplace_back(make_test_key(std::ssize(keys) * 20)));
    }
  }

  std::mt19937_64 random{static_cast<std::uint64_t>(GetParam())};
};

TEST_P(SegmentFaultTest, NoSegmentIsLostAndCopiesConvergeAfterFaults) {
  cluster_options.cache_bytes = 0;
  start_hosts(host_count);
  network.set_conditions({1ms, 80ms, 0.05, 0.05});
  for (int step = 0; step < 120; ++step) {
    const auto number = static_cast<int>(random() % host_count);
    if (hosts.contains(number)) {
      inject_fault(number);
    } else {
      start_host(number);
    }
    if (random() % 60 == 0) {
      etcd.erase_data();
    }
    time.advance(static_cast<int>(random() % 3000) * 1ms);
  }

  etcd.set_available(true);
  network.set_conditions({});
  for (const auto& [number, host] : hosts) {
    time.set_paused(host.loop, false);
  }
  start_hosts(host_count);
  for (const auto& [number, host] : hosts) {
    set_isolated(number, false);
  }
  time.advance(1min);
  expect_copies_only_at_replicas();
  expect_all_found_from_all_hosts();
}

INSTANTIATE_TEST_SUITE_P(Seeds, SegmentFaultTest, testing::Range(1, 21));

struct FullLinkTest : SegmentsTest {
  static constexpr Duration transfer_time = 4s;

  /// Publishes a segment each second for 200 s, and returns how many then have their replica.
  std::int64_t count_replicated_segments() {
    start_hosts(2);
    TimePoint idle_time = time.now();
    // A reply that has been queued takes its time on the link even if its call times out.
    get_host(0).rpc->register_method(copy_method, [&](const CopyRequest& request, const RpcContext&) {
      idle_time = std::max(idle_time, time.now()) + transfer_time;
      return [](EventLoop& loop, Duration delay, SegmentKey requested) -> Task<SegmentReply> {
        co_await loop.sleep_for(delay);
        co_return send_segment(requested, attach_checksum(requested, make_test_bytes(requested)));
      }(get_host(0).loop, idle_time - time.now(), request.key);
    });
    for (int index = 0; index < 200; ++index, time.advance(1s)) {
      publish_segment(0, keys.emplace_back(make_test_key(index)));
    }

    const auto has_replica = [this](const SegmentKey& saved_key) { return find_copies(saved_key).size() == 2; };
    return std::ranges::count_if(keys, has_replica);
  }
};

TEST_F(FullLinkTest, CopiesOverAFullLinkArriveAtItsRate) {
  EXPECT_GE(count_replicated_segments(), 200s / transfer_time * 9 / 10);
}

TEST_F(SegmentsTest, SmallSegmentsCountAsWholeBlocksAgainstTheQuota) {
  store_options = {.quota_bytes = 3 * 4096};
  start_hosts(1);
  for (int index = 0; index < 10; ++index) {
    publish_segment(0, make_test_key(index));
  }
  EXPECT_EQ(get_host(0).storage.describe_store().at("segment_count"), 3);
}

TEST_F(SegmentsTest, ReplicaThatLearnsLateOfASecondAdditionGetsItsSegments) {
  start_hosts(2);
  add_film(0, "film");
  remove_film(0, "film");
  time.advance(5s);
  etcd.set_cut_off(get_host(1).loop, true);
  set_isolated(1, true);
  add_film(0, "film");
  time.advance(100ms);
  set_isolated(1, false);
  publish_segment(0, key);
  time.advance(5ms);
  ASSERT_THAT(list_films(1), testing::IsEmpty());

  etcd.set_cut_off(get_host(1).loop, false);
  time.advance(1min);

  EXPECT_THAT(find_copies(key), testing::ElementsAre(0, 1));
}

}  // namespace
}  // namespace playhead
