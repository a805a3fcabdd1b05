#include <thread>

#include "core/future.hpp"
#include "core/scope_exit.hpp"
#include "core/semaphore.hpp"
#include "support/error_matchers.hpp"
#include "support/virtual_time.hpp"

namespace playhead {
namespace {

class EventLoopTest : public testing::Test {
 protected:
  void TearDown() override { loop.shut_down(); }

  VirtualTime time;
  EventLoop& loop = time.add_loop();
};

Task<> retry_forever(EventLoop& loop, bool& is_unwound) {
  const ScopeExit on_exit([&is_unwound] { is_unwound = true; });
  while (true) {
    try {
      co_await Future<>(loop).get(loop.now() + 1s);
    } catch (const std::exception&) {
      continue;
    }
  }
}

TEST_F(EventLoopTest, TimersFireInOrderUnlessCancelled) {
  std::vector<int> fired;
  const auto second = loop.schedule(loop.now() + 2s, [&] { fired.push_back(2); });
  const auto first = loop.schedule(loop.now() + 1s, [&] { fired.push_back(1); });
  auto cancelled = loop.schedule(loop.now() + 1s, [&] { fired.push_back(3); });
  cancelled = {};
  time.advance(5s);
  EXPECT_THAT(fired, testing::ElementsAre(1, 2));
}

TEST_F(EventLoopTest, FutureGivesItsFirstValueToEveryWaiter) {
  const Future<int> future(loop);
  const auto other_waiter = start_task(loop, future.get());
  const auto timer = loop.schedule(loop.now() + 1s, [&] {
    future.set_value(7);
    future.set_value(8);
  });
  EXPECT_EQ(time.run_task(loop, future.get()), 7);
  EXPECT_EQ(other_waiter.get_result(), 7);
}

TEST_F(EventLoopTest, FutureTimesOutAtTheDeadline) {
  const TimePoint deadline = loop.now() + 3s;
  EXPECT_THAT([&] { time.run_task(loop, Future<>(loop).get(deadline)); }, throws_error(ErrorCode::timeout));
  EXPECT_EQ(loop.now(), deadline);
}

TEST_F(EventLoopTest, DefectOfADroppedTaskIsReported) {
  const auto count_reports = [this](const std::exception_ptr& failure) {
    const std::int64_t initial_count = get_defect_count();
    start_task(loop, [](std::exception_ptr thrown) -> Task<> { co_return std::rethrow_exception(thrown); }(failure));
    time.advance(1s);
    return get_defect_count() - initial_count;
  };
  EXPECT_EQ(count_reports(std::make_exception_ptr(Error(ErrorCode::timeout, "expected"))), 0);
  EXPECT_DEBUG_DEATH(EXPECT_EQ(count_reports(std::make_exception_ptr(std::logic_error("defect"))), 1), "");
}

TEST_F(EventLoopTest, SemaphoreLosesNoPermitToAWaiterThatLeaves) {
  Semaphore semaphore(loop, 1);
  const auto use_permit = [](Task<Subscription> acquisition) -> Task<> {
    const Subscription permit = co_await std::move(acquisition);
  };
  const Future<> released(loop);
  loop.spawn([](Task<Subscription> acquisition, Future<> end) -> Task<> {
    const Subscription permit = co_await std::move(acquisition);
    co_await end.get();
  }(semaphore.acquire(), released));
  const std::stop_source stop;
  const auto late = start_task(loop, use_permit(semaphore.acquire(loop.now() + 1s)));
  const auto cancelled = start_task(loop, use_permit(semaphore.acquire(no_deadline, stop.get_token())));
  const auto last = start_task(loop, use_permit(semaphore.acquire()));
  time.advance(2s);
  EXPECT_THAT([&] { late.get_result(); }, throws_error(ErrorCode::timeout));

  // The permit reaches the waiter before its cancellation does.
  released.set_value();
  stop.request_stop();
  time.advance(1s);
  ASSERT_TRUE(cancelled.is_ready());
  EXPECT_THAT([&] { cancelled.get_result(); }, throws_error(ErrorCode::cancelled));
  EXPECT_TRUE(last.is_ready());
}

TEST_F(EventLoopTest, StopRequestCancelsASleep) {
  std::stop_source stop;
  const auto timer = loop.schedule(loop.now() + 1s, [&] { stop.request_stop(); });
  const auto sleep = start_task(loop, loop.sleep_for(1min, stop.get_token()));
  time.advance(1s);
  ASSERT_TRUE(sleep.is_ready());
  EXPECT_THAT([&] { sleep.get_result(); }, throws_error(ErrorCode::cancelled));
}

TEST_F(EventLoopTest, ShutDownUnwindsARetryLoop) {
  bool is_unwound = false;
  loop.spawn(retry_forever(loop, is_unwound));
  time.advance(10s);
  EXPECT_FALSE(is_unwound);
  loop.shut_down();
  EXPECT_TRUE(is_unwound);
}

TEST(RunBlockingTest, RunsOnAnotherThreadAndPropagatesErrors) {
  EventLoop loop;
  EXPECT_NE(run_until_complete(loop, run_blocking(loop, [] { return std::this_thread::get_id(); })),
            std::this_thread::get_id());
  const auto fail = [] { throw Error(ErrorCode::disk_full, "no space"); };
  EXPECT_THAT([&] { run_until_complete(loop, run_blocking(loop, fail)); }, throws_error(ErrorCode::disk_full));
  loop.shut_down();
}

}  // namespace
}  // namespace playhead
