#include "member_fixture.hpp"

namespace playhead {
namespace {

struct StreamLimitTest : MemberTest {
  StreamLimitTest() { options.max_streams_per_member = 1; }

  /// Requests `count` segments of 2 s from `first_index` on, and returns the outcome of the last.
  std::string read_segments(const TestViewing& link, int first_index, int count) {
    std::string outcome;
    for (int index = first_index; index < first_index + count; ++index) {
      owner.produced_indexes.insert(index);
      outcome = try_request(link.hosts[0], {"GET", fmt::format("{}/360p/{}.m4s", link.path, index)});
    }
    return outcome;
  }
};

TEST_F(StreamLimitTest, LinksThatRefillEveryTwentySecondsAreCounted) {
  start_hosts(1);
  const TestViewing older = open_as(ada, true);
  const TestViewing newer = open_as(ada, true);
  std::vector<std::string> outcomes;
  for (int block = 0; block < 4; ++block) {
    outcomes.push_back(read_segments(older, 10 * block, 10));
    cluster.time.advance(7s);
    ASSERT_EQ(read_segments(newer, 10 * block, 10), "ok") << block;
    cluster.time.advance(13s);
  }
  EXPECT_THAT(outcomes, testing::ElementsAre("ok", "ok", "ok", "stream_limit"));
}

TEST_F(StreamLimitTest, AViewingThatStartsJustAfterALinkIsTheNewerStream) {
  start_hosts(1);
  const TestViewing link = open_as(ada, true);
  TestViewing viewing = open_as(ada, false);
  viewing.statement.state = PlaybackState::playing;
  std::string outcome;
  for (int index = 0; index < 12; ++index) {
    outcome = read_segments(link, index, 1);
    cluster.time.advance(1s);
    if (index > 0) {
      ASSERT_EQ(try_request(0, viewing.make_statement_request()), "ok") << index;
    }
    cluster.time.advance(1s);
  }
  EXPECT_EQ(outcome, "stream_limit");
}

TEST_F(StreamLimitTest, ALinkThatResumesAfterAPauseIsTheNewerStream) {
  start_hosts(1);
  const TestViewing link = open_as(ada, true);
  TestViewing viewing = open_as(ada, false);
  std::string outcome;
  for (int index = 0; index < 22; ++index) {
    if (index == 10) {
      ASSERT_THAT(play({&viewing}, 30s), testing::ElementsAre("ok"));
    }
    ASSERT_EQ(read_segments(link, index, 1), "ok") << index;
    outcome = index >= 10 ? try_request(0, viewing.make_statement_request()) : "";
    cluster.time.advance(2s);
  }
  EXPECT_EQ(outcome, "stream_limit");
}

TEST_F(StreamLimitTest, AHostOfAReleaseWithoutTheLimitCountsNobody) {
  start_hosts(2);
  const std::string member = identify_member({.subject = "ada"}, "").value;
  const int old_host = cluster.get_host(0).membership.rank_hosts(member, 1).front() == cluster.get_host_id(0) ? 0 : 1;
  cluster.fleet_version = 0;
  options.max_streams_per_member = 0;
  restart_host(old_host);
  cluster.time.advance(5s);
  viewer_token = ada;
  std::array viewings{open_viewing(1 - old_host), open_viewing(1 - old_host)};
  for (TestViewing& viewing : viewings) {
    viewing.hosts = {1 - old_host};
  }
  play({&viewings.front()}, 10s);
  EXPECT_THAT(play({&viewings.front(), &viewings.back()}, 20s), testing::ElementsAre("stream_limit", "ok"));
}

TEST_F(StreamLimitTest, ReportsThatArriveTogetherShowNoOverlap) {
  using Ages = std::map<std::string, std::pair<Duration, Duration>>;
  constexpr RpcMethod<std::pair<std::string, Ages>, std::vector<std::string>> method{"edge.report_streams"};
  start_hosts(1);
  const auto report_stream = [&](const std::string& key, Duration age) {
    Rpc& rpc = *cluster.get_host(0).rpc;
    return cluster.run_task(0, rpc.call(rpc.get_local_host(), method, {"ada", {{key, {age, 0s}}}}));
  };
  // The first stream was closed before the second began.
  report_stream("first", 6s);
  for (Duration age = 2s; age < 20s; age += 2s) {
    EXPECT_THAT(report_stream("second", age), testing::IsEmpty());
  }
  cluster.time.advance(2s);
  EXPECT_THAT(report_stream("second", 20s), testing::IsEmpty());
}

}  // namespace
}  // namespace playhead
