#include "core/blocking_pool.hpp"

#include <atomic>
#include <latch>
#include <set>

#include <gtest/gtest.h>

namespace playhead {
namespace {

TEST(BlockingPoolTest, StartsAThreadForEachWorkThatBlocks) {
  constexpr int thread_count = 8;
  std::latch all_started(thread_count);
  std::atomic<int> finished_count = 0;
  BlockingPool pool(thread_count);
  for (int index = 0; index < thread_count; ++index) {
    pool.post([&] {
      all_started.arrive_and_wait();
      ++finished_count;
    });
  }
  pool.join();
  EXPECT_EQ(finished_count, thread_count);
}

TEST(BlockingPoolTest, FinishesAllWorkOnAtMostItsThreads) {
  std::mutex mutex;
  std::multiset<std::thread::id> threads;
  BlockingPool pool(3);
  for (int index = 0; index < 1000; ++index) {
    pool.post([&] {
      const std::scoped_lock lock(mutex);
      threads.insert(std::this_thread::get_id());
    });
  }
  pool.join();
  EXPECT_EQ(threads.size(), 1000);
  EXPECT_LE(std::set(threads.begin(), threads.end()).size(), 3);
}

}  // namespace
}  // namespace playhead
