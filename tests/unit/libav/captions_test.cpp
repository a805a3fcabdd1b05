#include <bit>
#include <regex>

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "unit/libav/test_film.hpp"

namespace playhead {
namespace {

using namespace std::string_literals;

/// The two bytes that one field carries in each frame, by frame number.
using FieldData = std::map<int, std::string>;

/// Sends `bytes`, which are whole pairs, from `frame_number` on.
void send_pairs(FieldData& field, int frame_number, std::string_view bytes) {
  for (; !bytes.empty(); bytes.remove_prefix(2)) {
    field[frame_number++] = bytes.substr(0, 2);
  }
}

std::string encode_pair(const FieldData& field, int frame_number) {
  std::string pair = field.contains(frame_number) ? field.at(frame_number) : "\0\0"s;
  for (char& byte : pair) {
    byte = static_cast<char>(std::popcount(static_cast<std::uint8_t>(byte)) % 2 == 0 ? byte | 0x80 : byte);
  }
  return pair;
}

class CaptionsTest : public testing::Test {
 protected:
  CaptionsTest() {
    // Pop-on: load, erase the hidden memory, row 15 or row 1, text; show at 3 s and 7 s; erase at 5 s and 15 s.
    send_pairs(first_field, 30, "\x14\x20\x14\x20\x14\x2E\x14\x2E\x14\x70\x14\x70Hello <there>!");
    send_pairs(first_field, 75, "\x14\x2F\x14\x2F");
    send_pairs(first_field, 125, "\x14\x2C\x14\x2C\x14\x20\x14\x20\x14\x2E\x14\x2E\x11\x50\x11\x50Top row!");
    send_pairs(first_field, 175, "\x14\x2F\x14\x2F");
    send_pairs(first_field, 375, "\x14\x2C\x14\x2C");
  }

  /// Writes film.m2v, of 16 s at 25 frames per second, with the user data that `make_user_data` returns for a frame.
  /// That data precedes the first slice of each picture, or else the picture that follows each GOP header.
  void write_film(bool is_per_gop, const std::function<std::string(int frame_number)>& make_user_data) const {
    const std::string stream = read_file(workspace.generate_film(
        {"plain.m2v", is_per_gop ? "-g 10 -sc_threshold 1000000000" : "-g 12 -bf 2", "-an", "25", "null", 16}));
    std::string output;
    int picture_count = 0;
    int gop_start = 0;
    int frame_number = 0;
    for (std::size_t begin = 0, end = 0; begin < stream.size(); begin = end) {
      end = std::min(stream.find("\0\0\1"s, begin + 3), stream.size());
      const auto byte_at = [&](std::size_t offset) { return static_cast<std::uint8_t>(stream[begin + offset]); };
      if (byte_at(3) == 0xB8) {
        gop_start = picture_count;
      } else if (byte_at(3) == 0) {
        frame_number = gop_start + (byte_at(4) << 2 | byte_at(5) >> 6);
        ++picture_count;
      }
      if (is_per_gop ? byte_at(3) == 0 && picture_count == gop_start + 1 : byte_at(3) == 1) {
        output += "\0\0\1\xB2"s + make_user_data(frame_number);
      }
      output += stream.substr(begin, end - begin);
    }
    write_file(workspace.get_path("film.m2v"), output);
  }

  void write_atsc_film(int first_frame_number = 0) const {
    write_film(false, [&](int number) {
      return number < first_frame_number ? "none"s
                                         : "GA94\3\x42\xFF\xFC" + encode_pair(first_field, number) + "\xFD" +
                                               encode_pair(second_field, number) + "\xFF";
    });
  }

  /// Returns the cues of a track as "start-end settings text". It joins those that segment boundaries have cut.
  static std::vector<std::string> list_cues(IndexedFilm& film, const std::string& track) {
    const std::regex cue_pattern(R"(00:00:(\S+) --> 00:00:(\S+)(.*)\n((?:.+\n)+))");
    std::vector<std::array<std::string, 3>> cues;
    for (const RenditionBytes& segments : film.play_through_and_seek()) {
      const std::string text(segments.at(RenditionId(track)).view());
      for (std::sregex_iterator cue(text.begin(), text.end(), cue_pattern); cue != std::sregex_iterator(); ++cue) {
        const std::string content = cue->str(3) + " " + cue->str(4);
        if (cues.empty() || cues.back()[1] != cue->str(1) || cues.back()[2] != content) {
          cues.push_back({cue->str(1), "", content});
        }
        cues.back()[1] = cue->str(2);
      }
    }
    std::vector<std::string> lines;
    lines.reserve(cues.size());
    for (const auto& [start, end, content] : cues) {
      lines.push_back(fmt::format("{:.1f}-{:.1f}{}", std::stod(start), std::stod(end), content));
    }
    return lines;
  }

