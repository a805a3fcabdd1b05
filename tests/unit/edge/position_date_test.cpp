#include <thread>

#include "member_fixture.hpp"

namespace playhead {
namespace {

using testing::Each;

struct PositionDateTest : MemberTest {
  PositionDateTest() { start_hosts(3); }

  std::vector<double> list_positions_s() {
    cluster.time.advance(6s);
    return {get_progress(0, ada).at("position_s"), get_progress(1, ada).at("position_s"),
            get_progress(2, ada).at("position_s")};
  }

  /// Timestamps come from the real clock, which statements in virtual time outrun by a few milliseconds each.
  void set_later_position(int number, double position_s) {
    std::this_thread::sleep_for(200ms);
    call_json(number, ada, "PUT", "/v1/me/films/film", {{"position_s", position_s}});
    std::this_thread::sleep_for(200ms);
  }

  TestViewing play_and_pause() {
    TestViewing viewing = open_as(ada, false);
    play({&viewing}, 10s);
    viewing.statement.state = PlaybackState::paused;
    EXPECT_EQ(send_statement(viewing, viewing.hosts[0]), "ok");
    cluster.time.advance(1s);
    return viewing;
  }

  void read_link_segment(const TestViewing& link, int number, int index) {
    owner.produced_indexes.insert(index);
    ASSERT_EQ(send_request(number, {"GET", fmt::format("{}/360p/{}.m4s", link.path, index)}), "ok");
  }

  /// Reads the segments from `begin` to `end` at the speed of playback.
  void play_link(const TestViewing& link, int number, int begin, int end) {
    for (int index = begin; index < end; ++index) {
      read_link_segment(link, number, index);
      cluster.time.advance(2s);
    }
  }

