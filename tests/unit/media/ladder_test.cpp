#include "media/ladder.hpp"

#include <gtest/gtest.h>

namespace playhead {
namespace {

std::string describe_ladder(int width, int height) {
  std::vector<std::string> rungs;
  for (const Rendition& rendition : build_video_ladder(width, height)) {
    rungs.push_back(fmt::format("{}={}x{}", rendition.id, rendition.width, rendition.height));
  }
  return fmt::format("{}", fmt::join(rungs, " "));
}

TEST(LadderTest, FitsEachRungsFrame) {
  EXPECT_EQ(describe_ladder(3840, 2160), "1080p=1920x1080 720p=1280x720 480p=854x480 360p=640x360");
  EXPECT_EQ(describe_ladder(1920, 800), "1080p=1920x800 720p=1280x534 480p=854x356 360p=640x266");
  EXPECT_EQ(describe_ladder(1440, 1080), "1080p=1440x1080 720p=960x720 480p=640x480 360p=480x360");
}

TEST(LadderTest, NeverUpscales) {
  EXPECT_EQ(describe_ladder(1916, 1036), "1080p=1916x1036 720p=1280x692 480p=854x462 360p=640x346");
  EXPECT_EQ(describe_ladder(1024, 576), "480p=854x480 360p=640x360");
  EXPECT_EQ(describe_ladder(321, 181), "360p=320x180");
}

}  // namespace
}  // namespace playhead
