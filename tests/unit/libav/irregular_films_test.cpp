#include <gmock/gmock.h>

#include "unit/libav/film_mutations.hpp"
#include "unit/libav/straight_decode.hpp"

namespace playhead {
namespace {

/// A generated file, and how it becomes the file "film".
struct IrregularFilm {
  std::string name;
  FilmRecipe recipe;
  /// A shell command. If it is empty, the generated file is the film.
  std::string command;
  DecodeTolerance tolerance;
};

void PrintTo(const IrregularFilm& film, std::ostream* stream) { *stream << film.name; }

const std::string irregular_h264 = FilmRecipe().video_options;
const std::string irregular_mpeg4 = "-c:v mpeg4 -q:v 4 -g 50";
const std::string irregular_mpeg2 = "-c:v mpeg2video -q:v 4 -bf 2 -g 15";
const std::string remux = "ffmpeg -v error ";

/// Joins the thirds of a.mkv, whose timestamps start at the `offsets_s`.
std::string join_thirds(const std::string& options, const std::string& offsets_s) {
  return fmt::format(
      "start=0; for offset in {}; do ffmpeg -v error -ss $start -t 3 -i a.mkv {} -output_ts_offset $offset - >> film; "
      "start=$((start + 3)); done",
      offsets_s, options);
}

/// Stores the audio of a.mkv `skew_s` ahead of its video.
std::string skew_audio(double skew_s, const std::string& format) {
  return fmt::format(R"({0} -i a.mkv -c copy -max_interleave_delta 0 -audio_preload {1} -f {2} film)", remux,
                     std::lround(skew_s * 1e6), format);
}

/// Each join disturbs the sound of a block or two.
constexpr DecodeTolerance join_tolerance{.repeated_frame_count = 2, .missing_block_count = 6, .time_error_s = 0.15};
const FilmRecipe matroska{"a.mkv"};

const std::vector<IrregularFilm> films{
    {"ProgramStream", {"a.mpg", "-q:v 3", "-c:a mp2"}},
    {"VobWithBFrames", {"a.vob", irregular_mpeg2, "-c:a ac3 -ac 6", "25"}},
    {"VobWithPcm", {"a.vob", irregular_mpeg2, "-c:a pcm_dvd -sample_fmt s16 -ac 2", "30000/1001"}},
    {"Flv", {"a.flv"}},
    {"FlvWithIndex", {"a.flv", "-c:v flv1 -q:v 4 -g 40 -flvflags add_keyframe_index", "-c:a libmp3lame -ar 44100"}},
    {"Wmv", {"a.wmv", "-c:v wmv2 -q:v 4 -g 60", "-c:a wmav2"}},
    {"OggTheora", {"a.ogv", "-c:v libtheora -q:v 7 -g 60", "-c:a libvorbis"}},
    {"Nut", {"a.nut", irregular_h264, "-c:a flac"}},
    {"Mxf", {"a.mxf", irregular_mpeg2, "-c:a pcm_s16le", "25"}},
    {"RealMedia", {"a.rm", "-c:v rv20 -q:v 4 -g 40", "-c:a ac3", "25", "scale=320:192"}},
    {"DvInAvi", {"a.avi", "-c:v dvvideo", "-c:a pcm_s16le -ac 2", "25", "scale=720:576", 4.5}},
    {"Ivf", {"a.ivf", "-c:v libvpx -deadline realtime -cpu-used 8 -b:v 500k -g 60", "-an"}},
    {"Gif", {"a.gif", "", "-an", "25", "null", 4.5}},
    {"ElementaryH264", {"a.h264", irregular_h264, "-an", "25"}},
    {"ElementaryMpeg2", {"a.m2v", irregular_mpeg2, "-an", "25"}},
    {"AviWithoutIndex",
     {"a.avi", irregular_h264, "-c:a libmp3lame"},
     "head -c $(grep -abo idx1 a.avi | tail -1 | cut -d: -f1) a.avi > film"},
    {"AviCutShort",
     {"a.avi", irregular_mpeg4, "-c:a ac3"},
     "head -c $(($(stat -c %s a.avi) * 2 / 3)) a.avi > film",
     {.missing_frame_count = 1}},
    {"AviEmptyChunks",
     {"a.avi", irregular_mpeg4 + " -fps_mode vfr", "-c:a pcm_s16le", "24", "select='not(between(n,70,99))'"}},
    {"Mp4SparseFramesWithBursts",
     {"a.mp4", irregular_h264 + " -fps_mode vfr", "-c:a aac", "30", "select='not(mod(n,9))+between(n,100,110)'"}},
    {"MatroskaAudioAhead", matroska, skew_audio(5, "matroska")},
    {"TsAudioAhead", matroska, skew_audio(4, "mpegts")},
    {"Mp4AudioAhead", matroska, skew_audio(7, "mp4")},
    {"MatroskaLongAudioPackets", {"a.mkv", irregular_h264, "-c:a pcm_s16le -af asetnsamples=144000"}},
    {"MatroskaLongLaces", {"a.mkv", irregular_h264, "-c:a flac -frame_size 32768"}, "mkvmerge -q -o film a.mkv"},
    {"MatroskaAudioOutlastsVideo", {.file_name = "a.mkv", .video_filter = "trim=duration=3.5"}},
    {"AviAudioOutlastsVideo", {"a.avi", irregular_mpeg4, "-c:a ac3", "24", "trim=duration=3.5"}},
    {"TsAudioOutlastsVideo", {.file_name = "a.ts", .video_filter = "trim=duration=3.5"}},
    {"Mp4AudioPrecedesVideo", {"a.mp4", irregular_h264 + " -fps_mode passthrough", "-c:a aac", "24", "trim=start=3"}},
    {"MatroskaAudioPrecedesVideo",
     {"a.mkv", irregular_h264 + " -fps_mode passthrough", "-c:a aac", "24", "trim=start=3"}},
    {"MatroskaShortAudio", {"a.mkv", irregular_h264, "-c:a aac -af atrim=3:6"}, "", {.missing_block_count = 1}},
    {"MatroskaWrongDuration",
     {"a.mkv", irregular_h264, "-an"},
     R"(LC_ALL=C sed 's/\x44\x89\x88\x40\xc1/\x44\x89\x88\x40\xbe/' a.mkv > film && ! cmp -s a.mkv film)"},
    {"MatroskaAviCompatibilityMode", {"a.mkv", "-c:v msmpeg4 -q:v 4 -g 60", "-c:a ac3"}},
    {"MatroskaFromAvi", {"a.avi", "-c:v mpeg4 -q:v 4 -g 60", "-c:a ac3"}, "mkvmerge -q -o film a.avi"},
    {"Mp4Mpeg4WithEveryFrameFlagged",
     {"a.mp4", "-c:v mpeg4 -q:v 4 -g 30 -bf 2"},
     "LC_ALL=C sed s/stss/free/ a.mp4 > film"},
    {"Mp4Mpeg2WithEveryFrameFlagged",
     {"a.mp4", "-c:v mpeg2video -q:v 4 -g 30 -bf 0"},
     "LC_ALL=C sed s/stss/free/ a.mp4 > film"},
    {"Mp4FragmentsWithoutTimes", {"a.ismv", irregular_h264 + " -bf 0"}},
    {"MatroskaWrongFrameRate", matroska,
     "mkvmerge -q -o film a.mkv && mkvpropedit -q film -e track:v1 -s default-duration=66666667"},
    {"TsRestartingCounters", matroska,
     remux + "-i a.mkv -c copy -f segment -segment_time 4 part%d.ts && cat part?.ts > film"},
    {"TsTimestampResets", matroska, join_thirds(irregular_h264 + " -c:a aac -f mpegts", "0 0 0"), join_tolerance},
    {"TsTimestampJumps", matroska, join_thirds(irregular_h264 + " -c:a ac3 -f mpegts", "500 9000 20"), join_tolerance},
    {"VobTimestampResets", matroska, join_thirds(irregular_mpeg2 + " -c:a ac3 -f dvd", "0 0 0"), join_tolerance},
    {"TsCutAtBothEnds",
     {"a.ts"},
     "tail -c +40001 a.ts | head -c -30000 > film",
     {.missing_frame_count = 1, .time_error_s = 0.2}},
    {"TsLostPackets", {"a.ts"}, "(head -c $((188 * 900)) a.ts; tail -c +$((188 * 903 + 1)) a.ts) > film"},
    {"TsIntraRefresh", {"a.ts", irregular_h264 + " -x264-params intra-refresh=1"}},
};

class IrregularFilmTest : public testing::TestWithParam<IrregularFilm> {};

TEST_P(IrregularFilmTest, PlaysAsInFfmpeg) {
  const auto& [name, recipe, command, tolerance] = GetParam();
  const FilmWorkspace workspace;
  workspace.generate_film(recipe);
  workspace.run_command(command.empty() ? fmt::format("mv {} film", recipe.file_name) : command);
  expect_straight_decode(workspace, "film", tolerance);
}

INSTANTIATE_TEST_SUITE_P(Films, IrregularFilmTest, testing::ValuesIn(films), testing::PrintToStringParamName());

TEST(AviTest, AudioChunksNeedNotHoldWholeFrames) {
  const std::string mp3 = "-b:a 128k -write_xing 0 -id3v2_version 0 -f mp3";
  for (const ByteInterleavedAvi& avi :
       {ByteInterleavedAvi{mp3, 0x55, 16000}, {mp3, 0x55, 16000, 44100}, {"-b:a 192k -f ac3", 0x2000, 24000}}) {
    SCOPED_TRACE(avi.audio_options);
    const FilmWorkspace workspace;
    avi.write_film(workspace, "film");
    expect_straight_decode(workspace, "film");
  }
}

TEST(CadenceTest, SoftPulldownShowsEachFrameOnce) {
  const FilmWorkspace workspace;
  const auto path = workspace.generate_film({"plain.m2v", "-q:v 4 -g 12", "-an", "24000/1001"});
  write_file(path, add_soft_pulldown(read_file(path)));
  workspace.run_command(
      "mkvmerge -q -o film.mkv plain.m2v && ffmpeg -v error -i film.mkv -c copy film.vob -c copy film.ts");
  for (const char* file_name : {"film.mkv", "film.vob", "film.ts"}) {
    IndexedFilm film(workspace.get_path(file_name));
    const Timeline& timeline = film.media.info.timeline;
    EXPECT_EQ(std::tie(timeline.frame_rate_numerator, timeline.frame_rate_denominator), std::tuple(24000, 1001))
        << file_name;
    EXPECT_EQ(workspace.decode_barcodes(film.join_segments(film.play_through_and_seek(), video_rendition)),
              workspace.decode_source_barcodes(file_name, "null"))
        << file_name;
  }
}

TEST(CadenceTest, TimestampsBetweenTwoGridPointsDoNotStutter) {
  const FilmWorkspace workspace;
  for (const char* file_name : {"film.mkv", "film.flv"}) {
    for (const double shift : {0.35, 0.5, 0.65}) {
      const std::string filter = fmt::format("settb=1/90000,setpts='PTS+gte(N,48)*{}*1001/24000/TB'", shift);
      IndexedFilm film(
          workspace.generate_film({file_name, irregular_h264 + " -fps_mode passthrough -enc_time_base:v 1/90000", "-an",
                                   "24000/1001", filter, 6}));
      std::vector<int> barcodes = workspace.decode_barcodes(film.join_segments(film.play_through(), video_rendition));
      EXPECT_LE(barcodes.size(), 145) << file_name << ' ' << shift;
      EXPECT_EQ(std::ranges::unique(barcodes).begin() - barcodes.begin(), 144) << file_name << ' ' << shift;
    }
  }
}

TEST(CadenceTest, AStillMiddleDoesNotLowerTheFrameRate) {
  const FilmWorkspace workspace;
  workspace.generate_film({"film.mkv", "-c:v mpeg4 -q:v 4 -g 10 -fps_mode passthrough", "-an", "30",
                           "setpts='if(lt(N,60),N/30,if(lt(N,220),N-58,162+(N-220)/30))/TB'", 9});
  for (const char* edit : {"--delete default-duration", "--set default-duration=1000000000"}) {
    workspace.run_command(fmt::format("mkvpropedit -q film.mkv --edit track:v1 {}", edit));
    EXPECT_EQ(IndexedFilm(workspace.get_path("film.mkv")).media.info.timeline.get_frame_time_s(30), 1) << edit;
  }
  workspace.generate_film(
      {"film.mp4", "-c:v mpeg4 -q:v 4 -fps_mode passthrough", "-an", "30", "setpts='if(lt(N,20),N/30,N-19)/TB'", 9});
  EXPECT_EQ(IndexedFilm(workspace.get_path("film.mp4")).media.info.timeline.get_frame_time_s(30), 1);
}

TEST(CadenceTest, SlidesOfSevenSecondsKeepTheirTimes) {
  const FilmWorkspace workspace;
  IndexedFilm film(workspace.generate_film({"film.mp4", "-c:v mpeg4 -q:v 4 -g 4", "-an", "1/7", "null", 28}));
  const Timeline& timeline = film.media.info.timeline;
  EXPECT_NEAR(timeline.get_duration_s(), 28, 0.01);
  const std::vector<int> barcodes = workspace.decode_barcodes(film.join_segments(film.play_through(), video_rendition));
  EXPECT_NEAR(timeline.get_frame_time_s(std::ranges::find(barcodes, 3) - barcodes.begin()), 21, 0.01);
}

TEST(CadenceTest, SlidesWithARoundRateKeepTheFilmDuration) {
  const FilmWorkspace workspace;
  for (const std::string rate : {"0.15", "0.3", "0.6"}) {
    const IndexedFilm film(
        workspace.generate_film({rate + ".mp4", "-c:v mpeg4 -q:v 4 -g 4", "-an", rate, "null", 100}));
    EXPECT_NEAR(film.media.info.timeline.get_duration_s(), 100, 0.01) << rate;
  }
}

TEST(CadenceTest, SlidesWithARoundDurationOfUnderASecondKeepTheFilmDuration) {
  const FilmWorkspace workspace;
  for (const auto& [rate, expected_s] :
       {std::pair("25/8", 96.0), {"10/3", 96.0}, {"1000/375", 96.0}, {"15000/1001", 96.096}, {"3125/1001", 96.096}}) {
    for (const char* file_name : {"film.mp4", "film.mkv"}) {
      const IndexedFilm film(
          workspace.generate_film({file_name, "-c:v mpeg4 -q:v 4 -g 4", "-an", rate, "null", expected_s}));
      EXPECT_NEAR(film.media.info.timeline.get_duration_s(), expected_s, 0.01) << rate << ' ' << file_name;
    }
  }
}

TEST(CadenceTest, ASlideShowHasSegmentsOfAtMostThreeSeconds) {
  const FilmWorkspace workspace;
  for (const auto& [file_name, frame_rate] : {std::pair("film.mp4", 0.1), {"film.mkv", 0.25}, {"film.avi", 1.25}}) {
    IndexedFilm film(workspace.generate_film(
        {file_name, "-c:v mpeg4 -q:v 4 -g 4", "-an", fmt::format("{}", frame_rate), "null", 20}));
    const Timeline& timeline = film.media.info.timeline;
    EXPECT_NEAR(timeline.get_duration_s(), 20, 0.01) << file_name;
    for (SegmentIndex index; index < timeline.get_end(); ++index) {
      EXPECT_LE(timeline.get_segment_duration_s(index), 3) << file_name;
    }
    for (int index = 0; const int barcode :
                        workspace.decode_barcodes(film.join_segments(film.play_through_and_seek(), video_rendition))) {
      EXPECT_EQ(barcode, std::floor(timeline.get_frame_time_s(index++) * frame_rate + 1e-6)) << file_name;
    }
  }
}

TEST(CadenceTest, FieldsInSeparateBlocksKeepEveryFrameAndGiveNoSource) {
  const FilmWorkspace workspace;
  write_file(workspace.get_path("film.h264"), make_field_coded_stream(6));
  workspace.run_command("mkvmerge -q -o film.mkv film.h264");
  expect_straight_pictures(workspace, "film.mkv");
  EXPECT_EQ(IndexedFilm(workspace.get_path("film.mkv")).media.info.find_rendition(source_rendition), nullptr);
}

TEST(CadenceTest, SoftPulldownInH264DoesNotMakeOutputDependOnHistory) {
  const FilmWorkspace workspace;
  workspace.generate_film(
      {"film.h264", "-c:v libx264 -g 240 -sc_threshold 0 -x264-params pic-struct=1:bframes=2:b-adapt=0:b-pyramid=none",
       "-an", "24000/1001"});
  write_file(workspace.get_path("film.h264"), add_h264_soft_pulldown(read_file(workspace.get_path("film.h264"))));
  workspace.run_command("mkvmerge -q -o film.mkv --default-duration 0:24000/1001p film.h264");
  EXPECT_GE(IndexedFilm(workspace.get_path("film.mkv")).play_through_and_seek().size(), 5);
}

TEST(VideoSelectionTest, AStillOrAThumbnailTrackIsNotTheFilm) {
  const FilmWorkspace workspace;
  workspace.generate_film({.file_name = "a.mkv", .duration_s = 3});
  for (const char* file_name : {"film.mkv", "film.mp4"}) {
    for (const char* first_track : {"color=s=600x900:d=0.04", "color=s=160x90:d=3"}) {
      workspace.run_command(
          fmt::format("{} -y -f lavfi -i {} -i a.mkv -map 0 -map 1 -c copy -c:v:0 mjpeg -disposition:v default {}",
                      remux, first_track, file_name));
      IndexedFilm film(workspace.get_path(file_name));
      EXPECT_EQ(workspace.decode_barcodes(film.join_segments(film.play_through(), video_rendition)),
                workspace.decode_source_barcodes("a.mkv", "null"))
          << file_name << ' ' << first_track;
    }
  }
}

}  // namespace
}  // namespace playhead