  /// Returns a link that is at 200 s, and has read up to segment 160, at 320 s.
  TestViewing open_buffered_link() {
    const TestViewing link = open_as(ada, true);
    for (int index = 100; index < 160; ++index) {
      read_link_segment(link, link.hosts[0], index);
    }
    return link;
  }
};

TEST_F(PositionDateTest, AResumedHostDoesNotReplaceALaterPosition) {
  TestViewing viewing = open_as(ada, false);
  play({&viewing}, 10s);
  viewing.statement.state = PlaybackState::playing;
  ASSERT_EQ(send_statement(viewing, viewing.hosts[0]), "ok");
  set_paused(viewing.hosts[0], true);
  cluster.time.advance(5s);
  set_later_position(viewing.hosts[1], 400);
  cluster.time.advance(15s);
  set_paused(viewing.hosts[0], false);
  EXPECT_THAT(list_positions_s(), Each(400));
}

TEST_F(PositionDateTest, PausedHeartbeatsAtAnyHostDoNotReplaceALaterPosition) {
  TestViewing viewing = open_as(ada, false);
  for (const int host : viewing.hosts) {
    viewing.statement.state = PlaybackState::playing;
    viewing.statement.position_s += 4;
    ASSERT_EQ(send_statement(viewing, host), "ok");
    cluster.time.advance(4s);
  }
  viewing.statement.state = PlaybackState::paused;
  viewing.statement.position_s += 4;
  ASSERT_EQ(send_statement(viewing, viewing.hosts[0]), "ok");
  cluster.time.advance(3s);
  set_later_position(0, 400);
  for (const int host : viewing.hosts) {
    ASSERT_EQ(send_statement(viewing, host), "ok");
    cluster.time.advance(2s);
  }
  ASSERT_EQ(send_request(viewing.hosts[2], {"DELETE", viewing.path}), "ok");
  EXPECT_THAT(list_positions_s(), Each(400));
}

TEST_F(PositionDateTest, AHostThatMissedThePauseTakesItsDateFromTheMajority) {
  TestViewing viewing = open_as(ada, false);
  play({&viewing}, 10s);
  cluster.set_isolated(viewing.hosts[1], true);
  viewing.statement.state = PlaybackState::paused;
  ASSERT_EQ(send_statement(viewing, viewing.hosts[0]), "ok");
  cluster.time.advance(5s);
  cluster.set_isolated(viewing.hosts[1], false);
  cluster.time.advance(5s);
  set_later_position(viewing.hosts[0], 400);
  ASSERT_EQ(send_statement(viewing, viewing.hosts[1]), "ok");
  EXPECT_THAT(list_positions_s(), Each(400));
}

TEST_F(PositionDateTest, RestartedReplicasKeepTheDateOfAPause) {
  TestViewing viewing = play_and_pause();
  set_later_position(0, 400);
  // Each host restarts while the heartbeats go to the next one.
  for (std::size_t index = 0; index < 2 * viewing.hosts.size(); ++index) {
    restart_host(viewing.hosts[index % 3]);
    for (int heartbeat = 0; heartbeat < 4; ++heartbeat) {
      cluster.time.advance(3s);
      send_statement(viewing, viewing.hosts[(index + 2) % 3]);
    }
  }
  ASSERT_EQ(send_statement(viewing, viewing.hosts[0]), "ok");
  EXPECT_THAT(list_positions_s(), Each(400));
}

TEST_F(PositionDateTest, APauseThatArrivesLateIsDatedByItsAge) {
  TestViewing viewing = open_as(ada, false);
  play({&viewing}, 10s);
  set_later_position(0, 400);
  viewing.statement.state = PlaybackState::paused;
  HttpRequest request = viewing.make_statement_request();
  Json body = Json::parse(request.body);
  body["paused_for_s"] = 600;
  request.body = body.dump();
  ASSERT_EQ(send_request(viewing.hosts[0], request), "ok");
  EXPECT_THAT(list_positions_s(), Each(400));
}

TEST_F(PositionDateTest, AnUnsavedHeartbeatDoesNotReplaceASeekAtAHostWhoseClockIsAhead) {
  TestViewing viewing = open_as(ada, false);
  viewing.statement.state = PlaybackState::playing;
  for (const double position_s : {100, 101}) {
    viewing.statement.position_s = position_s;
    ASSERT_EQ(send_statement(viewing, viewing.hosts[0]), "ok");
    cluster.time.advance(1s);
  }
  viewing.statement.state = PlaybackState::paused;
  ASSERT_EQ(seek(viewing, viewing.hosts[1], 400), "ok");
  // The hosts of this test share a clock, so the seek's write is repeated with a later date.
  const std::string key = identify_member({.subject = "ada"}, "").value + "/position/film";
  const std::string fields = encode_fields({{key, {std::llround(1000 * get_unix_time_s()) + 30'000, "400.0"}}});
  const Json body = {{"entries", Json::array({{{"fields", fields}}})}};
  ASSERT_EQ(call_admin(0, {"POST", "/v1/member-state", {}, body.dump()}).status, 200);
  EXPECT_THAT(list_positions_s(), Each(400));
}

TEST_F(PositionDateTest, APausedSeekIsRecordedByAHostThatNeverSawThePlayback) {
  TestViewing viewing = play_and_pause();
  viewing.statement.generation = viewing.statement.generation + 1;
  viewing.statement.position_s = 400;
  ASSERT_EQ(send_statement(viewing, viewing.hosts[1]), "ok");
  cluster.time.advance(3s);
  ASSERT_EQ(send_request(viewing.hosts[1], {"DELETE", viewing.path}), "ok");
  EXPECT_THAT(list_positions_s(), Each(400));
}

TEST_F(PositionDateTest, AReopenedViewingRecordsItsSeeksButNotItsStart) {
  play_and_pause();
  set_later_position(0, 400);
  viewer_token = ada;
  TestViewing reopened = open_viewing(0, {{"position_s", 10}, {"has_played", true}});
  reopened.statement.position_s = 10;
  reopened.statement.state = PlaybackState::paused;
  ASSERT_EQ(send_statement(reopened, reopened.hosts[0]), "ok");
  EXPECT_THAT(list_positions_s(), Each(400));
  ASSERT_EQ(seek(reopened, reopened.hosts[0], 200), "ok");
  EXPECT_THAT(list_positions_s(), Each(200));
}

TEST_F(PositionDateTest, AWriteWhoseClientHasDisconnectedChangesNothing) {
  TestViewing viewing = play_and_pause();
  set_later_position(0, 400);
  const std::stop_source disconnected;
  disconnected.request_stop();
  viewing.statement.position_s = 50;
  for (const HttpRequest& request :
       {add_token({"PUT", "/v1/me/films/film", {}, R"({"position_s": 100})"}, ada), viewing.make_statement_request()}) {
    EXPECT_EQ(get_outcome(wait_for_response(start_request(viewing.hosts[0], request, disconnected.get_token()))),
              "cancelled");
  }
  EXPECT_THAT(list_positions_s(), Each(400));
}

TEST_F(PositionDateTest, ALinksReadsThatWaitedForItsHomeDoNotReplaceALaterPosition) {
  const TestViewing link = open_buffered_link();
  const int other = (link.hosts[0] + 1) % 3;
  play_link(link, other, 160, 170);
  cluster.time.advance(1s);
  set_paused(link.hosts[0], true);
  read_link_segment(link, other, 170);
  cluster.time.advance(10s);
  set_later_position(other, 400);
  set_paused(link.hosts[0], false);
  EXPECT_THAT(list_positions_s(), Each(400));
}

TEST_F(PositionDateTest, AProbeDoesNotMakeALinksBufferItsPosition) {
  const TestViewing link = open_buffered_link();
  play_link(link, link.hosts[0], 160, 170);
  read_link_segment(link, link.hosts[0], 0);
  play_link(link, link.hosts[0], 170, 180);
  EXPECT_THAT(list_positions_s(), Each(testing::DoubleNear(240, 5)));
}

TEST_F(PositionDateTest, AReturningHomeContinuesItsSuccessorsEstimate) {
  const TestViewing link = open_buffered_link();
  const int other = (link.hosts[0] + 1) % 3;
  play_link(link, other, 160, 170);
  cluster.set_isolated(link.hosts[0], true);
  std::this_thread::sleep_for(200ms);
  play_link(link, other, 170, 180);
  cluster.set_isolated(link.hosts[0], false);
  play_link(link, other, 180, 200);
  EXPECT_THAT(list_positions_s(), Each(testing::DoubleNear(280, 10)));
}

}  // namespace
}  // namespace playhead
