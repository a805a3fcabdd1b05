#include <random>
#include <set>

#include <boost/algorithm/string/replace.hpp>
#include <gmock/gmock.h>

#include "core/base64.hpp"
#include "media/container/index/indexer.hpp"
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
/// With `noise_height`, it is that many rows of 100 random pixels instead.
std::string make_display_set(int time_s, bool is_visible, int noise_height = 0) {
  const auto make_segment = [=](char type, const std::string& body) {
    return "PG" + format_big_endian(time_s * 90'000, 4) + "\0\0\0\0"s + type + format_big_endian(body.size(), 2) + body;
  };
  const std::string composition = "\x01\x40\x00\xB4\x10\0\0"s;
  if (!is_visible) {
    return make_segment(0x16, composition + "\0\0\0\0"s) + make_segment('\x80', "");
  }
  if (noise_height > 0) {
    std::string pixels;
    std::mt19937 random(time_s);
    for (int pixel = 1; pixel <= noise_height * 100; ++pixel) {
      pixels += static_cast<char>(1 + random() % 2) + (pixel % 100 == 0 ? "\0\0"s : "");
    }
    return make_segment(0x16, composition + "\x80\0\0\x01\0\0\0\0\0\x64\0\x10"s) +
           make_segment(0x14, "\0\0\x01\xEB\x80\x80\xFF\x02\x10\x80\x80\xFF"s) +
           make_segment(0x15, "\0\0\0\xC0"s + format_big_endian(pixels.size() + 4, 3) + "\0\x64"s +
                                  format_big_endian(noise_height, 2) + pixels) +
           make_segment('\x80', "");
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

/// Returns the cues of a film of 9 s with one subtitle file.
std::vector<std::string> encode_file_cues(const std::string& file_name, const std::string& content) {
  const FilmWorkspace workspace;
  write_file(workspace.get_path(file_name), content);
  IndexedFilm film(workspace.generate_film({.audio_options = "-an"}));
  film.source.scan_directory();
  film.media = build_media_index(film.source);
  return encode_cues(film);
}

TEST(SubtitlesTest, WebVttKeepsItsReferencesAndItsTopAlignmentInAFileAndInMatroska) {
  const std::string text =
      "WEBVTT\n\n00:00.100 --> 00:00.500 line:0\nIt&#39;s &#x4E2D; &eacute; &amp;#39; &#60;b&gt; & c\n\n"
      "00:00.600 --> 00:00.700 align:start line:10%\nTop\n\n00:00.800 --> 00:00.900 line:90%\n<i>Low</i>\n\n"
      "00:01.000 --> 00:01.100 line:-1\nLast\n";
  const auto expected = ElementsAre(
      "00:00:00.100 --> 00:00:00.500 line:0\nIt's 中 &eacute; &amp;#39; &#60;b&gt; &amp; c\n\n"
      "00:00:00.600 --> 00:00:00.700 line:0\nTop\n\n00:00:00.800 --> 00:00:00.900\n<i>Low</i>\n\n"
      "00:00:01.000 --> 00:00:01.100\nLast\n\n",
      "", "", "", "");
  EXPECT_THAT(encode_file_cues("film.vtt", text), expected);

  const FilmWorkspace workspace;
  write_file(workspace.get_path("cues.vtt"), text);
  workspace.generate_film({.audio_options = "-an"});
  workspace.run_command(
      "mkvmerge -q -o mkvmerge.mkv film.mkv cues.vtt && mkvmerge -q -o unindexed.mkv --no-cues film.mkv cues.vtt && "
      "ffmpeg -v error -i film.mkv -i cues.vtt -c copy ffmpeg.mkv");
  for (const char* file_name : {"mkvmerge.mkv", "unindexed.mkv", "ffmpeg.mkv"}) {
    IndexedFilm film(workspace.get_path(file_name));
    ASSERT_EQ(film.media.info.renditions.back().kind, RenditionKind::subtitles) << file_name;
    EXPECT_THAT(encode_cues(film), expected) << file_name;
  }
}

TEST(SubtitlesTest, ACueThatEndsAtItsStartIsNotShown) {
  const auto expected = ElementsAre("00:00:01.500 --> 00:00:01.900\nShown\n\n", "", "", "", "");
  EXPECT_THAT(encode_file_cues("film.ass", ass_header + "Dialogue: 0,0:00:01.00,0:00:01.00,Default,,0,0,0,,Hidden\n"
                                                        "Dialogue: 0,0:00:01.50,0:00:01.90,Default,,0,0,0,,Shown\n"),
              expected);
  EXPECT_THAT(encode_file_cues("film.srt",
                               "1\n00:00:01,000 --> 00:00:01,000\nHidden\n\n2\n00:00:01,500 --> 00:00:01,900\nShown\n"),
              expected);
}

TEST(SubtitlesTest, ASamiCueLastsUntilTheNextOfItsLanguage) {
  EXPECT_THAT(
      encode_file_cues("film.smi",
                       "<SAMI><BODY>\n<SYNC Start=500><P Class=DECC>Sch&ouml;n\n<SYNC Start=1500><P Class=DECC>&nbsp;\n"
                       "<SYNC Start=500><P Class=ENCC>Nice\n<SYNC Start=1000><P Class=ENCC>&nbsp;\n</BODY></SAMI>"),
      ElementsAre("00:00:00.500 --> 00:00:01.500\nSch&ouml;n\n\n00:00:00.500 --> 00:00:01.000\nNice\n\n", "", "", "",
                  ""));
}

TEST(SubtitlesTest, AWebVttBlockThatIsNoCueIsSkipped) {
  for (const std::string block :
       {" \n", "stray text\n\n", "STYLE\n::cue { color: red }\n\n", "00:00 --> later\nText\n\n"}) {
    EXPECT_EQ(encode_file_cues("film.vtt", "WEBVTT\n\n00:00.100 --> 00:00.500\nOne\n\n" + block +
                                               "id\r\n00:01.000 --> 00:01.500\r\nTwo\r\nlines")
                  .at(0),
              "00:00:00.100 --> 00:00:00.500\nOne\n\n00:00:01.000 --> 00:00:01.500\nTwo\nlines\n\n")
        << block;
  }
}

TEST(SubtitlesTest, EveryKindOfLineEndingGivesTheSameCues) {
  for (const auto& [file_name, text] :
       {std::pair("film.vtt", "WEBVTT\n\n00:00.100 --> 00:00.500\nOne\n\n00:01.000 --> 00:01.500\nTwo\nlines\n"),
        {"film.srt", "1\n00:00:00,100 --> 00:00:00,500\nOne\n\n2\n00:00:01,000 --> 00:00:01,500\nTwo\nlines\n"}}) {
    for (const std::string ending : {"\r", "\r\n", "\r\r\n"}) {
      EXPECT_EQ(encode_file_cues(file_name, boost::replace_all_copy(std::string(text), "\n", ending)).at(0),
                "00:00:00.100 --> 00:00:00.500\nOne\n\n00:00:01.000 --> 00:00:01.500\nTwo\nlines\n\n")
          << file_name << testing::PrintToString(ending);
    }
  }
}

TEST(SubtitlesTest, AnIrregularStartOfAFileLosesNoCue) {
  const std::string cue = "00:00:00,100 --> 00:00:00,500\nD\u00E9j\u00E0 vu\n";
  const std::string legacy_cue = "1\n00:00:00,100 --> 00:00:00,500\nD\xE9j\xE0 vu\n";
  std::string utf16;
  for (const char character : legacy_cue) {
    utf16 += {'\0', character};
  }
  for (const std::string& text :
       {" \n1\n" + cue, "Subtitles by someone\n\n1\n" + cue, cue, "\uFEFF\uFEFF1\n" + cue, "\uFEFF" + legacy_cue, utf16,
        utf16.substr(1) + '\0',
        "; A comment\n" + ass_header + "Dialogue: 0,0:00:00.10,0:00:00.50,,,0,0,0,,D\u00E9j\u00E0 vu\n"}) {
    EXPECT_EQ(encode_file_cues("film.srt", text).at(0), "00:00:00.100 --> 00:00:00.500\nD\u00E9j\u00E0 vu\n\n")
        << testing::PrintToString(text);
  }
}

TEST(SubtitlesTest, AnIrregularFirstTimingLineLosesNoCue) {
  for (const std::string start : {"1\n00:00:00,100  -->  00:00:00,500", "00:00:00,100-->00:00:00,500",
                                  "Subtitles by someone\n\n1\n00: 00: 00, 100\t-->\t00: 00: 00, 500",
                                  "1\n            +0:000:000.100 --> 0:000:000.500"}) {
    EXPECT_EQ(encode_file_cues("film.srt", start + "\nOne\n\n2\n00:00:01,000 --> 00:00:01,500\nTwo\n").at(0),
              "00:00:00.100 --> 00:00:00.500\nOne\n\n00:00:01.000 --> 00:00:01.500\nTwo\n\n")
        << start;
  }
}

TEST(SubtitlesTest, TheFrameRateOfMicroDvdMayHaveADecimalComma) {
  EXPECT_EQ(encode_file_cues("film.sub", "{1}{1}12,5\n{5}{10}One\n{15}{20}Two\n").at(0),
            "00:00:00.400 --> 00:00:00.800\nOne\n\n00:00:01.200 --> 00:00:01.600\nTwo\n\n");
}

TEST(SubtitlesTest, NullBytesInAFileLoseNoCue) {
  for (const auto& [file_name, text] : std::map<std::string, std::string>{
           {"film.vtt", "WEBVTT\n\n00:00.100 --> 00:00.500\nOne\n\n00:01.000 --> 00:01.500\nTwo\n"},
           {"film.srt", "1\n00:00:00,100 --> 00:00:00,500\nOne\n\n2\n00:00:01,000 --> 00:00:01,500\nTwo\n"}}) {
    for (const auto& [offset, count] :
         {std::pair(text.find("ne\n"), 1), {text.rfind("\n\n"), 512}, {text.size(), 512}}) {
      EXPECT_EQ(encode_file_cues(file_name, std::string(text).insert(offset, count, '\0')).at(0),
                "00:00:00.100 --> 00:00:00.500\nOne\n\n00:00:01.000 --> 00:00:01.500\nTwo\n\n")
          << file_name << " at offset " << offset;
    }
  }
}

TEST(SubtitlesTest, GarbageAfterATrailingNullByteIsNoCueText) {
  using namespace std::string_literals;
  for (const auto& [file_name, text] :
       std::map<std::string, std::string>{{"film.vtt", "WEBVTT\n\n00:00.100 --> 00:00.500\nDéjà"},
                                          {"film.srt", "1\n00:00:00,100 --> 00:00:00,500\nDéjà"}}) {
    for (const std::string& ending : {" vu\n\0\1x\0y\n"s, " vu\0\xFF\xC0x"s, " vu\n\n\0stale text\n"s, " v\0u\n"s}) {
      EXPECT_EQ(encode_file_cues(file_name, text + ending).at(0), "00:00:00.100 --> 00:00:00.500\nDéjà vu\n\n")
          << file_name << ' ' << testing::PrintToString(ending);
    }
  }
}

TEST(SubtitlesTest, ASamiCueSurvivesAnIrregularHeaderAndHardSpaces) {
  for (const auto& [header, paragraphs] : {std::pair("<sami>", "<P Class=ENCC>One"),
                                           {"\r\n<SAMI>", "<P Class=ENCC>One"},
                                           {"<SAMI>", "<P Class=ENCC>&nbsp;One"},
                                           {"<SAMI>", "<P Class=ENCC>One<P Class=DECC>&nbsp;"},
                                           {"<SAMI>", "<P Class=DECC>&nbsp;</P><P Class=ENCC>One</P>"}}) {
    const std::string text = fmt::format(
        "{}<BODY>\n<SYNC Start=500>{}\n<SYNC Start=1500><P Class=DECC>&nbsp;<P Class=ENCC>&nbsp;\n"
        "<SYNC Start=1900><P Class=ENCC>&nbsp;\n</BODY></SAMI>",
        header, paragraphs);
    EXPECT_EQ(encode_file_cues("film.smi", text).at(0), "00:00:00.500 --> 00:00:01.500\nOne\n\n") << text;
  }
}

TEST(SubtitlesTest, APositionedCueIsInAllOfItsSegmentsOrInNone) {
  const auto format_sign = [](double begin_s, double end_s, int x, const std::string& text) {
    return fmt::format("Dialogue: 0,0:00:{:05.2f},0:00:{:05.2f},Default,,0,0,0,,{{\\pos({},250)}}{}\n", begin_s, end_s,
                       x, text);
  };
  std::string script = ass_header;
  // The layers of one sign, with shadows.
  for (const int x : {100, 101, 102, 102, 103}) {
    script += format_sign(1, 8.5, x, "Sign");
  }
  for (const double begin_s : {2.1, 2.5, 2.9, 3.3}) {
    script += format_sign(begin_s, begin_s + 0.4, 9, "Step");
  }
  // One effect lies within a segment, and one spans two.
  for (int x = 0; const char letter : "banana"s) {
    x += 12;
    script += format_sign(4.2, 5, x, {letter}) + format_sign(5.5, 7, x, {letter});
  }
  const std::string sign = "00:00:01.000 --> 00:00:08.500\nSign\n\n";
  EXPECT_THAT(encode_file_cues("film.ass", script),
              ElementsAre(sign, testing::MatchesRegex(sign + "([^\n]*\nStep\n\n){4}"), sign, sign, sign));
}

TEST(SubtitlesTest, ACueAtTheEndOfASegmentIsFoundInAnMp4Fragment) {
  const FilmWorkspace workspace;
  write_file(workspace.get_path("cues.srt"),
             "1\n00:00:00,500 --> 00:00:01,000\nfirst\n\n2\n00:00:03,700 --> 00:00:03,950\nlate\n");
  for (const std::string audio : {"-an", "-c:a aac"}) {
    IndexedFilm film(workspace.generate_film(
        {.file_name = "film.mp4",
         .video_options = "-c:v libx264 -preset veryfast -bf 0 -g 250",
         .audio_options =
             audio + " -c:s mov_text -max_interleave_delta 0 -movflags frag_keyframe+empty_moov+delay_moov",
         .extra_inputs = "-i cues.srt"}));
    EXPECT_THAT(encode_cues(film), ElementsAre(HasSubstr("first"), HasSubstr("late"), "", "", "")) << audio;
  }
}

TEST(SubtitlesTest, APgsCueCanShowTheObjectOfOneThatWasCleared) {
  const FilmWorkspace workspace;
  // Only the presentation segment, whose composition state becomes "normal", and the end segment remain.
  const std::string complete = make_display_set(5, true);
  std::string repetition = complete.substr(0, 32) + complete.substr(complete.size() - 13);
  repetition[20] = 0;
  write_file(workspace.get_path("cues.sup"),
             make_display_set(1, true) + make_display_set(2, false) + repetition + make_display_set(7, false));
  workspace.generate_film({.file_name = "plain.mkv", .audio_options = "-an"});
  workspace.run_command("mkvmerge -q -o film.mkv plain.mkv cues.sup");
  IndexedFilm film(workspace.get_path("film.mkv"));
  EXPECT_THAT(encode_cues(film),
              ElementsAre(HasSubstr("01.000 -->"), "", HasSubstr("05.000 -->"), HasSubstr("06.000 -->"), ""));
}

TEST(SubtitlesTest, DvdSubpicturesOfSeveralPacksSurviveEverySeek) {
  const FilmWorkspace workspace;
  std::string cues;
  for (int time_s = 0; time_s < 60; ++time_s) {
    cues += make_display_set(time_s, true, 60 + time_s * 37 % 100);
  }
  write_file(workspace.get_path("cues.sup"), cues + make_display_set(60, false));
  workspace.run_command(
      "ffmpeg -v error -copyts -f lavfi -i testsrc2=s=320x180:r=25:d=60 -fix_sub_duration -i cues.sup -c:v mpeg2video "
      "-q:v 31 "
      "-map 0 -map 1 -c:s dvdsub -max_interleave_delta 0 -f dvd film.vob");
  IndexedFilm film(workspace.get_path("film.vob"));
  std::set<int> times_s;
  for (const std::string& body : encode_cues(film)) {
    for (std::size_t offset = 0; (offset = body.find("\n00:00:", offset + 1)) != std::string::npos;) {
      times_s.insert(static_cast<int>(std::lround(std::stod(body.substr(offset + 7, 6)))));
    }
  }
  EXPECT_THAT(times_s, testing::SizeIs(60));
}

TEST(SubtitlesTest, ADvdCanvasHasTheLineCountOfTheVideo) {
  const FilmWorkspace workspace;
  write_file(workspace.get_path("cues.sup"), make_display_set(1, true) + make_display_set(2, false));
  for (const auto& [format, y] : {std::pair("480:r=30000/1001", 169), {"576:r=25", 141}}) {
    workspace.run_command(fmt::format(
        "ffmpeg -v error -y -copyts -f lavfi -i color=d=2:s=720x{} -fix_sub_duration -i cues.sup -map 0 -map 1 "
        "-aspect 4:3 -c:v mpeg2video -c:s dvdsub -f dvd film.vob",
        format));
    IndexedFilm film(workspace.get_path("film.vob"));
    EXPECT_THAT(encode_cues(film).at(0), AllOf(HasSubstr("[720,540]"), HasSubstr(fmt::format("[100,{},", y))));
  }
  workspace.run_command("ffmpeg -v error -i film.vob -s 640x480 -c:v mpeg4 -c:s copy scaled.mkv");
  IndexedFilm scaled_film(workspace.get_path("scaled.mkv"));
  EXPECT_THAT(encode_cues(scaled_film).at(0), HasSubstr("[100,141,"));
}

TEST(SubtitlesTest, ASubtitleFileBeginsWithTheEarliestStreamOfTheFilm) {
  const FilmWorkspace workspace;
  write_file(workspace.get_path("film.srt"), "1\n00:00:02,100 --> 00:00:03,000\nLine\n");
  workspace.generate_film({.file_name = "plain", .audio_options = "-c:a flac -f matroska", .duration_s = 4});
  workspace.run_command("mkvmerge -q -o film.mkv --sync 0:240 plain film.srt");
  IndexedFilm film(workspace.get_path("film.mkv"));
  film.source.scan_directory();
  film.media = build_media_index(film.source);
  for (const char* id : {"subtitles-0", "subtitles-1"}) {
    EXPECT_THAT(encode_cues(film, RenditionId(id)), testing::Each("00:00:01.860 --> 00:00:02.760\nLine\n\n")) << id;
  }
}

TEST(SubtitlesTest, DvdTracksThatBeginLateAreFound) {
  const FilmWorkspace workspace;
  write_file(workspace.get_path("cues.sup"), make_display_set(21, true) + make_display_set(22, false));
  workspace.run_command(
      "ffmpeg -v error -copyts -f lavfi -i testsrc2=s=320x180:r=25:d=30 -fix_sub_duration -i cues.sup -itsoffset 24 -f "
      "lavfi -i "
      "sine=r=48000:d=6 -map 0 -map 1 -map 2 -map 2 -c:v mpeg2video -q:v 6 -c:s dvdsub -c:a:0 ac3 -c:a:1 mp2 "
      "-max_interleave_delta 0 -f dvd film.vob");
  IndexedFilm film(workspace.get_path("film.vob"));
  ASSERT_EQ(film.media.info.renditions.back().kind, RenditionKind::subtitles);
  EXPECT_THAT(encode_cues(film).at(10), HasSubstr("image"));
  const std::vector<RenditionBytes> segments = film.play_through_and_seek();
  for (const RenditionId& id : {audio_rendition, RenditionId("audio-1")}) {
    ASSERT_TRUE(film.media.info.find_rendition(id));
    const std::vector<float> samples = workspace.decode_samples(film.join_segments(segments, id));
    const auto first_sound = std::ranges::find_if(samples, [](float sample) { return sample > 0.03F; });
    EXPECT_NEAR(static_cast<double>(first_sound - samples.begin()) / static_cast<double>(samples.size()), 24.0 / 30,
                0.005);
  }
}

TEST(SubtitlesTest, ADvdSubtitleTrackBetweenTheSamplesIsFoundByTheNavigationPackets) {
  using namespace std::string_view_literals;
  const FilmWorkspace workspace;
  write_file(workspace.get_path("cues.sup"), make_display_set(43, true) + make_display_set(44, false));
  workspace.run_command(
      "ffmpeg -v error -copyts -f lavfi -i testsrc2=s=320x180:r=25:d=80 -fix_sub_duration -i cues.sup -map 0 -map 1 "
      "-c:v mpeg2video -b:v 8M -minrate 8M -maxrate 8M -bufsize 1800k -c:s dvdsub -max_interleave_delta 0 -f dvd "
      "film.vob");
  // FFmpeg leaves the packets empty. This is dvdauthor's address for the first subpicture stream between its cues.
  std::string content = read_file(workspace.get_path("film.vob"));
  for (std::size_t offset = 0; offset < content.size(); offset += 2048) {
    if (content.compare(offset + 0x400, 7, "\0\0\1\xBF\3\xFA\1"sv) == 0) {
      content.replace(offset + 0x5A9, 4, "\x7F\xFF\xFF\xFF");
    }
  }
  // A damaged packet names all 32 streams.
  content.replace(0x5A9, 128, 128, 'x');
  write_file(workspace.get_path("film.vob"), content);
  IndexedFilm film(workspace.get_path("film.vob"));
  ASSERT_EQ(std::ranges::count(film.media.info.renditions, RenditionKind::subtitles, &Rendition::kind), 1);
  const RenditionId id = film.media.info.renditions.back().id;
  EXPECT_THAT(std::string(film.encode_segment(*film.open_encoder(), 21).at(id).view()), HasSubstr("image"));
  EXPECT_THAT(std::string(film.encode_segment(*film.open_encoder(), 0).at(id).view()),
              testing::Not(HasSubstr("image")));
}

TEST(SubtitlesTest, DvbCuesThatAreStoredAfterTheirVideoKeepTheirTimes) {
  const FilmWorkspace workspace;
  write_file(workspace.get_path("cues.sup"), make_display_set(1, true) + make_display_set(5, false));
  workspace.generate_film({.file_name = "plain.mkv", .audio_options = "-an"});
  workspace.run_command(
      "mkvmerge -q -o pgs.mkv plain.mkv cues.sup && "
      "ffmpeg -v error -fix_sub_duration -i pgs.mkv -c:v copy -c:s dvbsub -muxrate 1504k -muxdelay 3 film.ts");
  // At 1,000 packets per second, this stores the subtitles 2.5 s later, which is still before their time.
  const std::string content = read_file(workspace.get_path("film.ts"));
  std::multimap<std::size_t, std::string> packets;
  for (std::size_t index = 0; index < content.size() / 188; ++index) {
    const std::string packet = content.substr(index * 188, 188);
    packets.emplace(index + ((packet[1] & 0x1F) == 1 && packet[2] == 1 ? 2500 : 0), packet);
  }
  std::string reordered;
  for (const auto& [index, packet] : packets) {
    reordered += packet;
  }
  write_file(workspace.get_path("film.ts"), reordered);
  IndexedFilm film(workspace.get_path("film.ts"));
  expect_rectangle_cues(workspace, film);
}

TEST(SubtitlesTest, BitmapTracksBecomeImages) {
  const FilmWorkspace workspace;
  write_file(workspace.get_path("cues.sup"), make_display_set(1, true) + make_display_set(5, false));
  workspace.generate_film({.file_name = "plain.mkv", .audio_options = "-an"});
  workspace.run_command(
      "mkvmerge -q -o pgs.mkv plain.mkv cues.sup && "
      "ffmpeg -v error -fix_sub_duration -i pgs.mkv -c:v copy -c:s dvdsub vobsub.mkv -c:v copy -c:s dvbsub dvb.ts");
  // Each segment of a display set becomes a block.
  workspace.run_command(
      "ffmpeg -v error -copyts -i plain.mkv -i cues.sup -map 0 -map 1 -c copy -fflags -autobsf split.mkv");
  for (const char* file_name : {"pgs.mkv", "vobsub.mkv", "dvb.ts", "split.mkv"}) {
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
