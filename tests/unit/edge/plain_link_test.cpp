#include "edge_fleet.hpp"

namespace playhead {
namespace {

using enum PlaybackState;

MATCHER_P2(is_statement, state, position_s, "") {
  return arg.state == state && std::abs(arg.position_s - position_s) < 0.1;
}

class PlainLinkTest : public EdgeTest {
 protected:
  PlainLinkTest() {
    start_hosts(1);
    viewing = open_viewing(0, {{"plain", true}});
  }

  Future<HttpResponse> request_path(const std::string& path, std::stop_token disconnected = {}) {
    auto response = start_request(0, {"GET", viewing.path + "/" + path}, std::move(disconnected));
    cluster.time.advance(1ms);
    return response;
  }

  void read_segments(int begin, int end) {
    for (int index = begin; index < end; ++index) {
      owner.produced_indexes.insert(index);
      EXPECT_EQ(get_outcome(wait_for_response(request_path(fmt::format("360p/{}.m4s", index)))), "ok");
    }
  }

  TestViewing viewing;
};

TEST_F(PlainLinkTest, OffersNoOtherRenditionToProbe) {
  const HttpResponse playlist = wait_for_response(request_path("master.m3u8"));
  EXPECT_THAT(playlist.body.view(), AllOf(testing::HasSubstr("360p"), Not(testing::HasSubstr("1080p"))));
  owner.statements.clear();
  EXPECT_EQ(get_outcome(wait_for_response(request_path("1080p/100.m4s"), immediately)), "not_found");
  EXPECT_THAT(owner.statements, testing::IsEmpty());
}

TEST_F(PlainLinkTest, JumpIsASeekAndReadingAheadIsNot) {
  read_segments(100, 101);
  EXPECT_THAT(owner.statements.back(), is_statement(waiting, 200));
  read_segments(101, 111);
  EXPECT_THAT(owner.statements.back(), is_statement(playing, 200));
  read_segments(111, 200);
  EXPECT_THAT(owner.statements.back(), is_statement(playing, 378));
}

TEST_F(PlainLinkTest, PlayheadPausesWhenThePlayerStopsRequesting) {
  read_segments(100, 105);
  cluster.time.advance(11s);
  EXPECT_EQ(owner.statements.back().state, playing);
  cluster.time.advance(2s);
  EXPECT_THAT(owner.statements.back(), is_statement(paused, 208));
  read_segments(105, 106);
  EXPECT_THAT(owner.statements.back(), is_statement(playing, 208));
}

TEST_F(PlainLinkTest, PlayheadDoesNotPauseAtTheEndOfALongHold) {
  read_segments(100, 102);
  const auto held = request_path("360p/102.m4s");
  cluster.time.advance(6500ms);
  owner.produced_indexes.insert(102);
  ASSERT_EQ(get_outcome(wait_for_response(held)), "ok");
  cluster.time.advance(3s);
  EXPECT_EQ(owner.statements.back().state, playing);
  cluster.time.advance(2s);
  EXPECT_EQ(owner.statements.back().state, paused);
}

TEST_F(PlainLinkTest, PlayheadStaysWithAHeldRequestUntilItIsAnswered) {
  const auto video = request_path("360p/100.m4s");
  const auto audio = request_path("audio-0/99.m4s");
  cluster.time.advance(2s);
  EXPECT_THAT(owner.statements.back(), is_statement(waiting, 200));
  owner.produced_indexes = {99, 100};
  EXPECT_EQ(get_outcome(wait_for_response(video, immediately)), "ok");
  EXPECT_EQ(get_outcome(wait_for_response(audio, immediately)), "ok");
  EXPECT_THAT(owner.statements.back(), is_statement(waiting, 198));
}

TEST_F(PlainLinkTest, PlayheadLeavesAHeldRequestWhoseClientDisconnects) {
  const std::stop_source connection;
  request_path("360p/100.m4s", connection.get_token());
  request_path("360p/200.m4s");
  connection.request_stop();
  cluster.time.advance(immediately);
  EXPECT_THAT(owner.statements.back(), is_statement(waiting, 400));
}

TEST_F(PlainLinkTest, RetryableRefusalBecomesARedirectAfterTheHold) {
  owner.refusal = Error(ErrorCode::over_capacity, "no encoder is free");
  const auto held = request_path("360p/100.m4s");
  cluster.time.advance(6s);
  EXPECT_FALSE(held.is_ready());
  const HttpResponse response = wait_for_response(held, 2s);
  EXPECT_EQ(response.status, 307);
  EXPECT_EQ(response.headers.at("Location"), "100.m4s");
}

TEST_F(PlainLinkTest, RetryableErrorBeforeTheHoldIsRetried) {
  owner.timeline_refusal = Error(ErrorCode::host_unreachable, "the owner does not answer");
  const auto held = request_path("360p/0.m4s");
  cluster.time.advance(1s);
  owner.timeline_refusal.reset();
  EXPECT_EQ(wait_for_response(held, 500ms).status, 200);
}

TEST_F(PlainLinkTest, RetryDoesNotExtendTheHold) {
  owner.timeline_refusal = Error(ErrorCode::host_unreachable, "the owner does not answer");
  const auto held = request_path("360p/100.m4s");
  cluster.time.advance(5s);
  owner.timeline_refusal.reset();
  EXPECT_EQ(wait_for_response(held, 2500ms).status, 307);
}

TEST_F(PlainLinkTest, ApplesPlayerIsRefusedWithinTheTargetDurationAndNeverRedirected) {
  const HttpHeaders headers{{"user-agent", "AppleCoreMedia/1.0.0.22A3354"}};
  const HttpResponse held =
      wait_for_response(start_request(0, {"GET", viewing.path + "/360p/100.m4s", headers}), 5500ms);
  EXPECT_EQ(held.status, 503);
  EXPECT_FALSE(held.headers.contains("Location"));
  owner.refusal = Error(ErrorCode::source_damaged, "the audio has a hole");
  EXPECT_EQ(send_request(0, {"GET", viewing.path + "/audio-0/100.m4s", headers}), "ok");
}

TEST_F(PlainLinkTest, SurvivesExpiryAndRestartButNotClosing) {
  read_segments(1, 3);
  cluster.time.advance(10min);
  read_segments(3, 5);
  const Statement previous = owner.statements.back();
  restart_host(0);
  read_segments(5, 6);
  EXPECT_TRUE(owner.statements.back().is_newer_than(previous));
  ASSERT_EQ(send_request(0, {"DELETE", viewing.path}), "ok");
  EXPECT_EQ(get_outcome(wait_for_response(request_path("360p/0.m4s"))), "viewing_closed");
}

struct AdaptiveLinkTest : PlainLinkTest {
  AdaptiveLinkTest() {
    viewing = open_viewing(0, {{"plain", true}, {"rendition", "auto"}});
    owner.statements.clear();
  }

