#include "media/playlist.hpp"

#include <set>

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "media/dash_manifest.hpp"
#include "media/dash_subtitles.hpp"
#include "media/ladder.hpp"
#include "media/link_variants.hpp"
#include "media/master_playlist.hpp"
#include "media/mp4_fragment.hpp"
#include "media/webvtt_cues.hpp"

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
  EXPECT_THAT(format_master_playlist(make_film_info("fra")),
              HasSubstr(R"(:BANDWIDTH=1307200,AVERAGE-BANDWIDTH=928000,CODECS="avc1.64001e,mp4a.40.2",)"
                        "RESOLUTION=640x360,VIDEO-RANGE=SDR,FRAME-RATE=23.976,CLOSED-CAPTIONS=NONE,"
                        "AUDIO=\"AUDIO\",SUBTITLES=\"SUBTITLES\"\n360p/index.m3u8\n"));
}

TEST(PlaylistTest, PlainLinkOfTheSourceListsKeyframeIntervalsFromItsStart) {
  Timeline timeline{.frame_count = 24 * 15};
  timeline.set_cuts({{0, 48, 96, 168, 240, 312}, {SegmentIndex(0), SegmentIndex(2), SegmentIndex(5)}});
  const PlainListing plain{true, 8};
  EXPECT_THAT(format_media_playlist(timeline, {source_rendition}, plain),
              AllOf(HasSubstr("TARGETDURATION:9\n"), HasSubstr("#EXTINF:9.000000,\ninterval-1.m4s\n"),
                    HasSubstr("#EXTINF:2.000000,\ninterval-2.m4s\n#EXT-X-ENDLIST"), Not(HasSubstr("interval-0"))));
  EXPECT_THAT(format_media_playlist(timeline, {.kind = RenditionKind::audio}, plain),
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
      format_master_playlist(info),
      AllOf(
          HasSubstr(R"(NAME="Audio",LANGUAGE="und",DEFAULT=YES,AUTOSELECT=YES,CHANNELS="2",URI="audio-0/index.m3u8")"),
          HasSubstr(R"(NAME="Audio 2",LANGUAGE="und",DEFAULT=NO,AUTOSELECT=NO,)"), HasSubstr(R"(NAME="Subtitles",)"),
          HasSubstr(R"(NAME="English",LANGUAGE="en",DEFAULT=NO,AUTOSELECT=NO,)"),
          HasSubstr(R"(NAME="English 2",LANGUAGE="en",DEFAULT=YES,AUTOSELECT=YES,)"),
          HasSubstr(R"x(NAME="English (Forced)",LANGUAGE="en",FORCED=YES,DEFAULT=NO,AUTOSELECT=YES,)x"),
          HasSubstr(R"x(NAME="Deutsch (SDH)",LANGUAGE="de",CHARACTERISTICS="public.accessibility.transcribes)x"),
          HasSubstr(R"x(NAME="French (Signs)",LANGUAGE="fr",)x")));
}

TEST(PlaylistTest, OnlyTheLibraryIsOfferedBitmapSubtitles) {
  FilmInfo info = make_film_info("");
  info.renditions.back().is_bitmap = true;
  EXPECT_THAT(format_master_playlist(info), HasSubstr("subtitles-0"));
  EXPECT_THAT(format_master_playlist(info, {{RenditionId("360p")}}), Not(HasSubstr("SUBTITLES")));
}

TEST(PlaylistTest, MasterOfASilentFilmNamesNoGroup) {
  FilmInfo info = make_film_info("");
  info.renditions.resize(1);
  EXPECT_THAT(
      format_master_playlist(info),
      HasSubstr("CODECS=\"avc1.64001e\",RESOLUTION=640x360,VIDEO-RANGE=SDR,FRAME-RATE=23.976,CLOSED-CAPTIONS=NONE\n"));
}

