#pragma once

#include <map>

#include <boost/asio/posix/stream_descriptor.hpp>

#include "core/event_loop.hpp"

namespace playhead {

/// Reports the readiness of sockets that a C library owns.
class SocketWatcher {
 public:
  /// `is_input` tells whether `descriptor` is readable or writable.
  using Callback = std::function<void(int descriptor, bool is_input)>;

  SocketWatcher(EventLoop& loop, Callback on_ready) : loop_(loop), on_ready_(std::move(on_ready)) {}

  /// Replaces the events of `descriptor`. It may be closed only after both were set to false.
  void watch_socket(int descriptor, bool awaits_input, bool awaits_output);

 private:
  using Descriptor = boost::asio::posix::stream_descriptor;

  void await_event(const std::weak_ptr<Descriptor>& watch, bool is_input);

  EventLoop& loop_;
  Callback on_ready_;
  std::map<int, std::shared_ptr<Descriptor>> watches_;
};

}  // namespace playhead
