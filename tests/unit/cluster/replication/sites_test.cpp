#include <numeric>
#include <ranges>

#include "cluster/membership/host_directory.hpp"
#include "store/segment_store.hpp"
#include "unit/cluster/site_network.hpp"

namespace playhead {
namespace {

constexpr int host_count = 12;

Task<> wait_for_barrier(Future<> barrier, FilmId /*film*/) { co_await barrier.get(); }

struct SiteSegmentsTest : testing::Test, TestFleet {
  SiteSegmentsTest() { site_count = 3; }

  void publish_segments(int count, int number = 0) {
    for (int index = 0; index < count; ++index) {
      publish_segment(number, keys.emplace_back(make_test_key(std::ssize(keys) * SegmentShard::segment_count)));
    }
    time.advance(5s);
  }

  void reset_payload_counts() { std::ranges::fill(std::views::values(payload_counts), 0); }

  int count_payloads() const {
    const auto counts = std::views::values(payload_counts);
    return std::accumulate(counts.begin(), counts.end(), 0);
  }

  std::multiset<int> list_copy_sites(const SegmentKey& key) const {
    std::multiset<int> sites;
    std::ranges::for_each(find_copies(key), [&](int number) { sites.insert(number % 3); });
    return sites;
  }

  /// Besides the two replica hosts, the third site's gateway may have a copy.
  void expect_copies_in_distinct_sites() const {
    for (const SegmentKey& key : keys) {
      const std::multiset<int> sites = list_copy_sites(key);
      EXPECT_GE(sites.size(), 2) << key.index.value;
      EXPECT_EQ(std::ranges::adjacent_find(sites), sites.end()) << key.index.value;
    }
  }

  void kill_site(int site) {
    for (int number = site; number < host_count; number += 3) {
      kill_host(number);
    }
    ASSERT_TRUE(wait_for_host_count(8));
  }

