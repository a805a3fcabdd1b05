#include "core/descriptor_wait.hpp"

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <fcntl.h>
#include <poll.h>

#include "core/error.hpp"

namespace playhead {

Task<bool> wait_for_descriptor(EventLoop& loop, int descriptor, Readiness readiness, TimePoint deadline,
                               std::stop_token stop) {
  using Stream = boost::asio::posix::stream_descriptor;
  Stream duplicate(loop.get_io_context(), check_system_call(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0), "fcntl"));
  const auto start_wait = [&](const EventLoop::Waker& wake) {
    duplicate.async_wait(readiness == Readiness::readable ? Stream::wait_read : Stream::wait_write,
                         [wake](const boost::system::error_code&) { wake(); });
  };
  pollfd request{.fd = descriptor, .events = static_cast<short>(readiness == Readiness::readable ? POLLIN : POLLOUT)};
  // Asio may complete the wait with a queued event of a closed descriptor, whose state `duplicate` has reused.
  while (co_await loop.suspend(start_wait, deadline, stop)) {
    if (check_system_call(TEMP_FAILURE_RETRY(::poll(&request, 1, 0)), "poll") > 0) {
      co_return true;
    }
  }
  co_return false;
}

}  // namespace playhead
