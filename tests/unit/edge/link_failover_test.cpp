#include "edge_fleet.hpp"

namespace playhead {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class LinkFailoverTest : public EdgeTest {
 protected:
  LinkFailoverTest() {
    start_hosts(3);
    link = open_viewing(0, {{"plain", true}});
    home = link.hosts.at(0);
    others = {(home + 1) % 3, (home + 2) % 3};
  }

  Future<HttpResponse> request_segment(int host, int index, std::stop_token disconnected = {}) {
    auto response =
        start_request(host, {"GET", fmt::format("{}/360p/{}.m4s", link.path, index)}, std::move(disconnected));
    cluster.time.advance(immediately);
    return response;
  }

  std::string read_segment(int host, int index, Duration timeout = immediately) {
    owner.produced_indexes.insert(index);
    return get_outcome(wait_for_response(request_segment(host, index), timeout));
  }

  /// Polls `host` for a player whose pathways are the home and the other hosts.
  Json poll_steering(int host, int pathway) {
    const std::string target =
        fmt::format("{}/steering.json?hosts={},{},{}&_HLS_pathway={}", link.path, cluster.get_host_id(home),
                    cluster.get_host_id(others[0]), cluster.get_host_id(others[1]), pathway);
    return parse_body(wait_for_response(start_request(host, {"GET", target})));
  }

  std::vector<std::string> poll_priorities(int host, int pathway) {
    return poll_steering(host, pathway).at("PATHWAY-PRIORITY");
  }

