#pragma once

#include "core/semaphore.hpp"
#include "store/hang_detector.hpp"

namespace playhead {

/// Runs blocking changes of a disk on a few threads, so that a disk that hangs takes no more than those.
class WriteRunner {
 public:
  explicit WriteRunner(EventLoop& loop) : permits_(loop, thread_count), hangs_(loop) {}

  /// Throws std::system_error with std::errc::timed_out while any write has been running for over 5 s. `work` then
  /// either has begun and outlives the caller, or never begins.
  Task<> run_write(std::function<void()> work) {
    const auto caller = std::make_shared<int>();
    co_await hangs_.abandon_if_hung(run_with_permit(std::move(work), caller));
  }

 private:
  static constexpr std::size_t thread_count = 4;

  Task<> run_with_permit(std::function<void()> work, std::weak_ptr<int> caller) {
    const Subscription permit = co_await permits_.acquire();
    if (!caller.expired()) {
      co_await hangs_.run_watched(std::move(work));
    }
  }

  Semaphore permits_;
  HangDetector hangs_;
};

}  // namespace playhead
