#include "cluster/membership/host_directory.hpp"
#include "encoder/cost_model.hpp"
#include "fleet/cluster.hpp"
#include "jobs/remuxing_segments.hpp"
#include "support/error_matchers.hpp"
#include "support/production_fakes.hpp"
#include "support/temporary_directory.hpp"
#include "support/uniform_film.hpp"
#include "support/virtual_network.hpp"
#include "support/virtual_time.hpp"

namespace playhead {
namespace {

/// A kept film, and the hosts "edge", "first" and "second", on one loop.
struct KeptFilmTest : testing::Test {
  static constexpr std::int64_t segment_count = 1000;

  struct Host {
    Host(KeptFilmTest& test, const std::string& name)
        : info{HostId(name), "", test.profile},
          rpc(test.network.add_host(test.loop, info.id)),
          directory(test.loop, *rpc, info) {}

    HostInfo info;
    std::unique_ptr<Rpc> rpc;
    HostDirectory directory;
  };

  KeptFilmTest() {
    time.run_task(loop, cluster.start());
    film.media.info.renditions.front().id = source_rendition;
    FilmRecord record{{.id = film_id, .profile = profile}};
    const Bytes metainfo{"d4:infod6:lengthi9e4:name9:Title.mkv12:piece lengthi16384e6:pieces20:01234567890123456789ee"};
    time.run_task(loop, catalogue.add_film(record, {metainfo}));
    record = *catalogue.find_film(film_id);
    record.state = FilmState::ready;
    record.was_kept = true;
    record.info = film.media.info;
    time.run_task(loop, catalogue.update_film(record, std::nullopt));
    register_holders();
  }

  /// It precedes the destruction of a derived fixture's members.
  void TearDown() override { loop.shut_down(); }

  void register_holders() { edge.directory.update_hosts({{first.info}, {second.info}}, {}); }
  SegmentKey make_key(std::int64_t index) const { return {{film_id, profile, source_rendition}, SegmentIndex(index)}; }

  VirtualTime time;
  EventLoop& loop = time.add_loop();
  VirtualNetwork network;
  TemporaryDirectory data_directory;
  const FilmId film_id{"0f"};
  const ProfileId profile{"profile"};
  UniformFilm film{segment_count};
  Host edge{*this, "edge"};
  Host first{*this, "first"};
  Host second{*this, "second"};
  std::unique_ptr<Rpc> catalogue_rpc = network.add_host(loop, HostId("catalogue"));
  Storage storage{loop, data_directory.get_path(), {}};
  Cluster cluster{loop, *catalogue_rpc, storage, {HostId("catalogue"), "", profile}, data_directory.get_path(), {}};
  Catalogue& catalogue = cluster.get_catalogue();
  FakeSwarm swarm;
  FakeSegments saved;
};

/// The holders' replies share the edge's link, which takes `transfer_time` for each that has been sent.
struct RemuxingSegmentsTest : KeptFilmTest {
  RemuxingSegmentsTest() {
    // It puts "first" before "second".
    second.info.site = "remote";
    register_holders();
    swarm.holders = {first.info.id, second.info.id};
    for (Host* holder : {&first, &second}) {
      holder->rpc->register_method(make_unsaved_segment_method,
                                   [this, holder](const UnsavedSegmentRequest&, RpcContext context) {
                                     return serve_request(holder->info.id, std::move(context));
                                   });
    }
  }

  Task<UnsavedSegmentPart> serve_request(HostId holder, RpcContext context) {
    ++request_counts[holder];
    stop_tokens.push_back(context.stop);
    if (refusal) {
      throw Error(*refusal, "the holder refuses");
    }
    link_free_time = std::max(link_free_time, loop.now()) + transfer_time;
    co_await loop.sleep_for(link_free_time - loop.now());
    co_return UnsavedSegmentPart{std::nullopt, Bytes(std::string(holder.value))};
  }

  Future<std::optional<Bytes>> start_fetch(std::int64_t index, FetchOptions options = {}) {
    return start_task(loop, segments.fetch(make_key(index), std::move(options)));
  }

  /// Returns the name of the holder that has sent the segment, or "none".
  std::string fetch_segment(std::int64_t index) {
    const std::optional<Bytes> segment = time.run_task(loop, start_fetch(index).get());
    return segment ? std::string(segment->view()) : "none";
  }

