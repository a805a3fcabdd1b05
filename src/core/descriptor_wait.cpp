#include "core/descriptor_wait.hpp"

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <fcntl.h>

#include "core/error.hpp"

namespace playhead {

Task<bool> wait_for_descriptor(EventLoop& loop, int descriptor, Readiness readiness, TimePoint deadline,
                               std::stop_token stop) {
  using Stream = boost::asio::posix::stream_descriptor;
  Stream duplicate(loop.get_io_context(), check_system_call(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0), "fcntl"));
  co_return co_await loop.suspend(
      [&](const EventLoop::Waker& wake) {
        duplicate.async_wait(readiness == Readiness::readable ? Stream::wait_read : Stream::wait_write,
                             [wake](const boost::system::error_code&) { wake(); });
      },
      deadline, std::move(stop));
}

}  // namespace playhead
