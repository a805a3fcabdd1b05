#include <random>
#include <regex>

#include <gmock/gmock.h>

#include "unit/libav/test_film.hpp"

namespace playhead {
namespace {

constexpr int film_duration_ms = 40'000;

/// Returns overlapping intervals in milliseconds, in the order of their beginnings.
std::vector<Interval<int>> generate_cues(std::mt19937& random, int maximum_duration_ms) {
  std::vector<Interval<int>> cues;
  for (int begin_ms = 0; begin_ms < film_duration_ms - 500; begin_ms += 100 * static_cast<int>(random() % 25)) {
    const int limit_ms = random() % 4 == 0 ? maximum_duration_ms : 2000;
    cues.push_back({begin_ms, std::min(begin_ms + 100 + static_cast<int>(random() % limit_ms), film_duration_ms)});
  }
  return cues;
}

/// The text of a cue is its index.
std::string format_srt(const std::vector<Interval<int>>& cues) {
  std::string text;
  for (int index = 0; const auto& [begin_ms, end_ms] : cues) {
    text += fmt::format("{0}\n00:00:{1:02},{2:03} --> 00:00:{3:02},{4:03}\ncue {0}\n\n", index++, begin_ms / 1000,
                        begin_ms % 1000, end_ms / 1000, end_ms % 1000);
  }
  return text;
}

std::vector<int> list_visible_cues(const std::vector<Interval<int>>& cues, const Timeline& timeline,
                                   SegmentIndex index) {
  const Interval window{static_cast<int>(std::lround(1000 * timeline.get_segment_start_s(index))),
                        static_cast<int>(std::lround(1000 * timeline.get_segment_start_s(index + 1)))};
  std::vector<int> indexes;
  for (int cue = 0; cue < std::ssize(cues); ++cue) {
    if (!cues[cue].intersect(window).empty()) {
      indexes.push_back(cue);
    }
  }
  return indexes;
}

std::vector<int> parse_cue_indexes(const std::string& segment) {
  static const std::regex pattern(R"(cue (\d+))");
  std::vector<int> indexes;
  for (std::sregex_iterator match(segment.begin(), segment.end(), pattern); match != std::sregex_iterator(); ++match) {
    indexes.push_back(std::stoi((*match)[1]));
  }
  return indexes;
}

struct Muxing {
  /// Writes film.mkv from plain.mkv and cues.srt.
  const char* command;
  int maximum_cue_duration_ms;
};

class RandomCuesTest : public testing::TestWithParam<Muxing> {};

TEST_P(RandomCuesTest, EachSegmentHasExactlyItsVisibleCuesInAnyOrderOfRequests) {
  const FilmWorkspace workspace;
  const RenditionId id("subtitles-0");
  workspace.generate_film(
      {.file_name = "plain.mkv",
       .video_options = "-c:v libx264 -preset superfast -g 250 -force_key_frames 0,1.3,8,9.1,17,26.5",
       .audio_options = "-an",
       .frame_rate = "12",
       .duration_s = film_duration_ms / 1000.0});
  for (const int seed : {1, 2, 3}) {
    std::mt19937 random(seed);
    const auto cues = generate_cues(random, GetParam().maximum_cue_duration_ms);
    write_file(workspace.get_path("cues.srt"), format_srt(cues));
    workspace.run_command(GetParam().command);
    IndexedFilm film(workspace.get_path("film.mkv"));
    const auto encoder = film.open_encoder();
    EncodeMonitor monitor;
    for (int request = 0; request < 60; ++request) {
      const SegmentIndex index(static_cast<std::int64_t>(random() % film.media.segments.size()));
      const Bytes segment = encoder->encode_segment(index, {id}, monitor).at(id);
      ASSERT_THAT(parse_cue_indexes(std::string(segment.view())),
                  testing::UnorderedElementsAreArray(list_visible_cues(cues, film.media.info.timeline, index)))
          << "seed " << seed << ", segment " << index.value;
      ASSERT_EQ(segment.view(), film.open_encoder()->encode_segment(index, {id}, monitor).at(id).view());
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Muxers, RandomCuesTest,
                         testing::Values(Muxing{"mkvmerge -q -o film.mkv plain.mkv cues.srt", 30'000},
                                         Muxing{"ffmpeg -v error -y -i plain.mkv -i cues.srt -c copy film.mkv", 30'000},
                                         Muxing{"mkvmerge -q -o film.mkv plain.mkv --cues 0:none cues.srt", 9000},
                                         Muxing{"mkvmerge -q -o film.mkv --no-cues plain.mkv cues.srt", 9000}),
                         [](const auto& info) { return std::to_string(info.index); });

}  // namespace
}  // namespace playhead
