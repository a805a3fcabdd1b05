#include "core/descriptor_wait.hpp"

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include "core/file.hpp"
#include "core/future.hpp"

namespace playhead {
namespace {

using Stream = boost::asio::posix::stream_descriptor;

/// Closes a descriptor whose event the reactor has queued, so that the next descriptor reuses its state.
Task<bool> wait_after_closing_a_ready_descriptor(EventLoop& loop, int descriptor) {
  Stream first(loop.get_io_context(), ::eventfd(1, EFD_CLOEXEC));
  Stream second(loop.get_io_context(), ::eventfd(1, EFD_CLOEXEC));
  co_await first.async_wait(Stream::wait_read, boost::asio::use_awaitable);
  second.close();
  co_return co_await wait_for_descriptor(loop, descriptor, Readiness::readable, loop.now() + 50ms);
}

TEST(DescriptorWait, IgnoresTheEventOfAClosedDescriptor) {
  for (const bool is_readable : {false, true}) {
    EventLoop loop(0);
    const FileDescriptor descriptor(::eventfd(is_readable ? 1 : 0, EFD_CLOEXEC));
    EXPECT_EQ(run_until_complete(loop, wait_after_closing_a_ready_descriptor(loop, descriptor.get())), is_readable);
  }
}

}  // namespace
}  // namespace playhead
