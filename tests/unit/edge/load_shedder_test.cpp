#include "edge/viewing/load_shedder.hpp"

#include <thread>

#include <gmock/gmock.h>

#include "support/virtual_time.hpp"

namespace playhead {
namespace {

struct LoadShedderTest : testing::Test {
  ~LoadShedderTest() override { loop.shut_down(); }

  Task<Duration> probe_delay() { co_return queueing_delay + std::exchange(preemption_time, {}); }

  std::vector<Future<bool>> start_opens(int count, bool has_played = false) {
    std::vector<Future<bool>> opens;
    opens.reserve(count);
    for (int index = 0; index < count; ++index) {
      opens.push_back(start_task(loop, shedder.admit_open(has_played, loop.now())));
    }
    return opens;
  }

  static std::map<std::string, int> count_outcomes(const std::vector<Future<bool>>& opens) {
    std::map<std::string, int> counts;
    for (const Future<bool>& open : opens) {
      if (open.is_ready()) {
        ++counts[open.get_result() ? "admitted" : "shed"];
      } else {
        ++counts["held"];
      }
    }
    return counts;
  }

  VirtualTime time;
  EventLoop& loop = time.add_loop();
  Duration queueing_delay = 1ms;
  /// Only the next probe includes it.
  Duration preemption_time{};
  LoadShedder shedder{loop, std::bind_front(&LoadShedderTest::probe_delay, this)};
};

using testing::ElementsAre;
using testing::Pair;

TEST_F(LoadShedderTest, OpensPassAtOnceWhileTheDelayIsShort) {
  const auto opens = start_opens(1000);
  time.advance(1ms);
  EXPECT_THAT(count_outcomes(opens), ElementsAre(Pair("admitted", 1000)));
}

TEST_F(LoadShedderTest, OnePreemptionHoldsNoOpen) {
  preemption_time = 100ms;
  const auto opens = start_opens(2);
  time.advance(1ms);
  EXPECT_THAT(count_outcomes(opens), ElementsAre(Pair("admitted", 2)));
}

TEST_F(LoadShedderTest, HoldIncludesTheTimeInTheServersQueue) {
  queueing_delay = 100ms;
  EXPECT_FALSE(time.run_task(loop, shedder.admit_open(false, loop.now() - 500ms), 101ms));
}

TEST_F(LoadShedderTest, ABriefOverloadRefusesNoOpen) {
  queueing_delay = 100ms;
  const auto opens = start_opens(1000);
  time.advance(400ms);
  EXPECT_THAT(count_outcomes(opens), ElementsAre(Pair("held", 1000)));
  queueing_delay = 1ms;
  time.advance(150ms);
  EXPECT_THAT(count_outcomes(opens), ElementsAre(Pair("admitted", 1000)));
}

TEST_F(LoadShedderTest, AfterRefusalsOpensAreReleasedGraduallyAndThoseOfPlayingViewersFirst) {
  queueing_delay = 100ms;
  const auto refused_opens = start_opens(10);
  time.advance(900ms);
  EXPECT_THAT(count_outcomes(refused_opens), ElementsAre(Pair("shed", 10)));

  const auto reopens = start_opens(100, true);
  const auto opens = start_opens(100);
  queueing_delay = 1ms;
  time.advance(900ms);
  EXPECT_THAT(count_outcomes(reopens), ElementsAre(Pair("admitted", testing::Le(40)), Pair("shed", testing::_)));
  EXPECT_THAT(count_outcomes(opens), ElementsAre(Pair("shed", 100)));

  time.advance(3s);
  const auto later_opens = start_opens(100);
  time.advance(1ms);
  EXPECT_THAT(count_outcomes(later_opens), ElementsAre(Pair("admitted", 100)));
}

TEST_F(LoadShedderTest, ARushIsAdmittedOnlyWhileTheLoopHasHeadroom) {
  const auto count_admissions = [this](Duration delay) {
    queueing_delay = delay;
    int count = 0;
    for (int round = 0; round < 10; ++round) {
      const auto opens = start_opens(500);
      time.advance(601ms);
      count += count_outcomes(opens)["admitted"];
    }
    return count;
  };
  EXPECT_EQ(count_admissions(100ms), 0);
  EXPECT_THAT(count_admissions(10ms), testing::AllOf(testing::Ge(1), testing::Le(4)));
  EXPECT_GT(count_admissions(1ms), 200);
}

TEST(QueueingDelayTest, IncludesTheWorkThatIsReady) {
  EventLoop loop;
  const auto measure_behind_work = [](EventLoop& busy_loop) -> Task<Duration> {
    busy_loop.post([] { std::this_thread::sleep_for(30ms); });
    co_return co_await measure_queueing_delay(busy_loop);
  };
  EXPECT_GE(run_until_complete(loop, measure_behind_work(loop)), 30ms);
}

}  // namespace
}  // namespace playhead
