#include <regex>

#include "edge_fleet.hpp"

namespace playhead {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const HttpHeaders unknown;
const HttpHeaders vlc{{"user-agent", "VLC/3.0.21"}};
const HttpHeaders gstreamer{{"user-agent", "GStreamer souphttpsrc 1.22"}};
const HttpHeaders ffmpeg{{"user-agent", "Lavf/59"}};
const HttpHeaders script{{"user-agent", "Mozilla/5.0 Chrome/140"}};
const HttpHeaders chromium{{"user-agent", "Mozilla/5.0 Chrome/140"}, {"accept-encoding", "identity;q=1, *;q=0"}};

struct LinkOfferTest : EdgeTest {
  LinkOfferTest() {
    start_hosts(3);
    link = open_viewing(0, {{"plain", true}, {"rendition", "auto"}});
  }

  void add_tracks(const std::vector<Rendition>& tracks) {
    update_film([&](FilmRecord& film) {
      for (const Rendition& track : tracks) {
        (track.is_alternate_audio() ? film.info.alternate_audio : film.info.renditions).push_back(track);
      }
    });
    cluster.time.advance(1s);
  }

  void add_source(const std::string& codecs, std::int64_t bits_per_second) {
    add_tracks({{.id = source_rendition, .bits_per_second = bits_per_second, .codecs = codecs}});
  }

  HttpResponse fetch_path(const std::string& path, const HttpHeaders& player) {
    return wait_for_response(start_request(link.hosts.at(0), {"GET", link.path + "/" + path, player}));
  }

  std::string fetch_text(const std::string& path, const HttpHeaders& player) {
    return std::string(fetch_path(path, player).body.view());
  }

  /// Returns the videos of the first pathway.
  std::vector<std::string> list_videos(const HttpHeaders& player) {
    const std::string text = fetch_text("master.m3u8", player);
    const std::regex variant(R"(\n(\w+)/index)");
    return {std::sregex_token_iterator(text.begin(), text.end(), variant, 1), std::sregex_token_iterator()};
  }

  void fill_encoders(const std::vector<std::string>& available) {
    owner.refusal = Error(ErrorCode::over_capacity, "no encoder is free", {{"available_renditions", available}});
  }

