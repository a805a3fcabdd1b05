#include <thread>

#include "member_fixture.hpp"

namespace playhead {
namespace {

using testing::ElementsAre;

struct ProgressTest : MemberTest {
  double get_position_s(int number) { return get_progress(number, ada).at("position_s"); }

  void set_progress(const std::string& film, const Json& body) {
    call_json(0, ada, "PUT", "/v1/me/films/" + film, body);
  }

  std::vector<std::string> list_titles(const std::string& target) {
    std::vector<std::string> titles;
    for (const Json page = call_json(0, ada, "GET", target); const Json& item : page.at("items")) {
      titles.push_back(item.at("title"));
    }
    return titles;
  }

  void add_series() {
    for (const int episode : {10, 2, 1}) {
      add_film(fmt::format("e{}", episode), fmt::format("Show S01E{}", episode));
    }
    add_film("s2", "show S02E01");
  }
};

TEST_F(ProgressTest, APositionSurvivesTheSiteOfItsViewingWithoutAWriteToEtcd) {
  cluster.site_count = 3;
  start_hosts(9);
  cluster.time.advance(1min);
  TestViewing viewing = open_as(ada, false);
  const std::int64_t revision = cluster.etcd.get_revision();
  play({&viewing}, 100s);
  EXPECT_EQ(cluster.etcd.get_revision(), revision);
  const int site = viewing.hosts[0] % 3;
  for (const int number : {site, site + 3, site + 6}) {
    kill_host(number);
  }
  cluster.time.advance(5s);
  EXPECT_NEAR(get_position_s((site + 1) % 3), 97.5, 2.6);
  EXPECT_EQ(get_progress((site + 1) % 3, bob).at("position_s"), 0);
}

TEST_F(ProgressTest, ACloseStopsTheClockAndAnOpenedViewingChangesNothing) {
  start_hosts(3);
  TestViewing viewing = open_as(ada, false);
  play({&viewing}, 20s);
  ASSERT_EQ(send_request(viewing.hosts[0], {"DELETE", viewing.path}), "ok");
  EXPECT_NEAR(get_position_s(viewing.hosts[0]), 20, 0.1);
  TestViewing unplayed = open_as(ada, false);
  unplayed.statement.state = PlaybackState::paused;
  ASSERT_EQ(send_statement(unplayed, unplayed.hosts[0]), "ok");
  cluster.time.advance(1s);
  EXPECT_NEAR(get_position_s(viewing.hosts[1]), 20, 0.1);
}

TEST_F(ProgressTest, APausedViewingDoesNotOverwriteAnother) {
  start_hosts(3);
  TestViewing paused = open_as(ada, false);
  play({&paused}, 10s);
  paused.statement.state = PlaybackState::paused;
  for (int heartbeat = 0; heartbeat < 3; ++heartbeat) {
    ASSERT_EQ(send_statement(paused, paused.hosts[0]), "ok");
    cluster.time.advance(5s);
    if (heartbeat == 0) {
      // Timestamps come from the real clock, ahead of which a host gets by 1 ms for each position in virtual time.
      std::this_thread::sleep_for(50ms);
      set_progress("film", {{"position_s", 300}});
    }
  }
  EXPECT_EQ(get_position_s(paused.hosts[0]), 300);
}

TEST_F(ProgressTest, ALinkThatReadsFarAheadRecordsThePictureFromAnyHost) {
  start_hosts(3);
  const TestViewing link = open_as(ada, true);
  for (int index = 100; index < 180; ++index) {
    owner.produced_indexes.insert(index);
    ASSERT_EQ(send_request(index % 3, {"GET", fmt::format("{}/360p/{}.m4s", link.path, index)}), "ok");
    cluster.time.advance(index < 160 ? 0s : 2s);
  }
  cluster.time.advance(5min);
  EXPECT_NEAR(get_position_s(1), 240, 3);
}

TEST_F(ProgressTest, ALinksBufferIsNoSeekForItsNextHome) {
  start_hosts(3);
  const TestViewing link = open_as(ada, true);
  const int other = (link.hosts[0] + 1) % 3;
  for (int index = 100; index < 200; ++index) {
    if (index == 180) {
      kill_host(link.hosts[0]);
    }
    owner.produced_indexes.insert(index);
    ASSERT_EQ(send_request(other, {"GET", fmt::format("{}/360p/{}.m4s", link.path, index)}), "ok");
    cluster.time.advance(index < 160 ? 0s : 2s);
  }
  EXPECT_NEAR(get_position_s(other), 280, 10);
}

TEST_F(ProgressTest, TheCreditsMarkAFilmAsWatched) {
  start_hosts(1);
  TestViewing viewing = open_as(ada, false);
  viewing.statement.position_s = 560;
  play({&viewing}, 5s);
  EXPECT_THAT(list_titles("/v1/me/continue"), ElementsAre("film"));
  play({&viewing}, 15s);
  EXPECT_EQ(get_progress(0, ada).at("is_watched"), true);
  EXPECT_EQ(get_position_s(0), 0);
  EXPECT_THAT(list_titles("/v1/me/continue"), ElementsAre());
}

TEST_F(ProgressTest, ABrowsersOldPositionNeverReplacesTheFleets) {
  start_hosts(1);
  set_progress("film", {{"position_s", 50}, {"only_if_absent", true}});
  EXPECT_EQ(get_position_s(0), 50);
  set_progress("film", {{"position_s", 7}});
  set_progress("film", {{"position_s", 100}, {"only_if_absent", true}});
  EXPECT_EQ(get_position_s(0), 7);
}

TEST_F(ProgressTest, RefusesBadInputAndTokensWithoutAName) {
  start_hosts(1);
  for (const Json& body : {Json::object(), Json{{"position_s", -1}}, Json{{"position_s", 700}},
                           Json{{"audio_track", "360p"}}, Json{{"audio_track", "off"}}, Json{{"is_watched", 1}}}) {
    EXPECT_EQ(call(0, ada, "PUT", "/v1/me/films/film", body).status, 400) << body;
  }
  EXPECT_EQ(call(0, ada, "PUT", "/v1/me/films/other", {{"position_s", 1}}).status, 404);
  EXPECT_EQ(call(0, viewer_token, "PUT", "/v1/me/films/film", {{"position_s", 1}}).status, 403);
  EXPECT_EQ(get_progress(0, viewer_token).at("position_s"), 0);
  EXPECT_EQ(call(0, ada, "GET", "/v1/titles?order=best").status, 400);
}

TEST_F(ProgressTest, AChosenLanguageAppliesToOtherFilms) {
  start_hosts(1);
  add_film("first", "First", {"eng", "fre"});
  add_film("second", "Second", {"ger", "eng", "fr-CA"});
  add_film("third", "Third", {"jpn"});
  set_progress("first", {{"audio_track", "audio-1"}, {"subtitle_track", "subtitles-0"}});
  const Json second = get_progress(0, ada, "second");
  EXPECT_EQ(second.at("audio_track"), "audio-2");
  EXPECT_EQ(second.at("subtitle_track"), "subtitles-1");
  EXPECT_EQ(get_progress(0, ada, "third").at("audio_track"), nullptr);
  set_progress("second", {{"audio_track", "audio-0"}, {"subtitle_track", "off"}});
  EXPECT_EQ(get_progress(0, ada, "first").at("audio_track"), "audio-1");
  EXPECT_EQ(get_progress(0, ada, "third").at("subtitle_track"), "off");
  EXPECT_EQ(call_json(0, ada, "GET", "/v1/me").at("audio_language"), "de");
}

TEST_F(ProgressTest, SeriesAreGroupedAndInNumericOrder) {
  start_hosts(1);
  add_series();
  add_film("r10", "Rocky 10");
  add_film("r2", "Rocky 2");
  EXPECT_THAT(list_titles("/v1/titles"), ElementsAre("film", "Rocky 2", "Rocky 10", "Show"));
  EXPECT_THAT(list_titles("/v1/titles?order=added&limit=3"), ElementsAre("Rocky 2", "Rocky 10", "Show"));
  EXPECT_THAT(list_titles("/v1/titles?kind=series"), ElementsAre("Show"));
  EXPECT_THAT(list_titles("/v1/titles?query=show+s02"), ElementsAre("show S02E01"));
  const std::string series = "/v1/series/" + get_progress(0, ada, "e1").at("series_id").get<std::string>();
  EXPECT_THAT(list_titles(series), ElementsAre("Show S01E1", "Show S01E2", "Show S01E10", "show S02E01"));
  EXPECT_EQ(get_progress(0, ada, "e2").at("next_episode").at("film_id"), "e10");
  EXPECT_EQ(get_progress(0, ada, "s2").at("next_episode"), nullptr);
  cluster.remove_film(0, "e10");
  EXPECT_EQ(get_progress(0, ada, "e2").at("next_episode").at("film_id"), "s2");
}

TEST_F(ProgressTest, SeriesWithOneNameAndDifferentIdsStayApart) {
  start_hosts(1);
  const auto add_episode = [this](const std::string& id, const std::string& title, const Json& patch) {
    add_film(id, title);
    ASSERT_EQ(call_admin(0, {"PATCH", "/v1/films/" + id, {}, patch.dump()}).status, 200);
  };
  add_episode("old1", "Office S01E01", {{"external_ids", {{"tvdb", "1"}}}});
  const Json series_id = get_progress(0, ada, "old1").at("series_id");
  add_episode("new1", "Office S01E01", {{"year", 2005}, {"external_ids", {{"tvdb", "2"}}}});
  add_episode("new2", "Office S01E02", {{"external_ids", {{"imdb", "tt2"}, {"tvdb", "2"}}}});
  add_film("old3", "Office S01E03");
  EXPECT_THAT(list_titles("/v1/titles?kind=series"), ElementsAre("Office", "Office (2005)"));
  EXPECT_EQ(get_progress(0, ada, "old1").at("series_id"), series_id);
  EXPECT_EQ(get_progress(0, ada, "old1").at("next_episode").at("film_id"), "old3");
  EXPECT_EQ(get_progress(0, ada, "new1").at("next_episode").at("film_id"), "new2");
}

TEST_F(ProgressTest, TheListFollowsEachChangeOfATitleOrOfItsMetadata) {
  start_hosts(1);
  for (const char* title : {"B", "H", "D"}) {
    add_film(title, title);
    list_titles("/v1/titles");
  }
  const auto edit_film = [this](const std::string& film, const Json& body) {
    EXPECT_EQ(call_admin(0, {"PATCH", "/v1/films/" + film, {}, body.dump()}).status, 200);
    return list_titles("/v1/titles");
  };
  EXPECT_THAT(edit_film("H", {{"title", "A"}}), ElementsAre("A", "B", "D", "film"));
  EXPECT_THAT(edit_film("B", {{"series", "E"}, {"episode", 1}}), ElementsAre("A", "D", "E", "film"));
  EXPECT_THAT(edit_film("B", {{"series", "C"}}), ElementsAre("A", "C", "D", "film"));
  EXPECT_THAT(edit_film("B", {{"series", nullptr}, {"episode", nullptr}}), ElementsAre("A", "B", "D", "film"));
}

TEST_F(ProgressTest, ContinueWatchingHasOneEpisodeOfASeriesAndTheLatestFirst) {
  start_hosts(1);
  add_series();
  set_progress("e1", {{"position_s", 100}});
  set_progress("film", {{"position_s", 100}});
  EXPECT_THAT(list_titles("/v1/me/continue"), ElementsAre("film", "Show S01E1"));
  set_progress("e2", {{"is_watched", true}});
  EXPECT_THAT(list_titles("/v1/me/continue"), ElementsAre("Show S01E10", "film"));
  const std::string series = "/v1/series/" + get_progress(0, ada, "e1").at("series_id").get<std::string>();
  EXPECT_EQ(call_json(0, ada, "GET", series).at("next_film_id"), "e10");
  EXPECT_EQ(call_json(0, bob, "GET", series).at("next_film_id"), "e1");
  set_progress("e10", {{"position_s", 0}});
  EXPECT_THAT(list_titles("/v1/me/continue"), ElementsAre("film"));
}

TEST_F(ProgressTest, AnEpisodeThatWasOnlyOpenedDoesNotMoveItsSeries) {
  start_hosts(1);
  add_series();
  set_progress("e10", {{"position_s", 200}});
  set_progress("e1", {{"position_s", 1}});
  EXPECT_THAT(list_titles("/v1/me/continue"), ElementsAre("Show S01E10"));
  set_progress("e1", {{"position_s", 30}});
  EXPECT_THAT(list_titles("/v1/me/continue"), ElementsAre("Show S01E1"));
}

TEST_F(ProgressTest, ATokenForOneFilmListsOnlyThat) {
  start_hosts(1);
  add_series();
  set_progress("film", {{"position_s", 100}});
  ada = issue_token(secrets, {.role = Role::viewer, .film = FilmId("e1"), .subject = "ada"}, 1h);
  EXPECT_THAT(list_titles("/v1/titles"), ElementsAre("Show S01E1"));
  EXPECT_THAT(list_titles("/v1/me/continue"), ElementsAre());
  EXPECT_EQ(get_progress(0, ada, "e1").at("next_episode"), nullptr);
  EXPECT_EQ(call(0, ada, "GET", "/v1/me/films/film").status, 403);
  EXPECT_EQ(call(0, ada, "POST", "/v1/me/devices").status, 403);
}

TEST_F(ProgressTest, TheNewestStreamsOfAMemberStayWithinTheLimit) {
  options.max_streams_per_member = 2;
  start_hosts(5);
  TestViewing first = open_as(ada, false);
  TestViewing second = open_as(ada, false);
  TestViewing third = open_as(ada, false);
  TestViewing other = open_as(bob, false);
  play({&first, &other}, 10s);
  EXPECT_THAT(play({&first, &second, &other}, 20s), ElementsAre("ok", "ok", "ok"));
  EXPECT_THAT(play({&first, &second, &third, &other}, 15s), ElementsAre("stream_limit", "ok", "ok", "ok"));
  EXPECT_THAT(play({&second, &third}, 40s), ElementsAre("ok", "ok"));
}

TEST_F(ProgressTest, ADisplacedLinkIsRefusedByEveryHost) {
  options.max_streams_per_member = 1;
  start_hosts(3);
  const std::array links{open_as(ada, true), open_as(ada, true)};
  const auto read_segment = [&](int link, int index) {
    owner.produced_indexes.insert(index);
    return try_request(index % 3, {"GET", fmt::format("{}/360p/{}.m4s", links.at(link).path, index)});
  };
  std::vector<std::string> outcomes;
  for (int index = 0; index < 25; ++index) {
    outcomes.push_back(read_segment(0, index));
    ASSERT_EQ(index < 10 ? "ok" : read_segment(1, index), "ok");
    cluster.time.advance(2s);
  }
  EXPECT_THAT(std::vector(outcomes.begin(), outcomes.begin() + 12), testing::Each("ok"));
  EXPECT_THAT(std::vector(outcomes.end() - 3, outcomes.end()), testing::Each("stream_limit"));
}

TEST_F(ProgressTest, AStreamThatHasStoppedDisplacesNoOther) {
  options.max_streams_per_member = 2;
  start_hosts(3);
  TestViewing first = open_as(ada, false);
  TestViewing abandoned = open_as(ada, false);
  TestViewing third = open_as(ada, false);
  play({&first}, 10s);
  play({&first, &abandoned}, 10s);
  EXPECT_THAT(play({&first, &third}, 15s), ElementsAre("ok", "ok"));
}

}  // namespace
}  // namespace playhead
