#include "store/read_runner.hpp"

#include "store/hang_detector.hpp"

namespace playhead {
namespace {

/// Together they bound the blocking threads that reads occupy.
constexpr std::size_t permit_count = 6;
constexpr std::size_t maximum_hung_count = 12;

/// It is destroyed on the loop, by its caller or at the end of an abandoned read.
struct Read {
  std::function<void(ReadRunner::Progress&)> work;
  Condition ended;
  ReadRunner::Progress progress = 0;
  std::exception_ptr failure;
  bool has_ended = false;
  /// Lists the read in `hung_names_`.
  Subscription hang;
};

void start_read(EventLoop& loop, std::shared_ptr<Read> read) {
  loop.post_blocking([&loop, read = std::move(read)]() mutable {
    try {
      read->work(read->progress);
    } catch (const std::exception&) {
      read->failure = std::current_exception();
    }
    loop.post([read = std::move(read)] {
      read->has_ended = true;
      read->hang = {};
      read->ended.notify_all();
    });
  });
}

}  // namespace

ReadRunner::ReadRunner(EventLoop& loop) : loop_(loop), permits_(loop, permit_count) {}

Task<> ReadRunner::execute_read(std::string name, std::function<void(Progress&)> work) {
  const Subscription permit = co_await permits_.acquire();
  if (is_hung(name) || hung_names_.size() >= maximum_hung_count) {
    std::rethrow_exception(HangDetector::make_hang_error());
  }
  const auto read = std::make_shared<Read>(std::move(work), Condition(loop_));
  start_read(loop_, read);
  for (std::int64_t tick_count = 0, progress = 0; !read->has_ended; ++tick_count) {
    if (const std::int64_t current = read->progress; std::exchange(progress, current) != current) {
      tick_count = 0;
    }
    if (tick_count > HangDetector::timeout_tick_count) {
      read->hang = Subscription([this, entry = hung_names_.insert(name)] { hung_names_.erase(entry); });
      std::rethrow_exception(HangDetector::make_hang_error());
    }
    co_await read->ended.wait(loop_.now() + HangDetector::tick_interval);
  }
  if (read->failure) {
    std::rethrow_exception(read->failure);
  }
}

}  // namespace playhead
