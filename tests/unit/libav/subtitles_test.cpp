#include <gmock/gmock.h>

#include "core/base64.hpp"
#include "media/container/indexer.hpp"
#include "media/playlist.hpp"
#include "support/recording_reader.hpp"
#include "unit/libav/test_film.hpp"

namespace playhead {
namespace {

using namespace std::string_literals;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

const std::string ass_header = R"([Script Info]
ScriptType: v4.00+
[Events]
Format: Layer, Start, End, Style, Name, MarginL, MarginR, MarginV, Effect, Text
)";

/// Encodes each subtitle segment with a new encoder, as after a seek, and returns its plain cues.
std::vector<std::string> encode_cues(IndexedFilm& film, const RenditionId& id = RenditionId("subtitles-0")) {
  EncodeMonitor monitor;
  std::vector<std::string> bodies;
  for (SegmentIndex index; const RenditionBytes& played : film.play_through()) {
    const Bytes segment = film.open_encoder()->encode_segment(index, {id}, monitor).at(id);
    EXPECT_EQ(segment.view(), played.at(id).view());
    EXPECT_TRUE(segment.view().starts_with(empty_webvtt_segment));
    const std::string_view body = segment.view().substr(empty_webvtt_segment.size());
    bodies.emplace_back(body.substr(body.starts_with("NOTE ") ? body.find("\n\n") + 2 : 0));
    ++index;
  }
  return bodies;
}

std::string format_big_endian(std::uint32_t value, int size) {
  std::string bytes;
  while (size-- > 0) {
    bytes += static_cast<char>(value >> 8 * size);
  }
  return bytes;
}

/// Returns a PGS display set for a canvas of 320x180 with a white rectangle of 32x8 at (100, 150), or with nothing.
std::string make_display_set(int time_s, bool is_visible) {
  const auto make_segment = [=](char type, const std::string& body) {
    return "PG" + format_big_endian(time_s * 90'000, 4) + "\0\0\0\0"s + type + format_big_endian(body.size(), 2) + body;
  };
  const std::string composition = "\x01\x40\x00\xB4\x10\0\0"s;
  if (!is_visible) {
    return make_segment(0x16, composition + "\0\0\0\0"s) + make_segment('\x80', "");
  }
  std::string rows;
  for (int row = 0; row < 8; ++row) {
    rows += "\0\xA0\x01\0\0"s;
  }
  return make_segment(0x16, composition + "\x80\0\0\x01\0\0\0\0\0\x64\0\x96"s) +
         make_segment(0x14, "\0\0\x01\xEB\x80\x80\xFF"s) +
         make_segment(0x15, "\0\0\0\xC0\0\0\x2C\0\x20\0\x08"s + rows) + make_segment('\x80', "");
}

/// Checks that the rectangle is visible from 1 s to 5 s.
void expect_rectangle_cues(const FilmWorkspace& workspace, IndexedFilm& film) {
  EXPECT_TRUE(film.media.info.renditions.back().is_bitmap);
  const std::vector<std::string> bodies = encode_cues(film);
  ASSERT_THAT(bodies, ElementsAre(testing::ContainsRegex("00:0(1.0|0.9).. --> 00:00:02.000\n\n$"),
                                  HasSubstr("}\n00:00:02.000 --> 00:00:04.000\n\n"),
                                  testing::ContainsRegex("04.000 --> 00:00:0(5.0|4.9)..\n\n$"), "", ""));
  const Json cue = Json::parse(bodies[1].substr(0, bodies[1].find('\n')));
  EXPECT_EQ(cue.at("canvas"), Json({320, 180}));
  EXPECT_EQ(cue.at("rectangle"), Json({100, 150, 32, 8}));
  const std::string url = cue.at("image");
  write_file(workspace.get_path("cue.png"), decode_base64(url.substr(url.find(',') + 1)));
  EXPECT_THAT(workspace.run_command("ffmpeg -v error -i cue.png -pix_fmt rgba -f rawvideo -"),
              AllOf(testing::SizeIs(32 * 8 * 4),
                    testing::Each(testing::ResultOf([](char byte) { return byte & 0xE0; }, 0xE0))));
}

TEST(SubtitlesTest, ACueAppearsInEverySegmentThatItSpans) {
  const FilmWorkspace workspace;
  write_file(workspace.get_path("cues.srt"),
             "1\n00:00:01,000 --> 00:00:04,500\nlong <i>cue</i>\n\n"
             "2\n00:00:05,950 --> 00:00:06,000\nété 字幕\nsecond line\n\n"
             "3\n00:00:08,000 --> 00:00:08,500\nlast\n\n");
  const std::string first = "00:00:01.000 --> 00:00:04.500\nlong <i>cue</i>\n\n";
  const std::string second = "00:00:05.950 --> 00:00:06.000\nété 字幕\nsecond line\n\n";
  for (const auto& [file_name, codec] : {std::pair("film.mkv", "srt"),
                                         {"film.mkv", "ass"},
                                         {"film.mkv", "webvtt"},
                                         {"film.mp4", "mov_text"},
                                         {"film.mkv", "srt -live 1"}}) {
    IndexedFilm film(workspace.generate_film(
        {.file_name = file_name, .audio_options = fmt::format("-an -c:s {}", codec), .extra_inputs = "-i cues.srt"}));
    EXPECT_THAT(encode_cues(film),
                ElementsAre(first, first, first + second, "", "00:00:08.000 --> 00:00:08.500\nlast\n\n"))
        << codec;
  }
}

TEST(SubtitlesTest, TextCannotBecomeMarkupAndSimultaneousCuesAreKept) {
  const FilmWorkspace workspace;
  write_file(workspace.get_path("cues.ass"), ass_header + R"(
Dialogue: 0,0:00:00.50,0:00:01.00,Default,,0,0,0,,{\p1}m 0 0 l 10 10{\p0}
Dialogue: 0,0:00:01.00,0:00:01.50,Default,,0,0,0,,{\pos(1,200)\b1}<script> & a --> b,\N\Nc
Dialogue: 0,0:00:01.00,0:00:01.50,Default,,0,0,0,,second speaker
)");
  IndexedFilm film(
      workspace.generate_film({.audio_options = "-an -c:s copy", .duration_s = 2, .extra_inputs = "-i cues.ass"}));
  EXPECT_THAT(encode_cues(film),
              ElementsAre("00:00:01.000 --> 00:00:01.500\n<b>&lt;script&gt; &amp; a --&gt; b,\nc</b>\n\n"
                          "00:00:01.000 --> 00:00:01.500\nsecond speaker\n\n"));
}

TEST(SubtitlesTest, ACueInAnMp4FragmentHasItsOwnEnd) {
  const FilmWorkspace workspace;
  write_file(workspace.get_path("cues.srt"), "1\n00:00:01,000 --> 00:00:03,500\ntext\n");
  IndexedFilm film(workspace.generate_film({.file_name = "film.mp4",
                                            .audio_options = "-an -c:s mov_text -movflags frag_keyframe+delay_moov",
                                            .duration_s = 6,
                                            .extra_inputs = "-i cues.srt"}));
  const std::string cue = "00:00:01.000 --> 00:00:03.500\ntext\n\n";
  EXPECT_THAT(encode_cues(film), ElementsAre(cue, cue, ""));
}

TEST(SubtitlesTest, AssCommentsAndRepeatedLayersAreDropped) {
  const FilmWorkspace workspace;
  write_file(workspace.get_path("cues.ass"), ass_header + R"(
Dialogue: 0,0:00:00.00,0:00:01.00,Default,,0,0,0,,{\i1}{\i0}Hello.{a note} {\b700\i1}A{\b0}B{\rAlt}\nC
Dialogue: 0,0:00:01.00,0:00:02.00,Default,,0,0,0,,{=12}{\an8\blur2}S{*\c&H0000FF&}i{}gn
Dialogue: 1,0:00:01.00,0:00:02.00,Default,,0,0,0,,{\an8\bord0}Sign
)");
  IndexedFilm film(
      workspace.generate_film({.audio_options = "-an -c:s copy", .duration_s = 2, .extra_inputs = "-i cues.ass"}));
  EXPECT_THAT(encode_cues(film), ElementsAre("00:00:00.000 --> 00:00:01.000\nHello. <b><i>A</i></b><i>B</i> C\n\n"
                                             "00:00:01.000 --> 00:00:02.000 line:0\nSign\n\n"));
}

TEST(SubtitlesTest, ALongCueOutlastsTheShortOnesAfterIt) {
  const FilmWorkspace workspace;
  write_file(workspace.get_path("cues.srt"),
             "1\n00:00:01,000 --> 00:00:17,000\nLong\n\n2\n00:00:05,000 --> 00:00:06,000\nShort\n");
  workspace.generate_film({.audio_options = "-an -c:s srt", .duration_s = 20, .extra_inputs = "-i cues.srt"});
  workspace.run_command("mkvmerge -q -o compressed.mkv --compression 1:zlib film.mkv");
  for (const char* file_name : {"film.mkv", "compressed.mkv"}) {
    IndexedFilm film(workspace.get_path(file_name));
    const std::vector<std::string> bodies = encode_cues(film);
    EXPECT_THAT(bodies.at(2), AllOf(HasSubstr("Long"), HasSubstr("Short")));
    EXPECT_EQ(bodies.at(8), "00:00:01.000 --> 00:00:17.000\nLong\n\n");
    EXPECT_EQ(bodies.at(9), "");
  }
}

TEST(SubtitlesTest, LegacyEncodingsInsideTheFileAreConverted) {
  const FilmWorkspace workspace;
  for (const auto& [encoding, text] : {std::pair("cp1252", "Señor, ça va très bien"),
                                       {"cp1251", "Привет, как у тебя дела сегодня?"},
                                       {"shift_jis", "今日はとても良い天気ですね"}}) {
    write_file(workspace.get_path("utf8.srt"), fmt::format("1\n00:00:00,500 --> 00:00:01,000\n{}\n", text));
    workspace.run_command(fmt::format("iconv -f utf-8 -t {} utf8.srt > cues.srt", encoding));
    IndexedFilm film(
        workspace.generate_film({.audio_options = "-an -c:s copy", .duration_s = 2, .extra_inputs = "-i cues.srt"}));
    EXPECT_THAT(encode_cues(film), ElementsAre(HasSubstr(text)));
  }
}

TEST(SubtitlesTest, FlagsComeFromTheContainerAndFromNames) {
  const FilmWorkspace workspace;
  write_file(workspace.get_path("cues.srt"), "1\n00:00:00,500 --> 00:00:01,000\ntext\n");
  workspace.generate_film({.duration_s = 2});
  workspace.run_command(
      "mkvmerge -q -o flags.mkv film.mkv --default-track-flag 0:0 --forced-display-flag 0:1 cues.srt "
      "--hearing-impaired-flag 0:1 cues.srt --track-name '0:English [SDH]' cues.srt --track-name 0:Non-SDH cues.srt");
  std::vector<std::tuple<bool, bool, bool>> flags;
  for (const IndexedFilm film(workspace.get_path("flags.mkv")); const Rendition& track : film.media.info.renditions) {
    if (track.kind == RenditionKind::subtitles) {
      flags.emplace_back(track.is_default, track.is_forced, track.is_hearing_impaired);
    }
  }
  EXPECT_THAT(flags, ElementsAre(std::tuple(false, true, false), std::tuple(true, false, true),
                                 std::tuple(false, false, true), std::tuple(false, false, false)));
}

/// Returns the bytes that a seek to segment `index` requests, and adds the renditions that it makes to `outputs`.
ByteSet record_seek(IndexedFilm& film, int index, const std::vector<RenditionId>& renditions, RenditionBytes& outputs) {
  RecordingReader reader(film.source);
  EncodeMonitor monitor;
  outputs = film.backend->open_film(film.media, reader)->encode_segment(SegmentIndex(index), renditions, monitor);
  return reader.requested_bytes;
}

TEST(OptionalTracksTest, TheyAddNoBytesToASeekAndAreFreeDuringPlayback) {
  const FilmWorkspace workspace;
  write_file(workspace.get_path("cues.srt"),
             "1\n00:00:01,000 --> 00:00:07,000\nLong\n\n2\n00:00:08,200 --> 00:00:08,600\nShort\n");
  workspace.generate_film({.file_name = "plain.mkv",
                           .video_options = FilmRecipe().video_options + " -qp 5",
                           .audio_options = "-map 0 -map 1 -map 1 -map 2 -c:a ac3 -c:s srt",
                           .extra_inputs = "-i cues.srt"});
  workspace.run_command(
      "mkvmerge -q -o film.mkv plain.mkv && ffmpeg -v error -i plain.mkv -map 0 -c copy -c:s mov_text film.mp4");
  const RenditionId subtitles("subtitles-0");
  const std::vector all_renditions{audio_rendition, RenditionId("audio-1"), subtitles, video_rendition};
  for (const char* file_name : {"film.mkv", "film.mp4"}) {
    IndexedFilm film(workspace.get_path(file_name));
    for (int index = 0; index < std::ssize(film.media.segments); ++index) {
      RenditionBytes outputs;
      const Json required_bytes = record_seek(film, index, {audio_rendition, video_rendition}, outputs);
      EXPECT_EQ(Json(record_seek(film, index, all_renditions, outputs)), required_bytes) << file_name << index;
      EXPECT_FALSE(index == 3 && outputs.contains(subtitles)) << file_name;
    }
  }
  IndexedFilm film(workspace.get_path("film.mkv"));
  const auto encoder = film.open_encoder();
  EncodeMonitor monitor;
  for (SegmentIndex index; index.value < std::ssize(film.media.segments); ++index) {
    EXPECT_TRUE(encoder->encode_segment(index, all_renditions, monitor).contains(subtitles)) << index.value;
  }
}

TEST(SubtitlesTest, BitmapTracksBecomeImages) {
  const FilmWorkspace workspace;
  write_file(workspace.get_path("cues.sup"), make_display_set(1, true) + make_display_set(5, false));
  workspace.generate_film({.file_name = "plain.mkv", .audio_options = "-an"});
  workspace.run_command(
      "mkvmerge -q -o pgs.mkv plain.mkv cues.sup && "
      "ffmpeg -v error -fix_sub_duration -i pgs.mkv -c:v copy -c:s dvdsub vobsub.mkv -c:v copy -c:s dvbsub dvb.ts");
  for (const char* file_name : {"pgs.mkv", "vobsub.mkv", "dvb.ts"}) {
    SCOPED_TRACE(file_name);
    IndexedFilm film(workspace.get_path(file_name));
    expect_rectangle_cues(workspace, film);
  }

  workspace.run_command(
      "mkdir pgs vobsub && cp plain.mkv cues.sup pgs && cp plain.mkv vobsub && "
      "mkvextract -q vobsub.mkv tracks 1:vobsub/cues");
  for (const std::string directory : {"pgs", "vobsub"}) {
    SCOPED_TRACE(directory);
    IndexedFilm film(workspace.get_path(directory + "/plain.mkv"));
    film.source.scan_directory();
    film.media = build_media_index(film.source);
    expect_rectangle_cues(workspace, film);
  }
}

}  // namespace
}  // namespace playhead