  TestViewing link;
};

TEST_F(LinkOfferTest, PlayerThatSwitchesByEntryNumberGetsOnlyTheSourceIfThatReplacesTheHighestTranscode) {
  add_source("avc1.640028", 3'000'000);
  EXPECT_THAT(list_videos(script), ElementsAre("source", "360p"));
  EXPECT_THAT(list_videos(vlc), ElementsAre("source"));
  EXPECT_THAT(list_videos(chromium), ElementsAre("source"));
}

TEST_F(LinkOfferTest, VlcGetsOnlyTheLadderOtherwise) {
  add_source("avc1.640028", 9'000'000);
  EXPECT_THAT(list_videos(vlc), ElementsAre("360p", "1080p"));
}

TEST_F(LinkOfferTest, OnlyAPlayerThatKeepsToOneCodecGetsTwo) {
  add_source("hvc1.1.6.L120", 9'000'000);
  EXPECT_THAT(list_videos(script), ElementsAre("360p", "source", "1080p"));
  for (const HttpHeaders& player : {gstreamer, chromium, unknown}) {
    EXPECT_THAT(list_videos(player), ElementsAre("360p", "1080p"));
  }
}

TEST_F(LinkOfferTest, OnlyAPlayerWithContentSteeringGetsPathways) {
  EXPECT_THAT(fetch_text("master.m3u8", script), HasSubstr("PATHWAY-ID"));
  for (const HttpHeaders& player : {gstreamer, chromium, vlc, unknown}) {
    EXPECT_THAT(fetch_text("master.m3u8", player), AllOf(HasSubstr("360p/"), Not(HasSubstr("http://"))));
  }
}

TEST_F(LinkOfferTest, FullHostRefusesOnlyAPlayerThatHasALowerVariantAndSurvivesTheRefusal) {
  add_source("hvc1.1.6.L120", 500'000);
  fill_encoders({"source"});
  EXPECT_EQ(fetch_path("1080p/100.m4s", script).status, 200);
  fill_encoders({"1080p", "source"});
  EXPECT_EQ(fetch_path("360p/100.m4s", unknown).status, 307);
  fill_encoders({"360p"});
  EXPECT_EQ(fetch_path("1080p/100.m4s", script).status, 429);
  EXPECT_EQ(fetch_path("1080p/100.m4s", {{"user-agent", "Mozilla/5.0 Chrome/140"}, {"range", "bytes=0-"}}).status, 200);
  EXPECT_EQ(fetch_path("1080p/100.m4s", gstreamer).status, 307);
}

TEST_F(LinkOfferTest, ScriptGetsABodyAfterOneHoldAndProgressWithinShakasStallTimeout) {
  fill_encoders({});
  const HttpResponse response = fetch_path("360p/100.m4s", script);
  ASSERT_TRUE(response.stream);
  std::string body;
  const auto write = [](std::string* output, Bytes part) -> Task<> {
    output->append(part.view());
    co_return;
  };
  const auto written =
      start_task(cluster.get_host(link.hosts.at(0)).loop, response.stream->write_parts(std::bind_front(write, &body)));
  for (int period = 0; period < 10; ++period) {
    cluster.time.advance(4s);
    EXPECT_GT(std::exchange(body, "").size(), 16'384);
  }
  owner.produced_indexes.insert(100);
  cluster.time.advance(1s);
  written.get_result();
  EXPECT_THAT(body, testing::EndsWith(fetch_text("360p/100.m4s", script)));
}

TEST_F(LinkOfferTest, SoundThatIsRequestedBeforeThePictureStartsNoVideoEncoder) {
  add_source("avc1.640028", 9'000'000);
  owner.produced_indexes.insert(100);
  ASSERT_EQ(fetch_path("audio-0/100.m4s", vlc).status, 200);
  ASSERT_THAT(owner.statements, Not(testing::IsEmpty()));
  EXPECT_THAT(owner.statements, Each(testing::Field(&Statement::rendition, source_rendition)));
}

TEST_F(LinkOfferTest, RetiringHostRedirectsSoThatLibavformatStaysAway) {
  const int home = link.hosts.at(0);
  cluster.run_task(home, cluster.get_host(home).cluster.begin_drain());
  cluster.time.advance(1s);
  EXPECT_THAT(fetch_path("master.m3u8", ffmpeg).headers.at("Location"), testing::EndsWith("?redirected=true"));
}

TEST_F(LinkOfferTest, PlaylistsOfGStreamerBeginAtThePosition) {
  EXPECT_THAT(fetch_text("master.m3u8?start_ms=40000", gstreamer), HasSubstr("\n360p/index.m3u8?start_ms=40000\n"));
}

TEST_F(LinkOfferTest, ChosenAudioTrackIsTheFirst) {
  add_tracks({{.id = RenditionId("audio-1"), .kind = RenditionKind::audio, .codecs = "mp4a.40.2"}});
  const std::string text = fetch_text("master.m3u8?default_audio=audio-1", script);
  EXPECT_LT(text.find("audio-1/"), text.find("audio-0/"));
}

TEST_F(LinkOfferTest, FilmWithoutSourceHasASurroundGroup) {
  add_tracks({{.id = RenditionId("audio-0-source"),
               .kind = RenditionKind::audio,
               .codecs = "ac-3",
               .channel_count = 6,
               .stereo_rendition = RenditionId("audio-0")}});
  EXPECT_THAT(fetch_text("master.m3u8", unknown), HasSubstr("AUDIO=\"SURROUND\"\n360p/"));
}

TEST_F(LinkOfferTest, VlcAndMpvAreToldWhichTextTrackToShow) {
  add_tracks({{.id = RenditionId("subtitles-0"), .kind = RenditionKind::subtitles, .language = "eng"},
              {.id = RenditionId("subtitles-1"), .kind = RenditionKind::subtitles, .language = "ger"},
              {.id = RenditionId("subtitles-2"), .kind = RenditionKind::subtitles, .language = "ger"}});
  const std::string path = "master.m3u8?default_subtitles=subtitles-2";
  EXPECT_THAT(fetch_text(path, vlc),
              AllOf(HasSubstr("#EXTVLCOPT:sub-language=de\n"), HasSubstr(path + "&selected=true\n")));
  EXPECT_THAT(fetch_text(path + "&selected=true", vlc),
              AllOf(HasSubstr("subtitles-0/"), Not(HasSubstr("subtitles-1/")), HasSubstr("subtitles-2/")));
  EXPECT_THAT(fetch_text(path, ffmpeg), AllOf(HasSubstr("subtitles-1/cues-$Number$.m4s?default=false\""),
                                              HasSubstr("subtitles-2/cues-$Number$.m4s\"")));
}

}  // namespace
}  // namespace playhead
