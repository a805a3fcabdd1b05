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

TEST(PlaylistTest, MasterGroupsTracksUnderUniqueNames) {
  EXPECT_THAT(format_master_playlist(make_film_info("fra"), std::nullopt),
              AllOf(HasSubstr(R"(TYPE=AUDIO,GROUP-ID="AUDIO",NAME="fra",LANGUAGE="fra",DEFAULT=YES)"),
                    HasSubstr(R"x(NAME="fra (audio-1)",DEFAULT=NO,AUTOSELECT=YES,URI="audio-1/index.m3u8")x"),
                    HasSubstr(R"(TYPE=SUBTITLES,GROUP-ID="SUBTITLES",NAME="subtitles-0")"),
                    HasSubstr(R"(BANDWIDTH=928000,CODECS="avc1.64001e,mp4a.40.2",RESOLUTION=640x360,FRAME-RATE=23.976,)"
                              "AUDIO=\"AUDIO\",SUBTITLES=\"SUBTITLES\"\n360p/index.m3u8\n")));
}

TEST(PlaylistTest, MasterOfASilentFilmNamesNoGroup) {
  FilmInfo info = make_film_info("");
  info.renditions.resize(1);
  EXPECT_THAT(format_master_playlist(info, std::nullopt),
              HasSubstr("CODECS=\"avc1.64001e\",RESOLUTION=640x360,FRAME-RATE=23.976\n"));
}

TEST(PlaylistTest, TrackTextStaysText) {
  const FilmInfo info = make_film_info("日本\",URI=\"<{$x}\r\n#EXT");
  EXPECT_THAT(format_master_playlist(info, std::nullopt),
              HasSubstr(R"(NAME="日本',URI='<($x)  #EXT",LANGUAGE="日本',URI='<($x)  #EXT",)"));
  EXPECT_THAT(format_dash_manifest(info, RenditionId("360p")),
              HasSubstr(R"(lang="日本&apos;,URI=&apos;&lt;($x)  #EXT">)"));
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
