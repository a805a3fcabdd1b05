#include "encoder_host/host_health.hpp"

#include <gtest/gtest.h>

#include "support/virtual_time.hpp"

namespace playhead {
namespace {

struct HostHealthTest : testing::Test {
  ~HostHealthTest() override { loop.shut_down(); }

  Task<> check_disk() {
    ++check_count;
    co_await loop.sleep_for(10ms);
    if (is_disk_full) {
      throw Error(ErrorCode::disk_full, "full");
    }
  }

  VirtualTime time;
  EventLoop& loop = time.add_loop();
  bool is_disk_full = false;
  int check_count = 0;
  int change_count = 0;
  HostHealth health{loop, {[this] { return check_disk(); }}, [this] { ++change_count; }};
};

TEST_F(HostHealthTest, FailuresThatNoCheckReproducesLeaveTheHostHealthyAndCostFewChecks) {
  for (int failure = 0; failure < 600; ++failure) {
    health.report_failure();
    time.advance(100ms);
  }
  time.advance(10min);
  EXPECT_EQ(change_count, 0);
  EXPECT_LE(check_count, 28);
}

TEST_F(HostHealthTest, HostIsUnhealthyUntilItsChecksPassAlsoIfTheTaskThrows) {
  is_disk_full = true;
  health.report_failure();
  time.advance(100ms);
  time.inject_task_failure("encoder.check_health");
  time.advance(1min);
  EXPECT_FALSE(time.has_pending_task_failures());
  EXPECT_EQ(health.get_failure().value().get_code(), ErrorCode::disk_full);

  is_disk_full = false;
  time.advance(6s);
  EXPECT_FALSE(health.get_failure());
  EXPECT_EQ(change_count, 2);
}

}  // namespace
}  // namespace playhead
