#include "media/playlist.hpp"

#include <gmock/gmock.h>

namespace playhead {
namespace {

using testing::HasSubstr;

FilmInfo make_film_info(const std::string& track_text) {
  return {{24000, 1001, 100},
          {{RenditionId("360p"), RenditionKind::video, 800'000, "avc1.64001e", 640, 360},
           {RenditionId("audio-0"), RenditionKind::audio, 128'000, "mp4a.40.2", 0, 0, track_text, track_text, true},
           {RenditionId("audio-1"), RenditionKind::audio, 96'000, "mp4a.40.2", 0, 0, "", track_text},
           {RenditionId("subtitles-0"), RenditionKind::subtitles}}};
}

TEST(PlaylistTest, MasterStatesPeakAndMeanRates) {
  EXPECT_THAT(format_master_playlist(make_film_info("fra"), std::nullopt),
              HasSubstr(R"(:BANDWIDTH=1307200,AVERAGE-BANDWIDTH=928000,CODECS="avc1.64001e,mp4a.40.2",)"
                        "RESOLUTION=640x360,FRAME-RATE=23.976,CLOSED-CAPTIONS=NONE,"
                        "AUDIO=\"AUDIO\",SUBTITLES=\"SUBTITLES\"\n360p/index.m3u8\n"));
}

TEST(PlaylistTest, PlainLinkOfTheSourceListsKeyframeIntervalsFromItsStart) {
  Timeline timeline{.frame_count = 24 * 15};
  timeline.set_cuts({{0, 48, 96, 168, 240, 312}, {SegmentIndex(0), SegmentIndex(2), SegmentIndex(5)}});
  const PlainListing plain{RenditionId("source"), 8};
  EXPECT_THAT(format_media_playlist(timeline, RenditionKind::video, plain),
              AllOf(HasSubstr("TARGETDURATION:9\n"), HasSubstr("#EXTINF:9.000000,\ninterval-1.m4s\n"),
                    HasSubstr("#EXTINF:2.000000,\ninterval-2.m4s\n#EXT-X-ENDLIST"), Not(HasSubstr("interval-0"))));
  EXPECT_THAT(format_media_playlist(timeline, RenditionKind::audio, plain),
              AllOf(HasSubstr("TARGETDURATION:9\n"), HasSubstr("init.mp4\"\n#EXTINF:3.000000,\n2.m4s\n")));
}

TEST(PlaylistTest, TracksHaveDistinctNamesLanguageTagsAndFlags) {
  FilmInfo info = make_film_info("");
  for (Rendition track : std::vector<Rendition>{{.language = "eng"},
                                                {.language = "eng", .is_default = true},
                                                {.language = "eng", .is_forced = true},
                                                {.language = "ger", .name = "Deutsch", .is_hearing_impaired = true},
                                                {.language = "fre", .name = "Signs"}}) {
    track.kind = RenditionKind::subtitles;
    track.id = RenditionId(fmt::format("track-{}", info.renditions.size()));
    info.renditions.push_back(track);
  }
  EXPECT_THAT(
      format_master_playlist(info, std::nullopt),
      AllOf(HasSubstr(R"(NAME="Audio",DEFAULT=YES,AUTOSELECT=YES,CHANNELS="2",URI="audio-0/index.m3u8")"),
            HasSubstr(R"(NAME="Audio 2",DEFAULT=NO,AUTOSELECT=NO,)"), HasSubstr(R"(NAME="Subtitles",)"),
            HasSubstr(R"(NAME="English",LANGUAGE="en",DEFAULT=NO,AUTOSELECT=NO,)"),
            HasSubstr(R"(NAME="English 2",LANGUAGE="en",DEFAULT=YES,AUTOSELECT=YES,)"),
            HasSubstr(R"x(NAME="English (Forced)",LANGUAGE="en",FORCED=YES,DEFAULT=NO,AUTOSELECT=YES,)x"),
            HasSubstr(R"x(NAME="Deutsch (SDH)",LANGUAGE="de",CHARACTERISTICS="public.accessibility.transcribes)x"),
            HasSubstr(R"x(NAME="French (Signs)",LANGUAGE="fr",)x")));
}

TEST(PlaylistTest, OnlyTheLibraryIsOfferedBitmapSubtitles) {
  FilmInfo info = make_film_info("");
  info.renditions.back().is_bitmap = true;
  EXPECT_THAT(format_master_playlist(info, std::nullopt), HasSubstr("subtitles-0"));
  EXPECT_THAT(format_master_playlist(info, RenditionId("360p")), Not(HasSubstr("SUBTITLES")));
}

TEST(PlaylistTest, MasterOfASilentFilmNamesNoGroup) {
  FilmInfo info = make_film_info("");
  info.renditions.resize(1);
  EXPECT_THAT(format_master_playlist(info, std::nullopt),
              HasSubstr("CODECS=\"avc1.64001e\",RESOLUTION=640x360,FRAME-RATE=23.976,CLOSED-CAPTIONS=NONE\n"));
}

TEST(PlaylistTest, TrackTextStaysText) {
  const FilmInfo info = make_film_info("日本\",URI=\"<{$x}\r\n#EXT");
  EXPECT_THAT(format_master_playlist(info, std::nullopt), HasSubstr(R"(NAME="日本',URI='<($x)  #EXT",DEFAULT=YES,)"));
  EXPECT_THAT(format_dash_manifest(info, {RenditionId("360p")}), HasSubstr(R"(lang="und">)"));
}

TEST(PlaylistTest, MediaPlaylistListsExactDurations) {
  const Timeline timeline = make_film_info("").timeline;
  EXPECT_THAT(format_media_playlist(timeline, RenditionKind::video),
              testing::EndsWith("#EXT-X-MAP:URI=\"init.mp4\"\n#EXTINF:2.002000,\n0.m4s\n#EXTINF:2.002000,\n1.m4s\n"
                                "#EXTINF:0.166833,\n2.m4s\n#EXT-X-ENDLIST\n"));
  EXPECT_THAT(format_media_playlist(timeline, RenditionKind::subtitles), HasSubstr("VOD\n#EXTINF:2.002000,\n0.vtt\n"));
}

}  // namespace
}  // namespace playhead
