#include "coordination_test.hpp"

namespace playhead {
namespace {

/// P4 applies from 5 s after the last changed statement. The difference is the margin for message latency.
constexpr Duration steady_settling_time = 4500ms;

/// One host, and the figures that P4 limits.
class PlaybackScenario : public CoordinatedFleet {
 public:
  PlaybackScenario(std::uint64_t seed, double available_core_count) : CoordinatedFleet(seed), random_(seed) {
    encoders.available_core_count = available_core_count;
    start_hosts(1);
  }

  /// Viewers open, seek, switch and pause in random bursts, and then only send heartbeats.
  void play_random_arrivals() {
    const Duration maximum_gap = std::array<Duration, 4>{0s, 500ms, 2s, 8s}.at(draw_below(4));
    for (std::size_t count = 4 + draw_below(5); count > 0; --count) {
      open_viewing(0, draw_position_s(), draw_rendition());
      advance_time(maximum_gap * draw_below(100) / 100);
    }
    advance_time(10s * draw_below(4));
    for (ModelViewer& viewer : viewers) {
      perform_action(viewer);
      advance_time(maximum_gap * draw_below(100) / 100);
    }
    advance_time(90s);
  }

  bool is_steady(TimePoint time) const {
    const auto is_recent = [&](TimePoint changed_at) {
      return changed_at <= time && time < changed_at + steady_settling_time;
    };
    return std::ranges::none_of(
        viewers, [&](const ModelViewer& viewer) { return std::ranges::any_of(viewer.change_times, is_recent); });
  }

  /// Returns the most run changes that one slot made in steady playback within a minute.
  std::size_t count_peak_alternations() const {
    std::map<std::size_t, std::string> run_by_slot;
    std::map<std::size_t, std::vector<TimePoint>> times_by_slot;
    std::size_t peak_count = 0;
    for (const auto& begun : encoders.begun_segments) {
      if (std::exchange(run_by_slot[begun.slot], begun.run_id) != begun.run_id && is_steady(begun.time)) {
        std::vector<TimePoint>& times = times_by_slot[begun.slot];
        std::erase_if(times, [&](TimePoint time) { return time + 60s <= begun.time; });
        times.push_back(begun.time);
        peak_count = std::max(peak_count, times.size());
      }
    }
    return peak_count;
  }

  std::int64_t count_steady_cancellations() const {
    return std::ranges::count_if(encoders.cancellation_times, [this](TimePoint time) { return is_steady(time); });
  }

  /// Each viewer that is not paused plays at least nine tenths of the next 20 s, or is told why it waits and does not
  /// stall once it is admitted.
  void expect_every_viewer_served_or_refused() {
    std::map<ViewerKey, double> positions_s;
    std::set<ViewerKey> waiting_viewers;
    for (ModelViewer& viewer : viewers) {
      positions_s[viewer.get_key()] = viewer.get_position_s();
      viewer.refusals.clear();
      if (viewer.get_state() == PlaybackState::waiting) {
        viewer.stall_count = 0;
        waiting_viewers.insert(viewer.get_key());
      }
    }
    advance_time(20s);
    for (const ModelViewer& viewer : viewers) {
      const double played_s = viewer.get_position_s() - positions_s.at(viewer.get_key());
      if (played_s < 18 && waiting_viewers.contains(viewer.get_key()) && viewer.stall_count == 0) {
        EXPECT_THAT(viewer.refusals, testing::AllOf(testing::Not(testing::IsEmpty()),
                                                    testing::Each(has_error_code(ErrorCode::over_capacity))))
            << viewer.get_key().value;
      } else if (viewer.get_state() != PlaybackState::paused) {
        EXPECT_GE(played_s, 18) << viewer.get_key().value;
      }
    }
  }

 private:
  int draw_below(int limit) { return static_cast<int>(random_() % limit); }
  double draw_position_s() { return draw_below(6600); }
  std::string draw_rendition() {
    return std::array{"1080p", "720p", "720p", "720p", "480p", "480p", "360p", "360p"}.at(draw_below(8));
  }