  HttpResponse fetch_path(const std::string& path, const HttpHeaders& headers = {}) {
    return wait_for_response(start_request(0, {"GET", viewing.path + "/" + path, headers}));
  }
};

TEST_F(AdaptiveLinkTest, PlaylistsAndInitSegmentsSteerNothing) {
  owner.produced_indexes.insert(init_segment_index.value);
  const HttpResponse master = fetch_path("master.m3u8");
  for (const std::string rendition : {"1080p", "360p"}) {
    EXPECT_THAT(master.body.view(), testing::HasSubstr(rendition + "/index.m3u8\n"));
    for (const char* name : {"/index.m3u8", "/index.m3u8?keyframes=1", "/init.mp4"}) {
      EXPECT_EQ(fetch_path(rendition + name).status, 200) << name;
    }
  }
  EXPECT_THAT(owner.statements, testing::IsEmpty());
}

TEST_F(AdaptiveLinkTest, LibavformatUnderAnyNameGetsOneVariant) {
  const HttpHeaders headers{{"user-agent", "TV/1"}, {"accept", "*/*"}, {"connection", "close"}, {"icy-metadata", "1"}};
  EXPECT_THAT(fetch_path("master.m3u8", headers).body.view(),
              AllOf(testing::HasSubstr("#EXT-X-STREAM-INF"), Not(testing::HasSubstr("360p"))));
}

TEST_F(AdaptiveLinkTest, HeldSubtitleRequestFollowsASwitch) {
  update_film([](FilmRecord& film) {
    film.info.renditions.push_back({.id = RenditionId("subtitles-0"), .kind = RenditionKind::subtitles});
  });
  cluster.time.advance(1s);
  read_segments(100, 105);
  owner.unproduced_rendition = RenditionId("360p");
  const auto subtitles = request_path("subtitles-0/105.vtt");
  cluster.time.advance(100ms);
  owner.produced_indexes.insert(105);
  EXPECT_EQ(get_outcome(wait_for_response(request_path("1080p/105.m4s"), 1s)), "ok");
  EXPECT_EQ(wait_for_response(subtitles).status, 200);
}

TEST_F(AdaptiveLinkTest, SubtitlesOfAKeptFilmNeitherSteerNorWaitForThePicture) {
  update_film([](FilmRecord& film) {
    film.info.renditions.push_back({.id = RenditionId("subtitles-0"), .kind = RenditionKind::subtitles});
    film.was_kept = true;
  });
  cluster.time.advance(1s);
  read_segments(100, 101);
  owner.unproduced_rendition = RenditionId("360p");
  owner.statements.clear();
  for (int index = 100; index < 115; ++index) {
    owner.produced_indexes.insert(index);
    EXPECT_EQ(wait_for_response(request_path(fmt::format("subtitles-0/{}.vtt", index)), immediately).status, 200);
  }
  EXPECT_THAT(owner.statements, testing::IsEmpty());
}

TEST_F(AdaptiveLinkTest, EveryHeldRequestIsRepeatedWhileTheOwnerHasAnotherProfile) {
  update_film([](FilmRecord& film) {
    film.info.renditions.push_back({.id = RenditionId("subtitles-0"), .kind = RenditionKind::subtitles});
    film.was_kept = true;
  });
  cluster.time.advance(1s);
  owner.refusal = Error(ErrorCode::profile_mismatch, "the film has the profile new, not profile");
  for (const char* path : {"subtitles-0/100.vtt", "360p/100.m4s", "360p/keyframe-100.m4s", "360p/init.mp4"}) {
    EXPECT_EQ(fetch_path(path).status, 307) << path;
  }
}

TEST_F(AdaptiveLinkTest, ProbeIsRefusedAndASwitchIsStated) {
  read_segments(100, 115);
  const auto probe = request_path("1080p/105.m4s");
  cluster.time.advance(1s);
  read_segments(115, 116);
  EXPECT_EQ(get_outcome(wait_for_response(probe, immediately)), "not_planned");
  EXPECT_THAT(owner.statements, Each(testing::Field(&Statement::rendition, RenditionId("360p"))));
  owner.produced_indexes.insert(116);
  EXPECT_EQ(get_outcome(wait_for_response(request_path("1080p/116.m4s"), 300ms)), "ok");
  EXPECT_EQ(owner.statements.back().rendition, RenditionId("1080p"));
  EXPECT_EQ(owner.statements.back().needed_from_s, 232);
}

TEST_F(AdaptiveLinkTest, RenditionWithoutCapacityIsRefusedSoThatThePlayerSwitches) {
  owner.refusal = Error(ErrorCode::over_capacity, "no encoder is free", {{"available_renditions", {"360p"}}});
  EXPECT_EQ(wait_for_response(request_path("1080p/100.m4s"), 1500ms).status, 503);
  EXPECT_EQ(fetch_path("1080p/100.m4s", {{"user-agent", "Mozilla/5.0"}}).status, 429);
  EXPECT_EQ(fetch_path("1080p/100.m4s", {{"user-agent", "Lavf/59"}}).status, 307);
}

TEST_F(AdaptiveLinkTest, DamagedSourceIsRefusedSoThatThePlayerSwitches) {
  update_film([](FilmRecord& film) { film.info.renditions.push_back({.id = source_rendition}); });
  cluster.time.advance(1s);
  owner.refusal = Error(ErrorCode::source_damaged, "a frame has an implausible timestamp");
  EXPECT_EQ(fetch_path("source/100.m4s").status, 503);
  EXPECT_EQ(fetch_path("360p/100.m4s").status, 422);
}

TEST_F(AdaptiveLinkTest, PlaylistIsCompressedForAPlayerThatAcceptsIt) {
  const HttpResponse compressed = fetch_path("360p/index.m3u8", {{"accept-encoding", "deflate, gzip"}});
  EXPECT_EQ(compressed.headers.at("Content-Encoding"), "gzip");
  EXPECT_LT(4 * compressed.body.size(), fetch_path("360p/index.m3u8", {{"accept-encoding", "gzip;q=0"}}).body.size());
}

struct IsolatedLinkTest : EdgeTest {
  IsolatedLinkTest() {
    start_hosts(3);
    viewing = open_viewing(0, {{"plain", true}});
    owner.produced_indexes.insert(1);
    cluster.etcd.set_available(false);
    cluster.set_isolated(viewing.hosts[0], true);
    restart_host(viewing.hosts[0]);
  }

