#include "core/metrics.hpp"
#include "edge_fleet.hpp"

namespace playhead {
namespace {

class GenerationRegisterTest : public EdgeTest {
 protected:
  GenerationRegisterTest() {
    start_hosts(3);
    viewing = open_viewing();
    for (const int host : viewing.hosts) {
      EXPECT_EQ(request_saved_segment(host, 1), "ok");
    }
  }

  std::string request_saved_segment(int host, int generation, Duration timeout = immediately) {
    return send_request(host, viewing.make_segment_request(0, Generation(generation)), timeout);
  }

  TestViewing viewing;
};

TEST_F(GenerationRegisterTest, PausedHostCostsNoTimeAndServesNothingStale) {
  set_paused(2, true);
  EXPECT_EQ(seek(viewing, 0, 100, immediately), "ok");
  EXPECT_EQ(request_saved_segment(0, 2), "ok");
  const auto queued = start_request(2, viewing.make_segment_request(0, Generation(1)));
  cluster.time.advance(5s);
  set_paused(2, false);
  EXPECT_EQ(get_outcome(wait_for_response(queued)), "stale_generation");
}

TEST_F(GenerationRegisterTest, IsolatedHostRefusesWithinASecondAndCatchesUp) {
  cluster.set_isolated(2, true);
  EXPECT_EQ(seek(viewing, 0, 100, immediately), "ok");
  EXPECT_EQ(request_saved_segment(2, 1, 1s), "no_quorum");
  cluster.time.advance(2s);
  EXPECT_EQ(request_saved_segment(2, 1, 150ms), "no_quorum");
  cluster.set_isolated(2, false);
  EXPECT_EQ(request_saved_segment(2, 1), "stale_generation");
}

TEST_F(GenerationRegisterTest, BufferingViewerCostsOneCallWhileEitherPeerMayFail) {
  viewing.statement.state = PlaybackState::playing;
  ASSERT_EQ(send_statement(viewing, 0), "ok");
  cluster.time.advance(1s);
  const auto count_calls = [] {
    return get_counter("playhead_rpc_calls_total", "", {{"method", "edge.confirm_statement"}}).Value() +
           get_counter("playhead_rpc_calls_total", "", {{"method", "edge.exchange_statement"}}).Value();
  };
  const double previous_call_count = count_calls();
  EXPECT_EQ(request_saved_segment(0, 1), "ok");
  cluster.time.advance(1s);
  EXPECT_EQ(count_calls() - previous_call_count, 1);

  for (const int peer : {1, 2}) {
    set_paused(peer, true);
    EXPECT_EQ(request_saved_segment(0, 1, 150ms), "ok");
    set_paused(peer, false);
    cluster.time.advance(1s);
  }
}

TEST_F(GenerationRegisterTest, ReplicaThatExpiresDuringAConfirmationAsksForAStatement) {
  cluster.network.set_conditions({20ms, 20ms});
  viewing.statement.state = PlaybackState::playing;
  const TimePoint expiry_time = cluster.time.now() + EdgeOptions().viewing_expiry;
  ASSERT_EQ(send_statement(viewing, 0, 1s), "ok");
  ASSERT_EQ(request_saved_segment(0, 1, 1s), "ok");
  // The peer's replica expires 20 ms later, so it still confirms.
  cluster.time.advance(expiry_time - 10ms - cluster.time.now());
  EXPECT_EQ(request_saved_segment(0, 1, 1s), "restate_required");
}

TEST_F(GenerationRegisterTest, BufferingViewerIsRefusedByAHostThatMissedTheSeek) {
  viewing.statement.state = PlaybackState::playing;
  ASSERT_EQ(send_statement(viewing, 2), "ok");
  cluster.set_isolated(2, true);
  ASSERT_EQ(seek(viewing, 0, 100), "ok");
  cluster.time.advance(immediately);
  cluster.set_isolated(2, false);
  EXPECT_EQ(request_saved_segment(2, 1), "stale_generation");
}

TEST_F(GenerationRegisterTest, HoldEndsWithAnotherConfirmation) {
  const auto held = start_request(2, viewing.make_segment_request(5));
  cluster.time.advance(1s);
  cluster.set_isolated(2, true);
  ASSERT_EQ(seek(viewing, 0, 100), "ok");
  cluster.time.advance(immediately);
  cluster.set_isolated(2, false);
  owner.produced_indexes = {5};
  EXPECT_EQ(get_outcome(wait_for_response(held)), "stale_generation");
}

TEST_F(GenerationRegisterTest, SlowFetchOfASavedSegmentEndsWithAnotherConfirmation) {
  const SegmentKey key{{FilmId("film"), ProfileId("profile"), RenditionId("360p")}, SegmentIndex(70)};
  const std::vector<int> replicas = cluster.find_replica_hosts(key);
  const int edge = cluster.find_non_replicas(key).front();
  cluster.publish_segment(replicas[0], key);
  cluster.time.advance(1s);
  cluster.network.set_conditions({.minimum_delay = 15ms, .maximum_delay = 15ms});
  set_paused(replicas[0], true);
  // The generation is confirmed after 30 ms, and the second replica's segment arrives after 60 ms.
  const auto response = start_request(edge, viewing.make_segment_request(70));
  cluster.time.advance(61ms);
  cluster.set_isolated(edge, true);
  EXPECT_EQ(get_outcome(wait_for_response(response)), "no_quorum");
}

TEST_F(GenerationRegisterTest, HostThatMissedTheCloseStopsRenewingThePlayhead) {
  for (std::size_t count = 0; count < cluster.hosts.size(); ++count) {
    cluster.time.inject_task_failure("edge.refresh_silent_viewings");
    ASSERT_TRUE(cluster.time.advance_until([&] { return !cluster.time.has_pending_task_failures(); }, 4s));
  }
  cluster.time.advance(1s);
  ASSERT_EQ(send_statement(viewing, 2), "ok");
  cluster.set_isolated(2, true);
  ASSERT_EQ(send_request(0, {"DELETE", viewing.path}), "ok");
  cluster.time.advance(3s);
  cluster.set_isolated(2, false);
  owner.closed_viewers.clear();
  cluster.time.advance(12s);
  EXPECT_TRUE(owner.closed_viewers.contains(viewing.key));
}

TEST_F(GenerationRegisterTest, StatementReachesTheOwnerWithoutWaitingForAMajority) {
  cluster.set_isolated(2, true);
  start_request(2, viewing.make_statement_request());
  cluster.time.advance(1us);
  EXPECT_EQ(owner.statements.back(), viewing.statement);
}

TEST_F(GenerationRegisterTest, DelayedDuplicateDoesNotLetARestartedHostVote) {
  restart_host(1);
  ASSERT_EQ(send_statement(viewing, 1), "restate_required");
  const HttpRequest old_statement = viewing.make_statement_request();
  ASSERT_EQ(send_request(1, old_statement), "ok");
  cluster.set_isolated(2, true);
  ASSERT_EQ(seek(viewing, 0, 100), "ok");
  cluster.time.advance(immediately);

  // Only host 0 still knows generation 2.
  restart_host(1);
  cluster.set_isolated(2, false);
  cluster.set_isolated(0, true);
  for (const int host : {1, 2}) {
    EXPECT_EQ(send_request(host, old_statement), "restate_required");
    EXPECT_EQ(request_saved_segment(host, 1, 1s), "restate_required");
  }
  EXPECT_EQ(send_statement(viewing, 2), "restate_required");
  EXPECT_EQ(send_statement(viewing, 2), "ok");
  EXPECT_EQ(request_saved_segment(2, 2), "ok");
}

TEST_F(GenerationRegisterTest, HeartbeatsRestoreAHostThatAlwaysRepliesLast) {
  restart_host(2);
  for (int count = 0; count < 3; ++count) {
    set_paused(2, true);
    ASSERT_EQ(send_statement(viewing, 0), "ok");
    set_paused(2, false);
    cluster.time.advance(10s);
  }
  kill_host(1);
  EXPECT_EQ(request_saved_segment(0, 1), "ok");
}

TEST_F(GenerationRegisterTest, SilentViewingWithoutAQuorumSteersAgainOnlyAfterAStatement) {
  const int host = viewing.hosts.front();
  cluster.set_isolated(host, true);
  cluster.time.advance(16s);
  EXPECT_THAT(owner.released_viewers, testing::ElementsAre(viewing.key));
  cluster.set_isolated(host, false);
  owner.statements.clear();
  cluster.time.advance(16s);
  EXPECT_THAT(owner.statements, testing::IsEmpty());
  EXPECT_EQ(send_statement(viewing, host), "ok");
  EXPECT_THAT(owner.statements, testing::ElementsAre(viewing.statement));
}

TEST_F(GenerationRegisterTest, HostThatMissedACloseServesNoPlaylist) {
  const HttpRequest request{"GET", viewing.path + "/master.m3u8"};
  cluster.set_isolated(2, true);
  ASSERT_EQ(send_request(0, {"DELETE", viewing.path}), "ok");
  EXPECT_EQ(send_request(2, request), "no_quorum");
  cluster.time.advance(2s);
  cluster.set_isolated(2, false);
  cluster.time.advance(4s);
  EXPECT_EQ(send_request(2, request), "viewing_closed");
}

TEST_F(GenerationRegisterTest, ExpiredViewingGoesOnOnlyWithAFreshToken) {
  cluster.time.advance(59s);
  EXPECT_EQ(request_saved_segment(0, 1), "ok");
  cluster.time.advance(2s);
  EXPECT_THAT(owner.released_viewers, testing::ElementsAre(viewing.key));
  EXPECT_EQ(request_saved_segment(0, 1), "restate_required");
  EXPECT_EQ(send_statement(viewing, 0), "restate_required");
  const HttpRequest old_statement = viewing.make_statement_request();
  EXPECT_EQ(send_request(0, old_statement), "ok");
  EXPECT_EQ(seek(viewing, 0, 100), "ok");
  EXPECT_EQ(owner.statements.back(), viewing.statement);

  cluster.time.advance(60s + immediately);
  EXPECT_EQ(send_request(0, old_statement), "restate_required");
}

TEST_F(GenerationRegisterTest, RestatementBelowTheFirstGenerationIsRefused) {
  cluster.time.advance(61s);
  ASSERT_EQ(send_statement(viewing, 0), "restate_required");
  TestViewing misnumbered = viewing;
  misnumbered.statement.generation = Generation(0);
  EXPECT_EQ(send_statement(misnumbered, 0), "bad_request");
  EXPECT_EQ(request_saved_segment(0, 0), "restate_required");
  EXPECT_EQ(send_statement(viewing, 0), "ok");
  EXPECT_EQ(request_saved_segment(0, 0), "stale_generation");
}

TEST_F(GenerationRegisterTest, StatementOutOfOrderChangesNothing) {
  const HttpRequest old_statement = viewing.make_statement_request();
  ASSERT_EQ(seek(viewing, 0, 100), "ok");
  cluster.time.advance(immediately);
  owner.statements.clear();
  for (const int host : viewing.hosts) {
    EXPECT_EQ(send_request(host, old_statement), "ok");
    EXPECT_EQ(request_saved_segment(host, 1), "stale_generation");
  }
  EXPECT_THAT(owner.statements, testing::IsEmpty());
}

TEST_F(GenerationRegisterTest, StatementRateIsLimited) {
  for (int count = 0; count < options.max_statements_per_second; ++count) {
    ASSERT_EQ(send_statement(viewing, 0), "ok");
  }
  EXPECT_EQ(send_statement(viewing, 0), "limit_exceeded");
  cluster.time.advance(1s);
  EXPECT_EQ(send_statement(viewing, 0), "ok");
}

TEST_F(GenerationRegisterTest, DrainEndsWhenTheViewerHasMoved) {
  const int host = viewing.hosts[0];
  cluster.run_task(host, cluster.get_host(host).cluster.begin_drain());
  const auto drained = start_task(cluster.get_host(host).loop, get_edge(host).drain());
  cluster.time.advance(10s);
  EXPECT_EQ(request_saved_segment(host, 1), "ok");
  EXPECT_EQ(send_statement(viewing, host), "draining");
  EXPECT_NE(open_viewing(host).hosts[0], host);
  EXPECT_FALSE(drained.is_ready());
  EXPECT_EQ(send_statement(viewing, viewing.hosts[1]), "ok");
  EXPECT_TRUE(cluster.time.advance_until([&] { return drained.is_ready(); }, 100ms));
}

TEST_F(GenerationRegisterTest, PlayerIsToldToReopenOnceMostOfItsHostsDrain) {
  const auto begin_drain = [this](int host) {
    cluster.run_task(host, cluster.get_host(host).cluster.begin_drain());
    cluster.time.advance(1s);
  };
  const auto get_advice = [this] {
    const HttpResponse response = wait_for_response(start_request(viewing.hosts[0], viewing.make_statement_request()));
    return std::pair(get_outcome(response), parse_body(response).value("should_reopen", false));
  };
  begin_drain(viewing.hosts[1]);
  EXPECT_THAT(get_advice(), testing::Pair("ok", false));
  begin_drain(viewing.hosts[2]);
  EXPECT_THAT(get_advice(), testing::Pair("ok", true));
  kill_host(viewing.hosts[1]);
  kill_host(viewing.hosts[2]);
  EXPECT_THAT(get_advice(), testing::Pair("no_quorum", true));
  viewing = open_viewing(viewing.hosts[0]);
  EXPECT_THAT(get_advice(), testing::Pair("ok", false));
}

TEST_F(GenerationRegisterTest, OpenWhoseClientDisconnectsAtAnyTimeLeavesNoPlayhead) {
  std::set<bool> outcomes;
  for (Duration delay{};; delay += 200us) {
    owner.statements.clear();
    owner.closed_viewers.clear();
    const std::stop_source disconnection;
    const auto response = start_request(0, make_open_request(), disconnection.get_token());
    cluster.time.advance(delay);
    if (response.is_ready()) {
      break;
    }
    disconnection.request_stop();
    cluster.time.advance(100ms);
    ASSERT_EQ(owner.closed_viewers.empty(), owner.statements.empty()) << "delay " << delay / 1us << " us";
    outcomes.insert(owner.statements.empty());
  }
  EXPECT_EQ(outcomes.size(), 2);
}

}  // namespace
}  // namespace playhead