  TestViewing link;
  int home = 0;
  std::vector<int> others;
};

TEST_F(LinkFailoverTest, RequestsThatAlternateBetweenHostsAreOnePlayhead) {
  owner.statements.clear();
  for (int index = 100; index < 109; ++index) {
    ASSERT_EQ(read_segment(index % 3, index), "ok");
  }
  EXPECT_THAT(owner.statements, testing::Each(testing::Field(&Statement::position_s, testing::DoubleNear(200, 0.5))));
  EXPECT_TRUE(std::ranges::is_sorted(owner.statements, {}, &Statement::sequence));
  EXPECT_EQ(owner.fetch_count, 9) << "the home has fetched a segment that another host serves";
}

TEST_F(LinkFailoverTest, PlayheadStaysWithARequestThatAnotherHostHoldsUntilItsClientDisconnects) {
  const std::stop_source connection;
  request_segment(others[0], 100, connection.get_token());
  request_segment(others[1], 200);
  EXPECT_EQ(owner.statements.back().position_s, 200);
  connection.request_stop();
  cluster.time.advance(immediately);
  EXPECT_EQ(owner.statements.back().position_s, 400);
}

TEST_F(LinkFailoverTest, HeldRequestSurvivesTheDeathOfTheHome) {
  const auto held = request_segment(others[0], 100);
  owner.statements.clear();
  kill_host(home);
  cluster.time.advance(1500ms);
  ASSERT_THAT(owner.statements, testing::Not(testing::IsEmpty()));
  EXPECT_EQ(owner.statements.back().position_s, 200);
  owner.produced_indexes.insert(100);
  EXPECT_EQ(get_outcome(wait_for_response(held, immediately)), "ok");
}

TEST_F(LinkFailoverTest, HungHomeDelaysNoSavedSegmentAndAnUnsavedOneByTheFailureDetection) {
  cluster.publish_segment(others[0], {{FilmId("film"), ProfileId("profile"), RenditionId("360p")}, SegmentIndex(0)});
  set_paused(home, true);
  EXPECT_EQ(read_segment(others[0], 0), "ok");
  EXPECT_EQ(read_segment(others[1], 100, 2s), "ok");
}

TEST_F(LinkFailoverTest, HomeThatReturnsSupersedesItsSuccessor) {
  ASSERT_EQ(read_segment(home, 10), "ok");
  set_paused(home, true);
  ASSERT_EQ(read_segment(others[0], 100, 2s), "ok");
  const Statement of_successor = owner.statements.back();
  set_paused(home, false);
  cluster.time.advance(3s);
  ASSERT_EQ(read_segment(home, 200), "ok");
  EXPECT_TRUE(owner.statements.back().is_newer_than(of_successor));
}

TEST_F(LinkFailoverTest, FormerHomeDoesNotPauseThePlayhead) {
  ASSERT_EQ(read_segment(home, 10), "ok");
  ASSERT_EQ(read_segment(home, 11), "ok");
  cluster.run_task(home, cluster.get_host(home).cluster.begin_drain());
  for (int index = 12; index < 30; ++index) {
    ASSERT_EQ(read_segment(home, index), "ok");
    cluster.time.advance(1900ms);
  }
  EXPECT_THAT(owner.statements,
              testing::Each(testing::AnyOf(testing::Field(&Statement::sequence, 0),
                                           testing::Field(&Statement::state, testing::Ne(PlaybackState::paused)))));
  EXPECT_THAT(owner.released_viewers, ElementsAre(link.key));
}

TEST_F(LinkFailoverTest, MasterPlaylistNamesTheOtherHostsAndASteeringServerAmongThem) {
  const HttpResponse response =
      wait_for_response(start_request(home, {"GET", link.path + "/master.m3u8", {{"user-agent", "Mozilla/5.0"}}}));
  for (const int host : others) {
    EXPECT_THAT(response.body.view(),
                HasSubstr(fmt::format("\nhttp://{}{}/360p/index.m3u8", cluster.get_host_id(host), link.path)));
  }
  EXPECT_THAT(response.body.view(), HasSubstr("#EXT-X-CONTENT-STEERING:SERVER-URI=\"http://host-"));
  EXPECT_THAT(response.body.view(), Not(HasSubstr(fmt::format("http://{}", cluster.get_host_id(home)))));
}

TEST_F(LinkFailoverTest, SteeringLeavesAHungHostAndDoesNotReturn) {
  EXPECT_THAT(poll_priorities(others[0], 0), ElementsAre("0", "1", "2"));
  set_paused(home, true);
  cluster.time.advance(4s);
  const Json manifest = poll_steering(others[0], 0);
  EXPECT_EQ(manifest.at("PATHWAY-PRIORITY"), Json({"1", "2", "0"}));
  EXPECT_THAT(manifest.at("RELOAD-URI").get<std::string>(),
              testing::StartsWith(fmt::format("http://{}/", cluster.get_host_id(others[1]))));
  set_paused(home, false);
  cluster.time.advance(4s);
  EXPECT_THAT(poll_priorities(others[1], 1), ElementsAre("1", "0", "2"));
}

TEST_F(LinkFailoverTest, SteeringLeavesADrainingHost) {
  cluster.run_task(home, cluster.get_host(home).cluster.begin_drain());
  cluster.time.advance(1s);
  EXPECT_THAT(poll_priorities(others[0], 0), ElementsAre("1", "2", "0"));
  EXPECT_EQ(send_request(others[0], {"GET", link.path + "/steering.json"}), "bad_request");
}

/// The player has read two entries of `source` from its home, and no encoder is free.
struct ReturnToSourceTest : LinkFailoverTest {
  ReturnToSourceTest() {
    update_film([](FilmRecord& film) { film.info.renditions.push_back({.id = source_rendition}); });
    cluster.time.advance(1s);
    link = open_viewing(0, {{"plain", true}, {"rendition", "auto"}});
    home = link.hosts.at(0);
    owner.cuts.emplace();
    for (std::int64_t index = 0; index < 300; ++index) {
      owner.cuts->first_frames.push_back(48 * index);
      owner.cuts->seek_points.emplace_back(index);
    }
    owner.produced_indexes = {10, 11, 12};
    EXPECT_EQ(fetch_status(home, "source/10.m4s"), 200);
    EXPECT_EQ(fetch_status(home, "source/11.m4s"), 200);
    owner.refusal = Error(ErrorCode::over_capacity, "no encoder is free", {{"available_renditions", {"source"}}});
  }