  Future<HttpResponse> hold_request(const std::string& path, const std::string& user_agent, Duration duration) {
    auto response = start_request(viewing.hosts[0], {"GET", viewing.path + "/" + path, {{"user-agent", user_agent}}});
    cluster.time.advance(duration);
    EXPECT_FALSE(response.is_ready()) << path;
    return response;
  }

  void end_isolation() {
    cluster.etcd.set_available(true);
    cluster.set_isolated(viewing.hosts[0], false);
  }

  TestViewing viewing;
};

TEST_F(IsolatedLinkTest, HostWithoutTheRevocationsHoldsAndRedirects) {
  for (const std::string path : {"360p/1.m4s", "gap.vtt", "gap.m4s?audio_index=1", "original/film.mkv"}) {
    const HttpResponse response = wait_for_response(hold_request(path, "Lavf/59", 6s), 1100ms);
    ASSERT_EQ(response.status, 307) << path;
    EXPECT_EQ(response.headers.at("Location"),
              path == "360p/1.m4s" ? "1.m4s?redirect_count=1" : path.substr(path.find('/') + 1));
  }
  const auto held = hold_request("360p/1.m4s", "Lavf/59", 2500ms);
  end_isolation();
  EXPECT_EQ(wait_for_response(held, 4s).status, 200);
}

TEST_F(IsolatedLinkTest, FileRequestOfVlcIsRetriedInsteadOfRedirected) {
  const auto held = hold_request("original/film.mkv", "VLC/3", 20s);
  end_isolation();
  // The handler's answer for a link of playlists.
  EXPECT_EQ(get_outcome(wait_for_response(held, 20s)), "not_found");
}

}  // namespace
}  // namespace playhead
