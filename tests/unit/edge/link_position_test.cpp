#include "edge/progress/link_position.hpp"

#include <gmock/gmock.h>

namespace playhead {
namespace {

/// A player that reads blocks of `block_s` at up to eight times real time, whenever its buffer has room for one.
struct SimulatedPlayer {
  void run(double duration_s, bool is_playing) {
    constexpr double step_s = 0.125;
    for (int step = 0; step < duration_s / step_s; ++step) {
      now += from_seconds(step_s);
      position_s = std::min(position_s + (is_playing ? step_s : 0), read_s);
      if (read_s + block_s <= position_s + buffer_s && now >= next_read_time) {
        estimator.record_read(read_s, read_s + block_s, now);
        read_s += block_s;
        next_read_time = now + from_seconds(block_s / 8);
      }
    }
  }
  void seek(double target_s) { position_s = read_s = target_s; }

  double buffer_s = 0;
  double block_s = 0;
  double position_s = 0;
  double read_s = 0;
  TimePoint now;
  TimePoint next_read_time;
  LinkPositionEstimator estimator;
};

TEST(LinkPositionTest, StaysWithinTenSecondsAcrossPausesAndSeeks) {
  for (const double buffer_s : {20, 60, 150, 600}) {
    for (const double block_s : {0.5, 2.0, 4.0, 8.0}) {
      SimulatedPlayer player{buffer_s, block_s};
      const auto expect_close = [&player](std::string_view phase) {
        EXPECT_NEAR(player.estimator.get_position_s().value_or(-100), player.position_s, 10)
            << phase << ", buffer " << player.buffer_s << ", block " << player.block_s;
      };
      player.run(30, true);
      expect_close("start");
      player.run(300, true);
      for (const double pause_s : {5, 40, 3600, 12}) {
        player.run(pause_s, false);
        expect_close("pause");
        player.run(100, true);
        expect_close("after a pause");
      }
      for (const double target_s : {3000, 200}) {
        player.seek(target_s);
        player.run(30, true);
        expect_close("seek");
      }
    }
  }
}

TEST(LinkPositionTest, AProbeIsNoPositionAndAPresentPlayerPlaysItsCache) {
  LinkPositionEstimator estimator;
  TimePoint now;
  estimator.record_read(0, 30, now);
  estimator.record_read(30, 60, now += 1s);
  EXPECT_EQ(estimator.get_position_s(), std::nullopt);
  estimator.record_read(20, 60, now += 1s);
  for (int count = 0; count < 10; ++count) {
    estimator.record_presence(now += 2s);
  }
  EXPECT_EQ(estimator.get_position_s(), 40);
}

TEST(LinkPositionTest, APlayerThatKeepsFlushingItsBufferHasAPosition) {
  SimulatedPlayer player{12, 2};
  for (int count = 0; count < 10; ++count) {
    player.run(4, true);
    player.seek(2 * std::floor(player.position_s / 2));
  }
  EXPECT_NEAR(player.estimator.get_position_s().value_or(-100), player.position_s, 5);
}

TEST(LinkTrackDetectorTest, OnlyATrackThatIsReadAloneIsAChoice) {
  const Rendition english{.id = RenditionId("audio-0"), .is_default = true};
  const Rendition french{.id = RenditionId("audio-1")};
  LinkTrackDetector detector;
  TimePoint now;
  const auto read_tracks = [&](const std::vector<Rendition>& tracks) {
    for (int count = 0; count < 10; ++count) {
      now += 2s;
      std::ranges::for_each(tracks, [&](const Rendition& track) { detector.record_request(track, now); });
    }
    return detector.take_choice();
  };
  EXPECT_EQ(read_tracks({english, french}), std::nullopt);
  EXPECT_EQ(read_tracks({english}), std::nullopt);
  EXPECT_EQ(read_tracks({french}), french.id);
  EXPECT_EQ(read_tracks({french}), std::nullopt);
  EXPECT_EQ(read_tracks({english}), english.id);
}

}  // namespace
}  // namespace playhead
