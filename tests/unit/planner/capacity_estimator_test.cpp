#include "planner/capacity_estimator.hpp"

#include <gtest/gtest.h>

namespace playhead {
namespace {

class CapacityEstimatorTest : public testing::Test {
 protected:
  /// Lets the jobs share `core_count` cores for `duration`. Each completed job is followed by another.
  void advance_jobs(double core_count, Duration duration) {
    constexpr Duration step = 100ms;
    for (const TimePoint end = host.now + duration; host.now < end;) {
      host.now += step;
      for (SlotSnapshot& slot : host.slots) {
        JobSnapshot& job = slot.job.value();
        job.progress += core_count / 3 * to_seconds(step) / job.work.cpu_s;
        if (job.progress >= 1) {
          job.progress -= 1;
          estimator.record_completion(job.work);
        }
      }
      estimator.record_snapshot(host);
    }
  }

  double estimate_core_count() const { return estimator.estimate_core_count(host.core_count, host.now); }

  HostSnapshot host{TimePoint() + 1h, 4, {}, {3, SlotSnapshot{.job = JobSnapshot{.work = {.cpu_s = 2}}}}};
  CapacityEstimator estimator;
};

TEST_F(CapacityEstimatorTest, OrdinaryOverheadLeavesTheConfiguredCoreCount) {
  EXPECT_EQ(estimate_core_count(), 4);
  advance_jobs(3.4, 60s);
  EXPECT_EQ(estimate_core_count(), 4);
}

TEST_F(CapacityEstimatorTest, EstimateFallsWithinSecondsAndRecoversWithoutMeasurements) {
  advance_jobs(2.6, 5s);
  EXPECT_NEAR(estimate_core_count(), 3.2, 0.1);
  advance_jobs(0, 60s);
  EXPECT_EQ(estimate_core_count(), 3);
  host.now += 180s;
  EXPECT_NEAR(estimate_core_count(), 4, 0.1);
}

TEST_F(CapacityEstimatorTest, TimeWithAPausedOrBlockedJobIsNoMeasurement) {
  host.slots[0].job->is_paused = true;
  advance_jobs(1, 10s);
  host.slots[0].job->is_paused = false;
  host.slots[1].job->is_waiting_for_source = true;
  advance_jobs(1, 10s);
  EXPECT_EQ(estimate_core_count(), 4);
}

TEST_F(CapacityEstimatorTest, PauseOfTheHostIsNoMeasurement) {
  advance_jobs(3.4, 3s);
  host.now += 10s;
  advance_jobs(3.4, 1s);
  EXPECT_EQ(estimate_core_count(), 4);
}

TEST_F(CapacityEstimatorTest, CancelledJobsDoNotLowerTheEstimate) {
  for (int count = 0; count < 20; ++count) {
    advance_jobs(3.4, 1s);
    host.slots[0].job->progress = 0;
  }
  EXPECT_EQ(estimate_core_count(), 4);
}

}  // namespace
}  // namespace playhead
