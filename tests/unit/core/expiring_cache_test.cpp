#include "core/expiring_cache.hpp"

#include <gtest/gtest.h>

#include "support/virtual_time.hpp"

namespace playhead {
namespace {

TEST(ExpiringCache, KeepsAnEntryForOneToTwoLifetimesAfterItsLastUse) {
  VirtualTime time;
  ExpiringCache<int, int> cache(time.add_loop(), 10, 10s);
  // The second round begins with an empty cache, which has no timer.
  for (int round = 0; round < 2; ++round) {
    cache.insert(1, 11, 1);
    cache.insert(2, 22, 1);
    for (int step = 0; step < 3; ++step) {
      time.advance(9s);
      EXPECT_EQ(cache.find(1), 11);
    }
    EXPECT_EQ(cache.find(2), std::nullopt);
    time.advance(21s);
    EXPECT_EQ(cache.find(1), std::nullopt);
  }
}

}  // namespace
}  // namespace playhead