  void perform_action(ModelViewer& viewer) {
    const int action = draw_below(8);
    if (action < 5) {
      viewer.seek_to(draw_position_s());
    } else if (action == 5) {
      viewer.switch_rendition("360p");
    } else if (action == 6 && viewer.is_playing()) {
      viewer.state_playback(PlaybackState::paused);
    }
  }

  std::mt19937_64 random_;
};

/// The parameters are the seed and the cores that other processes leave to the encoders.
class SteadyPlaybackTest : public testing::TestWithParam<std::tuple<int, double>> {};

TEST_P(SteadyPlaybackTest, RunsGoForwardAlternateAtMostSixTimesPerMinuteAndDiscardNoWork) {
  auto scenario = std::make_from_tuple<PlaybackScenario>(GetParam());
  scenario.play_random_arrivals();
  EXPECT_LE(scenario.count_peak_alternations(), 6);
  EXPECT_EQ(scenario.count_steady_cancellations(), 0);
  EXPECT_EQ(scenario.encoders.count_reversals(), 0);
  scenario.expect_every_viewer_served_or_refused();
}
INSTANTIATE_TEST_SUITE_P(Seeds, SteadyPlaybackTest, testing::Combine(testing::Range(0, 40), testing::Values(4.0, 3.0)));

TEST(DisplacedRunTest, RunDoesNotPassOverTheSegmentThatIsBeingAbandoned) {
  PlaybackScenario scenario(1, 4);
  scenario.encoders.cancellation_latency = 1s;
  scenario.open_viewing(0, 0, "1080p");
  scenario.advance_time(10s);
  for (const std::size_t count = scenario.encoders.begun_segments.size();
       scenario.encoders.begun_segments.size() == count;) {
    scenario.advance_time(10ms);
  }
  // The third wait displaces the job. The first run ends, which frees its slot during the cancellation.
  scenario.open_viewing(0, 7198, "360p");
  scenario.open_viewing(0, 0, "480p");
  scenario.advance_time(20ms);
  scenario.open_viewing(0, 3000, "1080p");
  scenario.advance_time(40s);
  ASSERT_THAT(scenario.encoders.cancellation_times, testing::Not(testing::IsEmpty()));
  EXPECT_EQ(scenario.encoders.count_reversals(), 0);
}

TEST(SurvivingRunTest, FinishesItsJobAfterTheViewerSkipsBack) {
  for (const PlaybackState state : {PlaybackState::playing, PlaybackState::paused}) {
    PlaybackScenario scenario(1, 4);
    ModelViewer& viewer = scenario.open_viewing(0, 0);
    scenario.advance_time(60s);
    // The next job outlasts the timeout of a cancelled run's job, like one that is paused for other viewers.
    scenario.is_swarm_dead[FilmId("film")] = true;
    scenario.advance_time(2s);
    viewer.seek_to(10);
    scenario.advance_time(100ms);
    viewer.state_playback(state);
    scenario.advance_time(8s);
    scenario.is_swarm_dead[FilmId("film")] = false;
    scenario.advance_time(60s);
    EXPECT_THAT(scenario.encoders.cancellation_times, testing::IsEmpty());
  }
}

TEST(ShortGapsTest, ManyViewersNeitherStallNorExceedTheAlternationLimit) {
  PlaybackScenario scenario(1, 4);
  for (int index = 0; index < 3600; index += 10) {
    scenario.save_segments(make_segment_range(index, index + 9), {"360p", "audio-0"});
  }
  for (int index = 0; index < 14; ++index) {
    scenario.open_viewing(0, 500 * index, "360p");
    scenario.advance_time(2300ms);
  }
  scenario.advance_time(400s);
  EXPECT_THAT(scenario.viewers, testing::Each(is_playing_without_stalls()));
  EXPECT_LE(scenario.count_peak_alternations(), 6);
  EXPECT_EQ(scenario.count_steady_cancellations(), 0);
}

}  // namespace
}  // namespace playhead