  std::vector<SegmentKey> keys;
};

TEST_F(SiteSegmentsTest, ASegmentEntersEachSiteOnceHoweverManyHostsWantItAndWhen) {
  cluster_options.cache_bytes = 100'000;
  start_hosts(30);
  set_site_round_trip(*this, 20ms);
  for (int index = 0; index < 20; ++index) {
    // Only host 0 has the segment, and all want it at the moment at which its replica hosts do.
    const SegmentKey key = make_test_key(index * SegmentShard::segment_count);
    reset_payload_counts();
    publish_segment(0, key);
    std::vector<Future<std::optional<Bytes>>> fetches;
    for (auto& [number, host] : hosts) {
      if (number % 3 != 0) {
        fetches.push_back(start_task(host.loop, host.segments.fetch(key, {{get_host_id(0)}})));
      }
    }
    time.advance(5s);
    ASSERT_TRUE(std::ranges::all_of(fetches, [](const auto& fetch) { return fetch.get_result().has_value(); }));
    const auto local_replica_count =
        std::ranges::count_if(get_host(0).cluster.get_host_directory().find_remote_replica_hosts(SegmentShard(key)),
                              [](const HostId& host) { return get_host_number(host) % 3 == 0; });
    EXPECT_EQ(payload_counts[0], 2 + local_replica_count);
    EXPECT_EQ(list_copy_sites(key).count(1), 1);
    EXPECT_EQ(list_copy_sites(key).count(2), 1);
  }
}

TEST_F(SiteSegmentsTest, NoHostServesASegmentWhileItsSaveAndTheHedgedCopiesArePending) {
  start_hosts(host_count);
  set_site_round_trip(*this, 20ms);
  std::vector<Future<>> barriers;
  for (auto& [number, host] : hosts) {
    host.storage.get_segment_store().set_write_barrier(
        std::bind_front(&wait_for_barrier, barriers.emplace_back(host.loop)));
  }
  const SegmentKey key = make_test_key(0);
  const Future<> published = start_task(get_host(0).loop, get_host(0).segments.publish(key, make_test_bytes(key)));
  std::vector<Future<std::optional<Bytes>>> fetches;
  for (int step = 0; step < 100; ++step, time.advance(20ms)) {
    for (auto& [number, host] : hosts) {
      fetches.push_back(start_task(host.loop, host.segments.fetch(key, {})));
    }
  }
  ASSERT_FALSE(published.is_ready());
  EXPECT_GT(count_payloads(), 0);
  EXPECT_EQ(std::ranges::count_if(fetches, [](const auto& fetch) { return fetch.is_ready() && fetch.get_result(); }),
            0);

  std::ranges::for_each(barriers, [](const Future<>& barrier) { barrier.set_value(); });
  time.advance(5s);
  EXPECT_TRUE(fetch_segment(1, key));
}

TEST_F(SiteSegmentsTest, ASiteThatHasFetchedASegmentServesItWithoutTheOthers) {
  cluster_options.cache_bytes = 0;
  start_hosts(host_count);
  publish_segments(20, 1);
  for (const SegmentKey& key : keys) {
    ASSERT_TRUE(fetch_segment(0, key));
  }
  start_host(host_count + 1);
  time.advance(1min);
  set_site_round_trip(*this, 200ms);
  const TimePoint start_time = get_host(0).loop.now();
  for (const SegmentKey& key : keys) {
    ASSERT_TRUE(fetch_segment(3, key));
  }
  EXPECT_LT(get_host(0).loop.now() - start_time, 200ms);
}

TEST_F(SiteSegmentsTest, ASilentSiteLosesNoSegmentAndOnlyWhatIsNewIsCopiedWhenItReturns) {
  start_hosts(host_count);
  publish_segments(60);
  expect_copies_in_distinct_sites();

  reset_payload_counts();
  kill_site(2);
  time.advance(5min);
  kill_host(1);
  start_host(1);
  time.advance(5min);
  EXPECT_THAT(get_host(1).membership.get_silent_sites(), testing::ElementsAre("site-2"));
  EXPECT_EQ(count_payloads(), 0);
  EXPECT_TRUE(std::ranges::none_of(keys, [this](const SegmentKey& key) { return find_copies(key).empty(); }));

  publish_segments(10);
  reset_payload_counts();
  for (int number = 2; number < host_count; number += 3) {
    start_host(number);
    time.advance(1min);
    EXPECT_EQ(get_host(number).cluster.get_host_directory().get_held_hosts().size(), (host_count - 1 - number) / 3);
  }
  EXPECT_THAT(get_host(0).membership.get_silent_sites(), testing::IsEmpty());
  EXPECT_THAT(count_payloads(), testing::AllOf(testing::Gt(0), testing::Le(10)));
  expect_copies_in_distinct_sites();
}

TEST_F(SiteSegmentsTest, NewSegmentsGetTwoCopiesWhileASiteIsSilent) {
  start_hosts(host_count);
  kill_site(2);
  time.advance(1min);
  publish_segments(30);
  // The first offers of these fail.
  set_isolated(0, true);
  publish_segments(30);
  set_isolated(0, false);
  time.advance(1min);
  for (const SegmentKey& key : keys) {
    EXPECT_GE(find_copies(key).size(), 2) << key.index.value;
  }
  kill_host(0);
  for (const SegmentKey& key : keys) {
    EXPECT_TRUE(
        run_task(1, get_host(1).segments.list_saved(key.track, {key.index, key.index + 1})).contains(key.index));
    EXPECT_TRUE(fetch_segment(1, key)) << key.index.value;
  }
}

TEST_F(SiteSegmentsTest, TheCopiesOfASiteThatStaysSilentAndOfASingleHostAreReplaced) {
  cluster_options.site_repair_delay = 10min;
  start_hosts(host_count);
  publish_segments(40);
  kill_site(2);
  time.advance(11min);
  expect_copies_in_distinct_sites();
  kill_host(1);
  time.advance(1min);
  expect_copies_in_distinct_sites();
}

TEST_F(SiteSegmentsTest, ADrainingHostCountsTheSegmentsThatItsSuccessorsLack) {
  cluster_options.repair_bytes_per_second = 500'000;
  start_hosts(4);
  publish_segments(20);
  run_task(0, get_host(0).cluster.begin_retirement());
  EXPECT_GT(run_task(0, get_host(0).segments.count_segments_awaiting_copies()), 0);
  time.advance(1min);
  EXPECT_EQ(run_task(0, get_host(0).segments.count_segments_awaiting_copies()), 0);
  kill_host(0);
  expect_copies_in_distinct_sites();
}

TEST_F(SiteSegmentsTest, ARefusalCountsAsNoCopyOfARetiringHostsSegments) {
  start_hosts(4);
  publish_segments(20);
  etcd.set_available(false);
  run_task(0, get_host(0).cluster.begin_retirement());
  time.advance(1min);
  EXPECT_GT(run_task(0, get_host(0).segments.count_segments_awaiting_copies()), 0);
  EXPECT_GT(get_host(0).cluster.count_unpublished_entries(), 0);

  etcd.set_available(true);
  time.advance(1min);
  EXPECT_EQ(run_task(0, get_host(0).segments.count_segments_awaiting_copies()), 0);
  EXPECT_EQ(get_host(0).cluster.count_unpublished_entries(), 0);
}

TEST_F(SiteSegmentsTest, RetirementEndsAlthoughTheReplicasEvictWhatTheyGet) {
  start_hosts(1);
  publish_segments(40);
  store_options.quota_bytes = get_host(0).storage.get_quota().get_used_bytes() / 4;
  cluster_options.repair_bytes_per_second = 500'000;
  kill_host(0);
  const StoreOptions small_options = std::exchange(store_options, {.block_size = 1});
  start_host(0);
  store_options = small_options;
  start_hosts(3);
  run_task(0, get_host(0).cluster.begin_retirement());

  std::int64_t count = INT64_MAX;
  for (int step = 0; step < 300 && count > 0; ++step, time.advance(1s)) {
    const std::int64_t previous_count =
        std::exchange(count, run_task(0, get_host(0).segments.count_segments_awaiting_copies()));
    ASSERT_LE(count, previous_count);
  }
  EXPECT_EQ(count, 0);
}

TEST_F(SiteSegmentsTest, LabellingARunningFleetKeepsEverySegmentAvailable) {
  site_count = 0;
  start_hosts(host_count);
  publish_segments(60);
  const auto colocated_count = std::ranges::count_if(
      keys, [this](const SegmentKey& key) { return *list_copy_sites(key).begin() == *list_copy_sites(key).rbegin(); });
  ASSERT_GT(colocated_count, 5);
  reset_payload_counts();
  site_count = 3;
  for (int number = 0; number < host_count; ++number) {
    kill_host(number);
    start_host(number);
    time.advance(20s);
    for (const SegmentKey& key : keys) {
      ASSERT_GE(find_copies(key).size(), 2) << number;
    }
  }
  expect_copies_in_distinct_sites();
  EXPECT_LE(count_payloads(), colocated_count * 2);
}

}  // namespace
}  // namespace playhead