  const std::vector<std::string> expected_cues{"3.0-5.0 Hello &lt;there&gt;!\n", "7.0-15.0 line:0 Top row!\n"};
  FilmWorkspace workspace;
  FieldData first_field;
  FieldData second_field;
};

TEST_F(CaptionsTest, CaptionsWhoseModeIsSelectedOnceContinue) {
  // Roll-up on CC1 with a row each second, and pop-on on CC3.
  first_field.clear();
  send_pairs(first_field, 0, "\x14\x26\x14\x26");
  send_pairs(second_field, 0, "\x15\x20\x15\x20");
  for (int row = 0; row < 16; ++row) {
    send_pairs(first_field, 2 + 25 * row, fmt::format("\x14\x2D\x14\x2D\x14\x70\x14\x70Row {:02}", row));
    send_pairs(second_field, 2 + 25 * row,
               fmt::format("\x15\x2E\x15\x2E\x14\x70\x14\x70Pop {:02}\x15\x2F\x15\x2F", row));
  }
  write_atsc_film();
  IndexedFilm film(workspace.get_path("film.m2v"));
  film.scan_and_correct();
  EXPECT_THAT(list_cues(film, "subtitles-cc1").back(), testing::EndsWith(" Row 13\nRow 14\nRow 15\n"));
  EXPECT_THAT(list_cues(film, "subtitles-cc3").back(), testing::EndsWith(" Pop 15\n"));
}

TEST_F(CaptionsTest, PaintOnCaptionsWhoseModeIsSelectedOnceContinue) {
  first_field.clear();
  send_pairs(first_field, 0, "\x14\x29\x14\x29");
  send_pairs(first_field, 370, "\x14\x70\x14\x70Late");
  write_atsc_film();
  IndexedFilm film(workspace.get_path("film.m2v"));
  const RenditionId id("subtitles-cc1");
  EncodeMonitor monitor;
  const Bytes segment = film.open_encoder()->encode_segment(SegmentIndex(7), {id}, monitor).at(id);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(segment.view(), testing::HasSubstr("-->")), "has substring");
}

TEST_F(CaptionsTest, PopOnCaptionsAreATrackInEveryContainer) {
  write_atsc_film();
  workspace.run_command(
      "ffmpeg -v error -fflags +genpts -i film.m2v -c copy mpeg2.ts && ffmpeg -v error -i mpeg2.ts "
      "-c:v libx264 -preset veryfast -g 50 -a53cc 1 h264.mp4 && ffmpeg -v error -i h264.mp4 -c copy h264.mkv -c copy "
      "h264.ts && ffmpeg -v error -i mpeg2.ts -s 32x16 -c:v mpeg2video -bf 2 -q:v 31 -f vob mpeg2.mpg");
  // Most frames of mpeg2.mpg are too small to have a timestamp.
  for (const char* file_name : {"mpeg2.ts", "mpeg2.mpg", "h264.mp4", "h264.mkv", "h264.ts"}) {
    IndexedFilm film(workspace.get_path(file_name));
    ASSERT_NE(film.media.info.find_rendition(RenditionId("subtitles-cc1")), nullptr) << file_name;
    EXPECT_EQ(list_cues(film, "subtitles-cc1"), expected_cues) << file_name;
    EXPECT_EQ(film.scan_and_correct().corrections, "") << file_name;
  }
}

TEST_F(CaptionsTest, ReorderedFramesWithoutPresentationTimesGiveTheirPairsInDisplayOrder) {
  write_atsc_film();
  workspace.run_command(
      "ffmpeg -v error -fflags +genpts -i film.m2v -c copy mpeg2.avi -s 32x16 -c:v libx264 -bf 3 -b_strategy 0 -g 50 "
      "-a53cc 1 h264.mkv && ffmpeg -v error -i h264.mkv -c copy -bsf h264_mp4toannexb -f vob h264.mpg -c copy "
      "film.h264 && "
      "ffmpeg -v error -i film.m2v -s 32x16 -c:v libx264 -bf 3 -b_strategy 0 -g 50 -a53cc 1 h264.avi");
  for (const char* file_name : {"mpeg2.avi", "h264.avi", "h264.mpg", "film.m2v", "film.h264"}) {
    IndexedFilm film(workspace.get_path(file_name));
    EXPECT_EQ(list_cues(film, "subtitles-cc1"), expected_cues) << file_name;
  }
}

TEST_F(CaptionsTest, ADvdHasThePairsOfAGopInItsHeader) {
  write_film(true, [&](int first_number) {
    std::string data = "CC\1\xF8\x94";
    for (int number = first_number; number < first_number + 10; ++number) {
      data += "\xFF" + encode_pair(first_field, number) + "\xFE" + encode_pair(second_field, number);
    }
    return data;
  });
  workspace.run_command("ffmpeg -v error -fflags +genpts -i film.m2v -c copy -f dvd film.vob");
  IndexedFilm film(workspace.get_path("film.vob"));
  EXPECT_EQ(list_cues(film, "subtitles-cc1"), expected_cues);
}

TEST_F(CaptionsTest, AScanAddsTheOtherChannelsAndCaptionsThatBeginLate) {
  // CC2 shares the first field. Extended data interrupts a roll-up caption of CC3.
  send_pairs(first_field, 200, "\x1C\x20\x1C\x20\x1C\x70\x1C\x70Second\x1C\x2F\x1C\x2F");
  send_pairs(second_field, 100,
             "\x15\x25\x15\x25\x15\x2D\x15\x2D\x14\x70\x14\x70Hola\1\3Name\x0F\1\x15\x25\x15\x25 amigo");
  write_atsc_film(20);
  workspace.run_command("ffmpeg -v error -fflags +genpts -i film.m2v -c copy film.ts");
  IndexedFilm film(workspace.get_path("film.ts"));
  film.scan_and_correct();
  EXPECT_EQ(list_cues(film, "subtitles-cc1"), expected_cues);
  EXPECT_THAT(list_cues(film, "subtitles-cc2"), testing::ElementsAre("8.3-16.0 Second\n"));
  EXPECT_THAT(list_cues(film, "subtitles-cc3").back(), testing::EndsWith("-16.0 Hola amigo\n"));
  EXPECT_EQ(film.media.info.find_rendition(RenditionId("subtitles-cc4")), nullptr);
}

}  // namespace
}  // namespace playhead
