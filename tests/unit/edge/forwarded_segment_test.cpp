#include "edge/viewing/forwarded_segment.hpp"

#include "support/error_matchers.hpp"
#include "support/virtual_time.hpp"

namespace playhead {
namespace {

struct ForwardedSegmentTest : testing::Test {
  ForwardedSegmentTest() { loop.spawn(body.await_segment(fetched.get(), refetched.get())); }
  ~ForwardedSegmentTest() override { loop.shut_down(); }

  Task<Bytes> admit_bytes(Bytes bytes) {
    admitted += bytes.view();
    co_return bytes;
  }

  Task<> receive_part(Bytes part) {
    received += part.view();
    co_return;
  }

  /// Returns the end of the body of the segment "head+rest".
  Future<> receive_head() {
    body.set_head(Bytes("head"), 9);
    auto end = start_task(loop, body.write_parts(std::bind_front(&ForwardedSegmentTest::receive_part, this)));
    time.advance(1ms);
    EXPECT_TRUE(body.get_first_part().is_ready());
    EXPECT_EQ(received, "head");
    EXPECT_FALSE(end.is_ready());
    return end;
  }

  void expect_abort(const Future<>& end, ErrorCode code) {
    time.advance(1ms);
    EXPECT_THAT([&] { end.get_result(); }, throws_error(code));
    EXPECT_EQ(received, "head");
  }

  VirtualTime time;
  EventLoop& loop = time.add_loop();
  Future<std::optional<Bytes>> fetched{loop};
  Future<Bytes> refetched{loop};
  ForwardedSegment body{loop, std::bind_front(&ForwardedSegmentTest::admit_bytes, this)};
  std::string admitted;
  std::string received;
};

TEST_F(ForwardedSegmentTest, WithoutAHeadTheFirstPartIsTheSegment) {
  fetched.set_value(Bytes("whole"));
  time.advance(1ms);
  body.set_head(Bytes("wh"), 5);
  EXPECT_EQ(body.get_first_part().get_result(), Bytes("whole"));
  EXPECT_EQ(body.get_segment_size(), std::nullopt);
}

TEST_F(ForwardedSegmentTest, TheHeadIsSentBeforeTheRestArrives) {
  const Future<> end = receive_head();
  fetched.set_value(Bytes("head+rest"));
  time.advance(1ms);
  end.get_result();
  EXPECT_EQ(received, "head+rest");
  EXPECT_EQ(admitted, "+rest");
}

TEST_F(ForwardedSegmentTest, ASavedSegmentCompletesTheHeadOfAFailedHolder) {
  const Future<> end = receive_head();
  fetched.set_value(std::nullopt);
  refetched.set_value(Bytes("head+rest"));
  time.advance(1ms);
  end.get_result();
  EXPECT_EQ(received, "head+rest");
}

TEST_F(ForwardedSegmentTest, TheBodyIsAbortedIfNoHostHasTheRest) {
  const Future<> end = receive_head();
  fetched.set_value(std::nullopt);
  refetched.set_error({ErrorCode::hold_timeout, "the segment is not ready"});
  expect_abort(end, ErrorCode::hold_timeout);
}

TEST_F(ForwardedSegmentTest, TheBodyIsAbortedIfTheSegmentHasAnotherHead) {
  const Future<> end = receive_head();
  fetched.set_value(Bytes("HEAD+rest"));
  expect_abort(end, ErrorCode::internal);
}

TEST_F(ForwardedSegmentTest, TheBodyIsAbortedIfTheSegmentHasAnotherSize) {
  const Future<> end = receive_head();
  fetched.set_value(Bytes("head+"));
  expect_abort(end, ErrorCode::internal);
}

}  // namespace
}  // namespace playhead
