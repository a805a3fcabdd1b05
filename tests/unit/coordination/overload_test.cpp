#include <random>

#include "coordination_test.hpp"

namespace playhead {
namespace {

constexpr int overloaded_host_count = 3;
constexpr std::size_t overload_viewer_count = 16;
constexpr Duration duration = 240s;

/// Viewers who accept a lower rendition ask three hosts for more than the cores that other work leaves them. Each
/// seeks or switches about once a minute, and a reposition costs what it does in a film with long keyframe intervals.
class OverloadTest : public testing::TestWithParam<int>, public CoordinatedFleet {
 protected:
  OverloadTest() : CoordinatedFleet(GetParam()), random_(GetParam()) {
    encoders.available_core_count = 3;
    encoders.reposition_cpu_s = 0.4;
    start_hosts(overloaded_host_count, films_);
  }

  int draw_below(int limit) { return static_cast<int>(random_() % limit); }
  std::string draw_rendition() {
    return std::array{"1080p", "1080p", "720p", "720p", "480p", "480p", "480p", "360p"}.at(draw_below(8));
  }

  const std::vector<std::string> films_{"a", "b", "c", "d", "e"};
  std::mt19937_64 random_;
};

TEST_P(OverloadTest, ViewersMoveDownInsteadOfStallingOrWaiting) {
  for (Duration time{}; time < duration; time += 500ms) {
    if (viewers.size() < overload_viewer_count && draw_below(4) == 0) {
      open_viewing(draw_below(overloaded_host_count), draw_below(6600), draw_rendition(), films_.at(draw_below(5)))
          .accepts_lower_rendition = true;
    }
    for (ModelViewer& viewer : viewers) {
      if (const int action = draw_below(800); action < 5) {
        viewer.seek_to(draw_below(6600));
      } else if (action == 5) {
        viewer.switch_rendition(draw_rendition());
      }
    }
    advance_time(500ms);
  }
  Duration frozen_time{};
  std::vector<double> waits_s;
  for (const ModelViewer& viewer : viewers) {
    frozen_time += viewer.frozen_time;
    std::ranges::copy(viewer.waits_s, std::back_inserter(waits_s));
  }
  EXPECT_THAT(viewers, testing::Contains(testing::Field(&ModelViewer::refusals, testing::Not(testing::IsEmpty()))));
  EXPECT_LT(to_seconds(frozen_time), 0.001 * overload_viewer_count * to_seconds(duration));
  EXPECT_THAT(waits_s,
              testing::AllOf(testing::SizeIs(testing::Gt(2 * overload_viewer_count)), testing::Each(testing::Lt(4))));
}
INSTANTIATE_TEST_SUITE_P(Seeds, OverloadTest, testing::Range(0, get_seed_count(3)));

}  // namespace
}  // namespace playhead
