#include "coordination/protocol.hpp"
#include "coordination_test.hpp"
#include "core/metrics.hpp"
#include "planner/statement_routing.hpp"

namespace playhead {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;
using testing::Le;
using testing::Lt;
using testing::SizeIs;

class FleetTest : public CoordinationTest {
 protected:
  static constexpr int host_count = 5;

  /// Opens four viewings at different positions on a host that is not the owner, and lets their buffers fill.
  void start_playback() {
    start_hosts(host_count);
    owner = find_owner();
    edge = (owner + 1) % host_count;
    for (const double position_s : {0, 1000, 2000, 3000}) {
      open_viewing(edge, position_s);
    }
    advance_time(30s);
  }

  /// Gives `film` enough playheads for one relay, and returns that relay.
  int start_premiere(const std::string& film = "premiere") {
    start_hosts(host_count, {film});
    owner = find_owner(film);
    for (int index = 0; index < 1000; ++index) {
      get_host(owner).coordination.get_owner_client().set_playhead(
          FilmId(film), ViewerKey(std::to_string(index)), {{.rendition = RenditionId("720p")}, cluster.time.now()});
    }
    return find_host_number(cluster.get_host(0).membership.rank_hosts(film + "/relay/0", 1).front());
  }

  std::set<int> list_encoder_hosts(TimePoint since = {}) {
    std::set<int> numbers;
    for (const auto& start : encoders.list_starts(since)) {
      numbers.insert(find_host_number(start.host));
    }
    return numbers;
  }