TEST(PlaylistTest, TrackTextStaysText) {
  const FilmInfo info = make_film_info("日本\",URI=\"<{$x}\r\n#EXT");
  EXPECT_THAT(format_master_playlist(info), HasSubstr(R"(NAME="日本',URI='<($x)  #EXT",LANGUAGE="und",DEFAULT=YES,)"));
  EXPECT_THAT(format_dash_manifest(info, RenditionId("360p"), {}), HasSubstr(R"(lang="und">)"));
}

TEST(PlaylistTest, MediaPlaylistListsExactDurations) {
  const Timeline timeline = make_film_info("").timeline;
  EXPECT_THAT(format_media_playlist(timeline, {}),
              testing::EndsWith("#EXT-X-MAP:URI=\"init.mp4\"\n#EXTINF:2.002000,\n0.m4s\n#EXTINF:2.002000,\n1.m4s\n"
                                "#EXTINF:0.166833,\n2.m4s\n#EXT-X-ENDLIST\n"));
  EXPECT_THAT(format_media_playlist(timeline, {.kind = RenditionKind::subtitles}),
              HasSubstr("VOD\n#EXTINF:2.002000,\n0.vtt\n"));
}

std::string list_link_videos_beside(std::int64_t bits_per_second, const std::string& codecs,
                                    std::int64_t peak_bits_per_second = 0) {
  FilmInfo info{{}, build_video_ladder(1920, 1080)};
  info.renditions.push_back({source_rendition, RenditionKind::video, bits_per_second, codecs});
  info.renditions.back().peak_bits_per_second = peak_bits_per_second;
  std::string names = choose_single_video(info, auto_rendition).value + ":";
  for (const RenditionId& id : list_link_videos(info)) {
    names += " " + id.value;
  }
  return names;
}

TEST(PlaylistTest, AdaptiveLinkOmitsTranscodesThatTheSourceReplaces) {
  EXPECT_EQ(list_link_videos_beside(3'300'000, "avc1.640028"), "source: source 720p 480p 360p");
  EXPECT_EQ(list_link_videos_beside(8'000'000, "avc1.640028"), "1080p: 720p source 1080p 480p 360p");
  EXPECT_EQ(list_link_videos_beside(2'000'000, "hvc1.1.6.L120.90"), "1080p: 720p 1080p source 480p 360p");
}

TEST(PlaylistTest, AdaptiveLinkOmitsTranscodesThatDeclareAHigherPeakThanTheSource) {
  EXPECT_EQ(list_link_videos_beside(3'300'000, "avc1.640028", 3'600'000), "source: source 480p 360p");
  EXPECT_EQ(list_link_videos_beside(6'000'000, "avc1.640028", 6'500'000), "1080p: 720p source 480p 360p");
}

// An expected failure; see the README's known issues.
TEST(PlaylistTest, AdaptiveLinkBeginsWithOneSegmentAlthoughTheFirstKeyframeIntervalIsLong) {
  FilmInfo info{{.frame_count = 5 * 48}, build_video_ladder(1920, 1080)};
  info.timeline.set_cuts({.first_frames = {0, 48, 96, 144, 192}, .seek_points = {SegmentIndex(0)}});
  info.renditions.push_back({source_rendition, RenditionKind::video, 3'300'000, "avc1.640028"});
  const PlaylistEntries entries = list_entries(info.timeline, list_link_videos(info).front(), {.has_intervals = true});
  const std::int64_t segment_count = entries.boundaries.at(1) - entries.boundaries.at(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(segment_count, 1), "segment_count");
}

TEST(PlaylistTest, SurroundSoundIsASecondGroupForEveryVideo) {
  FilmInfo info = make_film_info("fra");
  info.renditions.insert(info.renditions.begin() + 1, {.id = source_rendition,
                                                       .bits_per_second = 9'000'000,
                                                       .codecs = "hvc1",
                                                       .peak_bits_per_second = 10'000'000,
                                                       .video_range = VideoRange::pq});
  info.alternate_audio.push_back({.id = RenditionId("audio-0-source"),
                                  .kind = RenditionKind::audio,
                                  .bits_per_second = 640'000,
                                  .codecs = "ec-3",
                                  .peak_bits_per_second = 640'000,
                                  .channel_count = 6,
                                  .stereo_rendition = RenditionId("audio-0")});
  EXPECT_THAT(format_master_playlist(info, {{source_rendition, RenditionId("360p")}}),
              AllOf(HasSubstr(R"(CHANNELS="6",URI="audio-0-source/index.m3u8")"),
                    HasSubstr(R"(:BANDWIDTH=10648000,AVERAGE-BANDWIDTH=9640000,CODECS="hvc1,ec-3,mp4a.40.2",)"
                              "RESOLUTION=0x0,VIDEO-RANGE=PQ,"),
                    HasSubstr("AUDIO=\"SURROUND\",SUBTITLES=\"SUBTITLES\"\n360p/"),
                    HasSubstr("AUDIO=\"AUDIO\",SUBTITLES=\"SUBTITLES\"\nsource/")));
  EXPECT_THAT(format_master_playlist(info, {{RenditionId("360p")}}), Not(HasSubstr("SURROUND")));
  EXPECT_THAT(format_dash_manifest(info, source_rendition, {}), HasSubstr("audio-0-source/init.mp4"));
}

TEST(PlaylistTest, EachPathwayRepeatsTheVariantsAndTheirGroups) {
  const LinkOffer offer{{RenditionId("360p")}, RenditionId("360p"), {"steering.json", {"https://b/v"}}};
  EXPECT_THAT(format_master_playlist(make_film_info("fra"), offer),
              AllOf(HasSubstr(R"(STEERING:SERVER-URI="steering.json",PATHWAY-ID="0")"),
                    HasSubstr(R"(PATHWAY-ID="0",URI="360p/index.m3u8?keyframes=1")"),
                    HasSubstr(R"(URI="https://b/v/audio-0/index.m3u8")"),
                    HasSubstr("AUDIO=\"AUDIO-1\",SUBTITLES=\"SUBTITLES-1\",PATHWAY-ID=\"1\"\nhttps://b/v/360p/")));
}

TEST(PlaylistTest, DashSubtitlesHaveOffsetsOfTheirOwn) {
  const Timeline timeline{.frame_count = 48 * 100};
  const std::string segment =
      fmt::format("{}NOTE a\n\n00:00:01.000 --> 01:00:05.000 line:0\nA\nB\n\n", empty_webvtt_segment);
  std::set<std::size_t> offsets;
  for (SegmentIndex index(0); index < timeline.get_end(); ++index) {
    const std::string file = format_dash_subtitles(segment, timeline, index);
    offsets.insert({file.find("\nline:0\nA\nB"), file.find("\n\n<b></b>")});
    EXPECT_THAT(file, Not(HasSubstr("NOTE")));
  }
  EXPECT_EQ(offsets.size(), 200);
}

TEST(PlaylistTest, ClippedCuesCoverOnlyTheirSegment) {
  const std::string segment = fmt::format(
      "{}00:00:01.000 --> 01:00:05.000 line:0\nA\nB\n\n00:00:04.500 --> 00:00:05.000\nC\n\n", empty_webvtt_segment);
  EXPECT_EQ(clip_webvtt_segment(segment, {4000, 6000}),
            fmt::format("{}00:00:04.000 --> 00:00:06.000 line:0\nA\nB\n\n00:00:04.500 --> 00:00:05.000\nC\n\n",
                        empty_webvtt_segment));
  EXPECT_EQ(clip_webvtt_segment(segment, {0, 1000}), empty_webvtt_segment);
}

TEST(PlaylistTest, KeyframeEntryHasTheFirstSampleForTheWholeDuration) {
  const TrackRun run{.entries = {{10, 3, sync_sample_flags, 5}, {20, 2, dependent_sample_flags, -5}}};
  const std::string segment =
      encode_box("free", "header") + encode_fragment_header(7, 1LL << 33, {&run, 1}, 5) + "keypp";
  const TrackRun expected{.entries = {{96'000, 3, sync_sample_flags, 5}}};
  EXPECT_EQ(extract_first_sample(segment, 96'000), encode_fragment_header(7, 1LL << 33, {&expected, 1}, 3) + "key");
  for (std::size_t size = 0; size + 5 <= segment.size(); ++size) {
    EXPECT_THAT(extract_first_sample(segment.substr(0, size), 1), HasSubstr("mdat"));
  }
}

}  // namespace
}  // namespace playhead
