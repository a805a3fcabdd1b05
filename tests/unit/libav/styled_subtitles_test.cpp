#include <gmock/gmock.h>

#include "core/byte_order.hpp"
#include "media/container/index/indexer.hpp"
#include "media/playlist.hpp"
#include "unit/libav/test_film.hpp"

namespace playhead {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;
using testing::Not;

const RenditionId subtitles("subtitles-0");
const std::string styles = R"([Script Info]
ScriptType: v4.00+
PlayResY: 720
[V4+ Styles]
Format: Name, Fontname, Fontsize, Bold, Italic, Alignment
Style: Default,Arial,20,0,0,2
Style: Thought,Arial,20,0,-1,2
Style: Top,Sign Font,20,-1,0,8
)";
const std::string events_header =
    "[Events]\nFormat: Layer, Start, End, Style, Name, MarginL, MarginR, MarginV, Effect, Text\n";

std::string format_event(const std::string& style, const std::string& text, const std::string& end = "01.00") {
  return fmt::format("Dialogue: 0,0:00:00.00,0:00:{},{},,0,0,0,,{}\n", end, style, text);
}

class StyledSubtitlesTest : public testing::Test {
 protected:
  void SetUp() override { workspace.generate_film({.audio_options = "-c:a flac", .duration_s = 4}); }

  void mux_script(const std::string& script, const std::string& options = "") {
    write_file(workspace.get_path("cues.ass"), script);
    workspace.run_command(fmt::format("mkvmerge -q -o muxed.mkv film.mkv cues.ass {}", options));
    film.emplace(workspace.get_path("muxed.mkv"));
  }

  /// Returns the JSON of the comment, and the cues after it.
  std::pair<Json, std::string> encode_first_segment() {
    const Bytes segment = film->open_encoder()->encode_segment({}, {subtitles}, monitor).at(subtitles);
    const std::string_view body = segment.view().substr(empty_webvtt_segment.size());
    const std::string_view note = body.substr(0, body.find("\n\n"));
    EXPECT_THAT(note, testing::AllOf(testing::StartsWith("NOTE "), Not(HasSubstr("-->")), Not(HasSubstr("\n"))));
    return {Json::parse(note.substr(5)).at("ass"), std::string(body.substr(note.size() + 2))};
  }

  FilmWorkspace workspace;
  std::optional<IndexedFilm> film;
  EncodeMonitor monitor;
};

TEST_F(StyledSubtitlesTest, TheCommentHasTheScriptAndThePlainCuesItsStyles) {
  mux_script(styles + events_header + format_event("Thought", R"(a{\i0}b{\i}c{\rTop}d)") +
             format_event("Top", "x --> y", "03.00") + format_event("Default", R"({\pos(9,100)}Sign)"));
  EXPECT_TRUE(film->media.info.find_rendition(subtitles)->is_styled);
  const auto [script, cues] = encode_first_segment();
  EXPECT_EQ(script.at("header"), styles + events_header);
  EXPECT_EQ(script.at("has_fonts"), false);
  ASSERT_EQ(script.at("events").size(), 3);
  EXPECT_EQ(script["events"][1], Json({{"start_ms", 0}, {"end_ms", 3000}, {"fields", "1,0,Top,,0,0,0,,x --> y"}}));
  EXPECT_EQ(cues,
            "00:00:00.000 --> 00:00:01.000\n<i>a</i>b<i>c</i><b>d</b>\n\n"
            "00:00:00.000 --> 00:00:03.000 line:0\n<b>x --&gt; y</b>\n\n"
            "00:00:00.000 --> 00:00:01.000 line:0\nSign\n\n");
}

TEST_F(StyledSubtitlesTest, EffectsStayOutOfThePlainCues) {
  std::string script = styles + events_header + format_event("Default", R"({\k20}ha{\k20}ha)");
  script += format_event("Default", R"({\pos(9,700)}Dialogue)");
  for (int x = 0; const char letter : "haha song"s) {
    script += format_event("Top", fmt::format(R"({{\pos({},9)}}{})", x += 20, letter));
  }
  mux_script(script + format_event("Default", R"({\move(1,2,3,4)}One frame)", "00.04"));
  const auto [note, cues] = encode_first_segment();
  EXPECT_EQ(note.at("events").size(), 12);
  EXPECT_EQ(cues, "00:00:00.000 --> 00:00:01.000\nhaha\n\n00:00:00.000 --> 00:00:01.000\nDialogue\n\n");
}

TEST_F(StyledSubtitlesTest, FontsComeFromAttachmentsFromTheScriptAndFromFiles) {
  const std::string attached = "OTTO" + std::string(100'000, 'a');
  const std::string beside = "\0\1\0\0beside"s;
  write_file(workspace.get_path("attached.bin"), attached);
  write_file(workspace.get_path("cover.txt"), "no font");
  write_file(workspace.get_path("beside.ttf"), beside);
  // The encoded font is "ttcf" and one more byte.
  mux_script(styles + "[Fonts]\nfontname: a_0.ttf\n>(2D\n:G%\n" + events_header + format_event("Top", "text"),
             "--attach-file cover.txt --attach-file attached.bin");
  workspace.run_command("rm film.mkv");
  film->source.scan_directory();
  film->media = build_media_index(film->source);

  const Json script = encode_first_segment().first;
  EXPECT_EQ(script.at("header"), styles + events_header);
  EXPECT_EQ(script.at("has_fonts"), true);
  const std::string fonts(film->open_encoder()->collect_fonts().view());
  for (const std::string& font : {attached, "ttcfa"s, beside}) {
    EXPECT_NE(fonts.find(encode_integer<4>(font.size()) + font), std::string::npos) << font.substr(0, 4);
  }
  EXPECT_EQ(fonts.find("no font"), std::string::npos);
}

TEST_F(StyledSubtitlesTest, AHugeTrackIsOmittedFromTheVideosJobAndMadeByItsOwn) {
  std::string script = styles + events_header;
  for (int count = 0; count < 30'000; ++count) {
    script += format_event("Top", fmt::format(R"({{\pos(1,2)}}{})", count));
  }
  mux_script(script);
  const RenditionBytes outputs =
      film->open_encoder()->encode_segment({}, {audio_rendition, subtitles, source_rendition}, monitor);
  EXPECT_THAT(outputs, testing::ElementsAre(testing::Key(audio_rendition), testing::Key(source_rendition)));
  EXPECT_EQ(encode_first_segment().first.at("events").size(), 30'000);
}

}  // namespace
}  // namespace playhead