  int owner = 0;
  int edge = 0;
};

TEST_F(FleetTest, HostThatLacksTheFilmDeclinesItsRuns) {
  start_hosts(2);
  const int owner = find_owner();
  const int other = 1 - owner;
  cluster.etcd.set_available(false);
  kill_host(other);
  std::filesystem::remove_all(cluster.get_data_directory(other));
  start_host(other);
  advance_time(5s);
  open_viewing(owner, 0, "360p");
  open_viewing(owner, 3000, "360p");
  advance_time(4s);
  EXPECT_THAT(viewers, Each(is_playing_without_stalls()));
}

TEST_F(FleetTest, HostThatLacksTheFilmIsOfferedARunAtGrowingIntervals) {
  start_hosts(2);
  const int owner = find_owner();
  std::map<RunId, int> offer_counts;
  // A real host would soon copy the film's entry from the owner.
  cluster.get_host(1 - owner).rpc->register_method(set_runs_method,
                                                   [&](const RunAssignments& assignments, const RpcContext&) {
                                                     AssignmentReply reply;
                                                     for (const auto& run : assignments.plan.runs) {
                                                       ++offer_counts[run.id];
                                                       reply.declined.push_back(run.id);
                                                     }
                                                     return reply;
                                                   });
  // The owner cannot encode all of these.
  for (int index = 0; index < 5; ++index) {
    open_viewing(owner, 1000 * index, "1080p");
  }

  advance_time(60s);

  EXPECT_THAT(offer_counts, testing::Contains(testing::Pair(testing::_, testing::Gt(5))));
  EXPECT_THAT(offer_counts, Each(testing::Pair(testing::_, Le(13))));
}

TEST_F(FleetTest, SeekStormStartsOneEncoderPerRenditionEachOnItsOwnHost) {
  start_hosts(6);
  // A constant delay keeps messages in order, so a host's load includes the run that it was just sent.
  cluster.network.set_conditions({.minimum_delay = 500us, .maximum_delay = 500us});
  const std::array renditions{"1080p", "720p", "480p", "360p"};
  for (int index = 0; index < 100; ++index) {
    open_viewing(index % 6, 0, renditions.at(index % 4));
    advance_time(100ms);
  }
  advance_time(20s);
  const TimePoint storm_at = cluster.time.now();
  for (ModelViewer& viewer : viewers) {
    viewer.seek_to(3000);
    advance_time(2ms);
  }
  advance_time(20s);
  EXPECT_THAT(encoders.list_starts(storm_at), SizeIs(4));
  EXPECT_THAT(list_encoder_hosts(storm_at), SizeIs(4));
  EXPECT_THAT(list_swarm_hosts(), ElementsAre(find_owner()));
  EXPECT_EQ(encoders.count_duplicates(), 0);
  EXPECT_THAT(viewers, Each(is_playing_without_stalls()));
  EXPECT_THAT(viewers, Each(Field(&ModelViewer::waits_s, Each(Lt(1)))));
}

TEST_F(FleetTest, PollsForAPopularFilmGoThroughARelayThatCanFail) {
  const int relay = start_premiere();
  ASSERT_NE(relay, owner);
  ModelViewer& viewer = open_viewing(owner, 0, "720p", "premiere");
  advance_time(20s);
  viewer.seek_to(100);
  advance_time(2s);
  cluster.time.set_paused(get_host(relay).loop, true);
  viewer.seek_to(80);
  advance_time(5s);
  // The last wait includes the detection of the relay's failure.
  EXPECT_THAT(viewer.waits_s, ElementsAre(Lt(0.6), Lt(0.6), testing::AllOf(testing::Gt(1), Lt(2))));
}

TEST_F(FleetTest, EdgeThatIsCutOffFromTheOwnerLeavesARelayThatIsNot) {
  const int relay = start_premiere("finale");
  ASSERT_NE(relay, owner);
  // The runner-up is its own owner while it is cut off.
  edge = find_host_number(cluster.get_host(0).membership.rank_hosts("finale", 2).back());
  ASSERT_NE(edge, relay);
  ModelViewer& viewer = open_viewing(edge, 0, "720p", "finale");
  advance_time(10s);
  cluster.set_isolated(edge, true);
  cluster.network.set_link_blocked(cluster.get_host_id(edge), cluster.get_host_id(relay), false);
  cluster.network.set_link_blocked(cluster.get_host_id(relay), cluster.get_host_id(edge), false);
  cluster.network.set_link_blocked(cluster.get_host_id(edge), cluster.get_host_id(edge), false);
  advance_time(30s);
  viewer.waits_s.clear();
  for (int seek = 1; seek <= 12; ++seek) {
    viewer.seek_to(300 * seek);
    advance_time(10s);
  }
  EXPECT_THAT(viewer.waits_s, testing::AllOf(SizeIs(12), Each(Lt(4))));
}

TEST_F(FleetTest, OwnerAnswersEqualQueriesAboutAPopularFilmOnceForEachRelay) {
  const int relay = start_premiere();
  for (int host = 0; host < host_count; ++host) {
    open_viewing(host, 0, "720p", "premiere");
  }
  advance_time(20s);
  int call_count = 0;
  cluster.get_host(owner).rpc->register_method(explain_wait_method,
                                               [&](const OwnerRequest<SegmentKey>& request, const RpcContext&) {
                                                 return Json::array({request.body.index, ++call_count});
                                               });
  const auto explain_wait = [&](int host, std::int64_t index) {
    const SegmentKey key{{FilmId("premiere"), {}, RenditionId("720p")}, SegmentIndex(index)};
    return cluster.run_task(host, get_host(host).coordination.get_owner_client().explain_wait(key));
  };
  for (int query = 0; query < 100; ++query) {
    EXPECT_EQ(explain_wait(query % host_count, 7), Json::array({7, 1}));
  }
  EXPECT_EQ(explain_wait(0, 8), Json::array({8, 2}));
  advance_time(1100ms);
  EXPECT_EQ(explain_wait(0, 7), Json::array({7, 3}));

  kill_host(relay);
  advance_time(600ms);
  EXPECT_EQ(explain_wait(owner, 7), Json::array({7, 4}));
}

TEST_F(FleetTest, EveryLongLivedTaskResumesItsJobAfterAnException) {
  start_premiere();
  ModelViewer& viewer = open_viewing(owner, 0, "720p", "premiere");
  advance_time(20s);
  const std::set<std::string> tasks = cluster.time.get_resumed_tasks();
  ASSERT_THAT(tasks, testing::IsSupersetOf({"edge.forward_playheads", "edge.poll_segment", "edge.relay_playheads",
                                            "encoder.update_films", "owner.reconcile_ownership", "owner.update_film"}));
  for (const std::string& task : tasks) {
    // Without a preparation, its task is suspended for good.
    if (task.starts_with("edge.") || task.starts_with("encoder.") ||
        (task.starts_with("owner.") && task != "owner.run_preparations")) {
      cluster.time.inject_task_failure(task);
      viewer.seek_to(viewer.get_position_s() + 300);
      // Beyond the run-ahead, a segment is encoded only if the periodic updates still run.
      advance_time(60s);
      EXPECT_FALSE(cluster.time.has_pending_task_failures()) << task;
      EXPECT_LT(viewer.waits_s.back(), 1) << task;
      EXPECT_THAT(viewer, is_playing_without_stalls()) << task;
    }
  }
  viewer.close_viewing();
  for (int index = 0; index < 1000; ++index) {
    get_host(owner).coordination.get_owner_client().close_playhead(FilmId("premiere"),
                                                                   ViewerKey(std::to_string(index)));
  }
  advance_time(30s);
  EXPECT_THAT(get_host(owner).coordination.describe_host().at("films"), testing::IsEmpty());
}

TEST_F(FleetTest, RelayForwardsTheTimeThatAPlayheadSpentInItsQueue) {
  const TimePoint stated_at = cluster.time.now();
  const PlayheadBatches sent{{.playheads = {{ViewerKey("viewer"), {.stated_at = stated_at}}}}};
  using Codec = RpcCodec<PlayheadBatches>;
  const PlayheadBatches queued = Codec::decode(Codec::encode(sent, stated_at), stated_at);
  const PlayheadBatches received = Codec::decode(Codec::encode(queued, stated_at + 1s), stated_at + 1s);
  EXPECT_EQ(received.at(0).playheads.at(ViewerKey("viewer")).stated_at, stated_at);
}

TEST_F(FleetTest, ReplyThatDoesNotDecodeIsAnOrdinaryError) {
  start_hosts(2);
  cluster.get_host(1).rpc->register_method(RpcMethod<NoMessage, std::string>{get_load_method.name},
                                           [](NoMessage, const RpcContext&) { return std::string("no load"); });
  EXPECT_THAT([&] { cluster.run_task(0, cluster.get_host(0).rpc->call(cluster.get_host_id(1), get_load_method, {})); },
              testing::Throws<Error>(has_error_code(ErrorCode::malformed_message)));
}

TEST_F(FleetTest, RelayThatAnswersPingsButLacksTheFilmIsReplaced) {
  const int relay = start_premiere();
  ModelViewer& viewer = open_viewing(owner, 0, "720p", "premiere");
  advance_time(20s);
  cluster.etcd.set_available(false);
  kill_host(relay);
  std::filesystem::remove_all(cluster.get_data_directory(relay));
  start_host(relay);
  advance_time(90s);
  EXPECT_THAT(viewer, is_playing_without_stalls());
}

TEST_F(FleetTest, RelayMergesTheStatementsOfAllEdgesAndLosesNone) {
  constexpr int edge_count = 60;
  start_hosts(edge_count);
  save_segments({SegmentIndex(0), SegmentIndex(20)});
  owner = find_owner();
  // The longest path of a statement: its edge's previous batch waits for a relay's call and pause (1 delay, 3 hops),
  // is forwarded and acknowledged (3 hops), the edge pauses (1 delay), and the statement's own batch waits for a
  // relay's call and pause (1 delay, 3 hops) and is forwarded (1 hop).
  const auto max_latency_ms = static_cast<int>(
      (3 * plan_statement_routing(1800).batch_delay + 10 * VirtualNetwork::Conditions().maximum_delay) / 1ms);
  ASSERT_EQ(max_latency_ms, 130);
  const auto set_playheads = [&](int first_index) {
    for (int elapsed_ms = 0; elapsed_ms < 899 + max_latency_ms; ++elapsed_ms) {
      if (const int index = first_index + elapsed_ms; elapsed_ms < 900) {
        get_host(index % edge_count)
            .coordination.get_owner_client()
            .set_playhead(FilmId("film"), ViewerKey(std::to_string(index)),
                          {{.rendition = RenditionId("720p")}, cluster.time.now()});
      }
      advance_time(1ms);
      if (const int due_count = elapsed_ms + 2 - max_latency_ms; due_count > 0) {
        ASSERT_GE(get_host(owner).coordination.describe_host()["films"][0]["playhead_count"], first_index + due_count);
      }
    }
  };
  set_playheads(0);
  const int previous_reply_count = cluster.reply_counts.at(owner);
  set_playheads(900);
  EXPECT_LT(cluster.reply_counts.at(owner) - previous_reply_count, 150);
  const Json film =
      cluster.run_task(owner, get_host(owner).coordination.get_owner_client().describe_film(FilmId("film")));
  EXPECT_EQ(film.at("playhead_count"), 1800);
}

TEST_F(FleetTest, OwnerEncodesAloneWithoutPooling) {
  options.pool_encoders = false;
  start_playback();
  EXPECT_THAT(list_encoder_hosts(), ElementsAre(owner));
}

TEST_F(FleetTest, SeeksAroundACursorEncodeNoSegmentTwice) {
  start_hosts(host_count);
  cluster.network.set_conditions({.minimum_delay = 1ms, .maximum_delay = 30ms, .duplication_probability = 0.1});
  ModelViewer& first = open_viewing(0, 0);
  ModelViewer& second = open_viewing(1, 0);
  std::mt19937 random(1);
  for (int count = 0; count < 300; ++count) {
    advance_time(1ms * (200 + random() % 800));
    const auto index = encoders.begun_segments.back().key.index.value + static_cast<int>(random() % 3);
    (random() % 2 == 0 ? first : second).seek_to(2 * static_cast<double>(index));
  }
  EXPECT_GT(encoders.encode_counts.size(), 200);
  EXPECT_EQ(encoders.count_duplicates(), 0);
}

TEST_F(FleetTest, SecondEdgeWithAnOlderStatementCausesNoDithering) {
  start_playback();
  ModelViewer& viewer = viewers.front();
  OwnerClient& other_client = get_host(owner).coordination.get_owner_client();
  other_client.set_playhead(FilmId("film"), viewer.get_key(),
                            {{.generation = Generation(1), .rendition = RenditionId("720p")}, cluster.time.now()});
  const TimePoint seek_at = cluster.time.now();
  viewer.seek_to(5000);
  advance_time(60s);
  EXPECT_THAT(encoders.list_starts(seek_at), SizeIs(1));
  viewer.close_viewing();
  advance_time(60s);
  EXPECT_EQ(get_host(owner).coordination.describe_host()["films"][0]["playhead_count"], 3);
}

TEST_F(FleetTest, NewHomeOfALinkSteersAlthoughItsClockIsBehind) {
  start_hosts(host_count);
  const auto state_position = [this](int host, std::int64_t unix_time_s, double position_s) {
    const Statement statement{.generation = Generation(1),
                              .sequence = unix_time_s * 1'000'000,
                              .position_s = position_s,
                              .rendition = RenditionId("720p")};
    get_host(host).coordination.get_owner_client().set_playhead(FilmId("film"), ViewerKey("link"),
                                                                {statement, cluster.time.now()});
  };
  state_position(0, 1'800'003'600, 0);
  advance_time(1s);
  const TimePoint seek_at = cluster.time.now();
  state_position(1, 1'800'000'001, 5000);
  advance_time(60s);
  EXPECT_THAT(encoders.list_starts(seek_at), SizeIs(1));
  EXPECT_GE(encoders.begun_segments.back().key.index, SegmentIndex(2500));
}

TEST_F(FleetTest, RestartedEdgeSteersWithLowerSequenceNumbers) {
  start_hosts(host_count);
  edge = (find_owner() + 1) % host_count;
  const auto state_position = [this](std::int64_t sequence, double position_s) {
    const Statement statement{
        .generation = Generation(1), .sequence = sequence, .position_s = position_s, .rendition = RenditionId("720p")};
    get_host(edge).coordination.get_owner_client().set_playhead(FilmId("film"), ViewerKey("link"),
                                                                {statement, cluster.time.now()});
    advance_time(3s);
  };
  state_position(1000, 0);
  kill_host(edge);
  start_host(edge);
  state_position(10, 5000);
  EXPECT_TRUE(std::ranges::any_of(encoders.begun_segments,
                                  [](const auto& begun) { return begun.key.index == SegmentIndex(2500); }));
}

TEST_F(FleetTest, ReleasedPlayheadEndsAtOnce) {
  start_playback();
  viewers.front().stop_activity();
  get_host(edge).coordination.get_owner_client().release_playhead(FilmId("film"), viewers.front().get_key());
  advance_time(100ms);
  EXPECT_EQ(get_host(owner).coordination.describe_host()["films"][0]["run_count"], 3);
}

TEST_F(FleetTest, DemandOfAKilledEdgeExpires) {
  start_playback();
  std::ranges::for_each(viewers, &ModelViewer::stop_activity);
  kill_host(edge);
  advance_time(25s);
  EXPECT_THAT(list_swarm_hosts(), IsEmpty());
  EXPECT_THAT(get_host(owner).coordination.describe_host()["films"], IsEmpty());
}

TEST_F(FleetTest, RunnerUpAdoptsTheRunsOfAKilledOwner) {
  start_playback();
  const auto owner_run_count = get_host(owner).coordination.describe_placement()["runs"].size();
  const TimePoint killed_at = cluster.time.now();
  kill_host(owner);
  advance_time(60s);
  EXPECT_THAT(viewers, Each(is_playing_without_stalls()));
  EXPECT_THAT(encoders.list_starts(killed_at), SizeIs(owner_run_count));
  EXPECT_THAT(list_swarm_hosts(), ElementsAre(find_owner()));
}

TEST_F(FleetTest, SeekIsServedSoonAfterTheOwnerIsPaused) {
  start_playback();
  cluster.time.set_paused(get_host(owner).loop, true);
  viewers.front().seek_to(5000);
  advance_time(20s);
  EXPECT_THAT(viewers.front().waits_s, ElementsAre(testing::_, Lt(3)));
  cluster.time.set_paused(get_host(owner).loop, false);
  advance_time(60s);
  EXPECT_THAT(viewers, Each(is_playing_without_stalls()));
  EXPECT_THAT(list_swarm_hosts(), ElementsAre(owner));
  EXPECT_THAT(encoders.count_duplicates(), Le(4));
}

TEST_F(FleetTest, ReturningHostGetsItsFilmBackWithoutAnEncoderRestart) {
  start_playback();
  kill_host(owner);
  advance_time(20s);
  const TimePoint returned_at = cluster.time.now();
  start_host(owner);
  advance_time(60s);
  EXPECT_THAT(viewers, Each(is_playing_without_stalls()));
  EXPECT_THAT(encoders.list_starts(returned_at), IsEmpty());
  EXPECT_THAT(list_swarm_hosts(), ElementsAre(owner));
}

TEST_F(FleetTest, NewHostTakesNoFilmUntilItKnowsTheOtherHosts) {
  start_playback();
  kill_host(owner);
  advance_time(20s);
  std::filesystem::remove_all(cluster.get_data_directory(owner));
  TestFleet::Host& new_host = create_host(owner);
  cluster.etcd.set_read_delay(new_host.loop, 300ms);
  new_host.loop.spawn(new_host.cluster.start());
  ASSERT_TRUE(cluster.time.advance_until(
      [&] { return get_host(owner).coordination.describe_host().at("films").size() == 1; }, 20s));
  EXPECT_THAT(new_host.membership.get_hosts(), SizeIs(cluster.hosts.size()));
  advance_time(60s);
  EXPECT_THAT(viewers, Each(is_playing_without_stalls()));
}

TEST_F(FleetTest, RunsOfAFilmThatIsHandedBackAreLoggedWithTheCauseTakeover) {
  const auto count_created_runs = [](const std::string& cause) {
    return get_counter("playhead_placement_changes_total", "", {{"action", "created"}, {"cause", cause}}).Value();
  };
  const double initial_takeover_count = count_created_runs("takeover");
  start_playback();
  EXPECT_EQ(count_created_runs("takeover"), initial_takeover_count);
  const double open_count = count_created_runs("open");
  for (const char* slow_resource : {"cpu", ""}) {
    const double takeover_count = count_created_runs("takeover");
    cluster.get_host(owner).cluster.set_slow_resource(slow_resource, false);
    advance_time(20s);
    EXPECT_GT(count_created_runs("takeover"), takeover_count);
  }
  EXPECT_EQ(count_created_runs("open"), open_count);
  open_viewing(edge, 6500, "360p");
  advance_time(2s);
  EXPECT_EQ(count_created_runs("open"), open_count + 1);
}

TEST_F(FleetTest, OwnerThatRestartsUnnoticedSupersedesItsOldEpoch) {
  start_playback();
  kill_host(owner);
  start_host(owner);
  advance_time(60s);
  EXPECT_THAT(viewers, Each(is_playing_without_stalls()));
  // Each of the four old runs makes at most three segments before it is fenced.
  EXPECT_THAT(encoders.count_duplicates(), Le(12));
  EXPECT_GT(
      cluster.run_task(edge, get_host(edge).coordination.get_owner_client().describe_film(FilmId("film")))["epoch"], 1);
}

TEST_F(FleetTest, SegmentThatCrashesEveryEncoderIsRetriedSlowlyAndNeverCountsAsDamaged) {
  start_hosts(4);
  encoders.failures[make_test_key(0)] = ErrorCode::encoder_failed;
  const ModelViewer& viewer = open_viewing(0, 0);
  advance_time(50s);
  std::set<HostId> tried_hosts;
  for (const auto& begun : encoders.begun_segments) {
    tried_hosts.insert(begun.host);
  }
  EXPECT_THAT(tried_hosts, SizeIs(4));
  EXPECT_LE(std::ranges::count(encoders.begun_segments, make_test_key(0), &EncoderWorld::BegunSegment::key), 25);
  EXPECT_THAT(viewer.refusals,
              testing::AllOf(testing::Not(testing::IsEmpty()), Each(has_error_code(ErrorCode::encoder_failed))));
  encoders.failures.clear();
  advance_time(10s);
  EXPECT_TRUE(viewer.is_playing());
}

TEST_F(FleetTest, UnhealthyOwnerHandsOverItsFilmAndRunsWithoutAStall) {
  start_playback();
  cluster.get_host(owner).cluster.set_unhealthy(true);
  advance_time(5s);
  encoders.begun_segments.clear();
  advance_time(60s);
  EXPECT_THAT(viewers, Each(is_playing_without_stalls()));
  EXPECT_THAT(list_swarm_hosts(), testing::ElementsAre(testing::Ne(owner)));
  EXPECT_EQ(std::ranges::count(encoders.begun_segments, cluster.get_host_id(owner), &EncoderWorld::BegunSegment::host),
            0);
}

TEST_F(FleetTest, RecordedPreparationSpreadsOverIdleHostsAndOutlivesItsOwner) {
  start_hosts(4);
  const int first_owner = find_owner();
  const int other = (first_owner + 1) % 4;
  Catalogue& catalogue = cluster.get_host(other).catalogue;
  FilmRecord record = *catalogue.find_film(FilmId("film"));
  record.preparation = {{RenditionId("360p")}};
  cluster.time.inject_task_failure("owner.run_preparations");
  cluster.run_task(other, catalogue.update_film(record, {}));
  advance_time(30s);
  EXPECT_THAT(list_encoder_hosts(), SizeIs(testing::Ge(3)));

  kill_host(first_owner);
  EXPECT_TRUE(cluster.time.advance_until([&] { return !catalogue.find_film(record.id)->preparation; }, 20min));
  SegmentKey key = make_test_key(0);
  key.track.rendition = RenditionId("360p");
  const SegmentRange all_segments = make_segment_range(0, 3600);
  EXPECT_TRUE(cluster.run_task(other, cluster.get_host(other).segments.list_saved(key.track, all_segments))
                  .contains(all_segments));
  EXPECT_FALSE(cluster.time.has_pending_task_failures());
}

TEST_F(FleetTest, OnlyTheRunsOfAKilledEncoderHostMove) {
  start_playback();
  std::set<int> candidates = list_encoder_hosts();
  std::erase_if(candidates, [&](int number) { return number == owner || number == edge; });
  ASSERT_FALSE(candidates.empty());
  const TimePoint killed_at = cluster.time.now();
  const std::size_t run_count = get_host(*candidates.begin()).coordination.describe_placement()["runs"].size();
  kill_host(*candidates.begin());
  advance_time(60s);
  EXPECT_THAT(viewers, Each(is_playing_without_stalls()));
  EXPECT_THAT(encoders.list_starts(killed_at), SizeIs(run_count));
}

TEST_F(FleetTest, RollingRestartMovesFilmsAndRunsBeforeEachExit) {
  start_playback();
  for (int offset = 1; offset < host_count; ++offset) {
    const int number = (edge + offset) % host_count;
    drain_host(number);
    EXPECT_THAT(get_host(number).coordination.describe_placement()["runs"], IsEmpty());
    EXPECT_THAT(get_host(number).coordination.describe_host()["films"], IsEmpty());
    kill_host(number);
    start_host(number);
    advance_time(3s);
  }
  advance_time(60s);
  EXPECT_THAT(viewers, Each(is_playing_without_stalls()));
}

}  // namespace
}  // namespace playhead
