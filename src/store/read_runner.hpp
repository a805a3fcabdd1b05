#pragma once

#include <atomic>
#include <set>

#include "core/semaphore.hpp"

namespace playhead {

/// Runs blocking reads of a disk, and abandons each one that makes no progress for 5 s, so that it delays no other.
class ReadRunner {
 public:
  /// A read that consists of many system calls increments it after each.
  using Progress = std::atomic<std::int64_t>;

  explicit ReadRunner(EventLoop& loop);

  /// Returns the result of `work`. Throws std::system_error with std::errc::timed_out if it hangs, and without calling
  /// it while an earlier read of `name`, or too many others, still hang. `work` may outlive the caller.
  template <typename Work>
  Task<std::invoke_result_t<Work, Progress&>> run_read(std::string name, Work work) {
    using Result = std::invoke_result_t<Work, Progress&>;
    if constexpr (std::is_void_v<Result>) {
      co_await execute_read(std::move(name), std::move(work));
    } else {
      const auto result = std::make_shared<std::optional<Result>>();
      co_await execute_read(std::move(name),
                            [result, work = std::move(work)](Progress& progress) { result->emplace(work(progress)); });
      co_return std::move(**result);
    }
  }

  bool is_hung(const std::string& name) const { return hung_names_.contains(name); }
  bool has_hung_read() const { return !hung_names_.empty(); }

 private:
  Task<> execute_read(std::string name, std::function<void(Progress&)> work);

  EventLoop& loop_;
  Semaphore permits_;
  std::multiset<std::string> hung_names_;
};

}  // namespace playhead