  int fetch_status(int host, const std::string& path, const std::string& user_agent = "") {
    const int status =
        wait_for_response(start_request(host, {"GET", link.path + "/" + path, {{"user-agent", user_agent}}})).status;
    cluster.time.advance(immediately);
    return status;
  }
};

TEST_F(ReturnToSourceTest, SuccessorRefusesTheLowestVariantOnceIfItHasNoEncoder) {
  ASSERT_EQ(fetch_status(home, "source/12.m4s"), 200);
  set_paused(home, true);
  EXPECT_EQ(fetch_status((home + 1) % 3, "360p/100.m4s", "Mozilla/5.0"), 429);
  EXPECT_EQ(fetch_status((home + 1) % 3, "360p/100.m4s"), 307);
}

TEST_F(ReturnToSourceTest, LowestVariantIsRefusedOnlyToAPlayerThatHasSustainedSourceAndSurvivesARefusal) {
  EXPECT_EQ(fetch_status(home, "360p/100.m4s"), 307);
  ASSERT_EQ(fetch_status(home, "source/12.m4s"), 200);
  EXPECT_EQ(fetch_status(home, "360p/100.m4s", "GStreamer souphttpsrc"), 307);
  EXPECT_EQ(fetch_status(home, "360p/100.m4s", "Mozilla/5.0"), 429);
  ASSERT_EQ(fetch_status(home, "source/12.m4s"), 200);
  EXPECT_EQ(fetch_status(home, "360p/100.m4s"), 503);
}

struct LinkAdmissionTest : EdgeTest {
  LinkAdmissionTest() {
    start_hosts(1);
    link = open_viewing(0, {{"plain", true}, {"rendition", "auto"}});
  }

  HttpResponse fetch_path(const std::string& path, const std::string& user_agent = "") {
    return wait_for_response(start_request(0, {"GET", link.path + "/" + path, {{"user-agent", user_agent}}}));
  }

  TestViewing link;
};

TEST_F(LinkAdmissionTest, LinkIsANewViewerUntilItHasPlayed) {
  EXPECT_THAT(owner.statements, testing::IsEmpty());
  for (int hold = 0; hold < 10; ++hold) {
    ASSERT_EQ(fetch_path("360p/100.m4s").status, 307);
  }
  cluster.time.advance(30s);
  EXPECT_THAT(owner.established_viewers, testing::IsEmpty());
  owner.produced_indexes = {100, 101};
  ASSERT_EQ(get_outcome(fetch_path("360p/100.m4s")), "ok");
  ASSERT_EQ(get_outcome(fetch_path("360p/101.m4s")), "ok");
  EXPECT_THAT(owner.established_viewers, ElementsAre(link.key));
}

TEST_F(LinkAdmissionTest, PlayerThatWouldSkipASegmentGetsAPaddedBodyInPlaceOfItsLastRedirect) {
  owner.refusal = Error(ErrorCode::over_capacity, "no encoder is free");
  HttpResponse response = fetch_path("360p/100.m4s", "Lavf/59");
  int redirect_count = 0;
  for (; response.status == 307 && redirect_count < 8; ++redirect_count) {
    response = fetch_path("360p/" + response.headers.at("Location"), "Lavf/59");
  }
  ASSERT_TRUE(response.stream);
  std::string body;
  const auto write = [](std::string* output, Bytes part) -> Task<> {
    output->append(part.view());
    co_return;
  };
  const auto written =
      start_task(cluster.get_host(0).loop, response.stream->write_parts(std::bind_front(write, &body)));
  cluster.time.advance(10min);
  const std::string padding = body;
  EXPECT_GE(padding.size() / 8, 10min / 8s) << "a proxy would time out";
  owner.produced_indexes.insert(100);
  cluster.time.advance(1s);
  written.get_result();
  EXPECT_EQ(body, padding + std::string(fetch_path("360p/100.m4s").body.view()));
}

TEST_F(LinkAdmissionTest, MasterPlaylistOmitsWhatNoEncoderSustainsButKeepsTheLowestRendition) {
  owner.slow_renditions = {RenditionId("1080p"), RenditionId("360p")};
  for (const std::string user_agent : {"hls.js", "Kodi/21"}) {
    EXPECT_THAT(fetch_path("master.m3u8", user_agent).body.view(),
                AllOf(HasSubstr("p/index.m3u8"), Not(HasSubstr("1080p"))));
  }
  EXPECT_THAT(fetch_path("master.m3u8").body.view(), HasSubstr("\n360p/"));
  owner.slow_renditions.clear();
  cluster.time.advance(11s);
  EXPECT_THAT(fetch_path("master.m3u8").body.view(), HasSubstr("\n1080p/"));
}

}  // namespace
}  // namespace playhead
