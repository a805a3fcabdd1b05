#include "planner/reader_admission.hpp"

#include <gtest/gtest.h>

namespace playhead {
namespace {

TEST(ReaderAdmissionTest, SimultaneousReadersSeeEachOtherUntilTheReservationExpires) {
  constexpr double throughput_ratio = 1.5;
  const SwarmLoad first{100, {.member = AccountId("first")}};
  const SwarmLoad second{2000, {.member = AccountId("second")}};
  const TimePoint now = TimePoint() + 1h;
  ReaderAdmission admission;
  EXPECT_TRUE(admission.admit_reader(throughput_ratio, {}, first, now));
  EXPECT_FALSE(admission.admit_reader(throughput_ratio, {}, second, now));
  EXPECT_TRUE(admission.admit_reader(throughput_ratio, {}, second, now + ReaderAdmission::reservation_lifetime));
}

}  // namespace
}  // namespace playhead