  Duration transfer_time = 1ms;
  TimePoint link_free_time;
  std::optional<ErrorCode> refusal;
  std::map<HostId, int> request_counts;
  std::vector<std::stop_token> stop_tokens;
  RemuxingSegments segments{*edge.rpc, edge.directory, catalogue, swarm, saved};
};

TEST_F(RemuxingSegmentsTest, BurstOfRequestsDoesNotSaturateTheLinkForGood) {
  // The viewers need 63% of the link.
  transfer_time = 63ms;
  std::int64_t index = 0;
  for (; index < 19; ++index) {
    start_fetch(index);
  }
  for (; index < 300; ++index) {
    start_fetch(index);
    time.advance(100ms);
  }
  EXPECT_LT(link_free_time, loop.now());
  EXPECT_LE(request_counts[first.info.id] + request_counts[second.info.id], 330);
}

TEST_F(RemuxingSegmentsTest, SilentHolderIsHedgedWithoutABudgetAndSuspected) {
  ASSERT_EQ(fetch_segment(0), "first");
  network.set_link_blocked(edge.info.id, first.info.id, true);
  std::vector<Future<std::optional<Bytes>>> fetches;
  for (int index = 1; index <= 5 * HedgingPolicy::max_burst_count; ++index) {
    fetches.push_back(start_fetch(index));
  }
  time.advance(500ms);
  EXPECT_TRUE(std::ranges::all_of(fetches, [](const auto& fetch) { return fetch.is_ready() && fetch.get_result(); }));
  time.advance(2s);
  EXPECT_FALSE(edge.directory.is_reachable(first.info.id));
}

TEST_F(RemuxingSegmentsTest, CancellationReachesTheHolderAndDoesNotDemoteIt) {
  transfer_time = 200ms;
  const std::stop_source stop;
  const auto fetch = start_fetch(0, {.stop = stop.get_token()});
  time.advance(10ms);
  stop.request_stop();
  time.advance(10ms);
  ASSERT_EQ(stop_tokens.size(), 1);
  EXPECT_TRUE(stop_tokens.front().stop_requested());
  EXPECT_THAT([&] { fetch.get_result(); }, throws_error(ErrorCode::cancelled));
  time.advance(1s);
  EXPECT_EQ(fetch_segment(1), "first");
}

TEST_F(RemuxingSegmentsTest, ImpairedHolderIsAskedLast) {
  first.info.is_sick = true;
  register_holders();
  EXPECT_EQ(fetch_segment(0), "second");
  network.set_link_blocked(edge.info.id, second.info.id, true);
  EXPECT_EQ(fetch_segment(1), "first");
}

TEST_F(RemuxingSegmentsTest, OneFailedRoundBarsOnlyItsSegment) {
  refusal = ErrorCode::encoder_failed;
  EXPECT_EQ(fetch_segment(0), "none");
  refusal.reset();
  EXPECT_EQ(fetch_segment(0), "none");
  EXPECT_NE(fetch_segment(1), "none");
}

TEST_F(RemuxingSegmentsTest, LackOfCapacityOrASecondFailedRoundBarsTheFilm) {
  for (const auto& [code, round_count] : {std::pair(ErrorCode::over_capacity, 1), {ErrorCode::encoder_failed, 2}}) {
    refusal = code;
    for (int index = 0; index < round_count; ++index) {
      fetch_segment(index);
    }
    refusal.reset();
    EXPECT_EQ(fetch_segment(10 * round_count), "none");
    time.advance(11s);
    EXPECT_NE(fetch_segment(10 * round_count), "none");
  }
}

/// The holder "first" never gets a worker.
struct RemuxServiceTest : KeptFilmTest {
  struct HungPool final : WorkerPool {
    explicit HungPool(EventLoop& pool_loop) : never(pool_loop) {}

    std::size_t get_slot_count() const override { return 2; }
    Task<std::shared_ptr<Worker>> acquire_worker(std::size_t /*slot*/, std::stop_token stop) override {
      return never.get(no_deadline, std::move(stop));
    }
    std::optional<SpareCpuTime> read_spare_cpu_time() override { return std::nullopt; }

    Future<std::shared_ptr<Worker>> never;
  };

  RemuxServiceTest() { indexes.media = std::make_shared<MediaIndex>(film.media); }

  /// Returns whether the holder refuses the request, which otherwise stays pending.
  bool is_refused(const Host& caller, std::int64_t index, bool is_viewer_waiting, std::stop_token stop = {}) {
    const auto reply =
        start_task(loop, caller.rpc->call(first.info.id, make_unsaved_segment_method,
                                          {make_key(index), is_viewer_waiting}, {1min, std::move(stop)}));
    time.advance(5ms);
    if (reply.is_ready()) {
      EXPECT_THAT([&] { reply.get_result(); }, throws_error(ErrorCode::over_capacity));
    }
    return reply.is_ready();
  }

  EncoderOptions options;
  WorkerLauncher launcher{loop, options, profile};
  SourceService sources{*first.rpc, swarm};
  FakeIndexes indexes;
  HungPool pool{loop};
  SegmentJobQueue queue{{loop, sources, indexes, saved, launcher}, pool, pool, get_nominal_cost};
  std::optional<RemuxService> service;
};

TEST_F(RemuxServiceTest, RefusesOtherHostsByTheAgeOfTheQueueOfTheirPriority) {
  service.emplace(*first.rpc, catalogue, queue, 1e9);
  std::int64_t index = 0;
  for (const bool is_viewer_waiting : {false, true}) {
    for (int count = 0; count < 3; ++count) {
      EXPECT_FALSE(is_refused(edge, index++, is_viewer_waiting));
    }
    time.advance(is_viewer_waiting ? 300ms : 1000ms);
    EXPECT_TRUE(is_refused(edge, index++, is_viewer_waiting));
    EXPECT_FALSE(is_refused(first, index++, false));
  }
}

TEST_F(RemuxServiceTest, CancelledRequestsTakeNoShareOfTheLink) {
  // The burst allows one segment.
  service.emplace(*first.rpc, catalogue, queue, 1000);
  const std::stop_source stop;
  EXPECT_FALSE(is_refused(edge, 0, true, stop.get_token()));
  EXPECT_TRUE(is_refused(edge, 1, true));
  stop.request_stop();
  time.advance(5ms);
  EXPECT_FALSE(is_refused(edge, 1, true));
}

}  // namespace
}  // namespace playhead
