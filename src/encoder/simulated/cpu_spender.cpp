#include "encoder/simulated/cpu_spender.hpp"

#include <atomic>
#include <thread>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "core/cpu_time.hpp"
#include "core/hash.hpp"
#include "encoder/cost_model.hpp"

namespace playhead {
namespace {

/// Spins until the threads' own CPU clocks have advanced by the requested time, so that time during which they are
/// preempted or stopped does not count. The threads decrement one counter: a preempted one does not delay the others.
class BurningSpender final : public CpuSpender {
 public:
  void spend_cpu(Duration cpu_time, int thread_count, EncodeMonitor& /*monitor*/) override {
    const auto remaining = std::make_shared<std::atomic<Duration::rep>>(cpu_time.count());
    for (int helper = 1; helper < thread_count; ++helper) {
      boost::asio::post(helpers_, [remaining] { burn_cpu(*remaining); });
    }
    burn_cpu(*remaining);
  }

 private:
  static void burn_cpu(std::atomic<Duration::rep>& remaining) {
    static constexpr std::array<char, 65536> block{};
    for (Duration previous = get_cpu_time(CLOCK_THREAD_CPUTIME_ID); remaining > 0;) {
      compute_checksum({block.data(), block.size()});
      const Duration current = get_cpu_time(CLOCK_THREAD_CPUTIME_ID);
      remaining -= (current - std::exchange(previous, current)).count();
    }
  }

  boost::asio::thread_pool helpers_{SegmentCost::thread_count - 1};
};

/// Deducts each sleep's overrun from the next sleeps. The deduction is bounded, so a stopped process gains nothing.
class SleepingSpender final : public CpuSpender {
 public:
  void spend_cpu(Duration cpu_time, int thread_count, EncodeMonitor& monitor) override {
    const TimePoint end = TimePoint::clock::now() + monitor.charge_modelled_cpu(cpu_time, thread_count) - overrun_;
    std::this_thread::sleep_until(end);
    overrun_ = std::min<Duration>(TimePoint::clock::now() - end, 5ms);
  }

 private:
  Duration overrun_{};
};

class SkippingSpender final : public CpuSpender {
 public:
  void spend_cpu(Duration /*cpu_time*/, int /*thread_count*/, EncodeMonitor& /*monitor*/) override {}
};

}  // namespace

std::unique_ptr<CpuSpender> make_cpu_spender(std::string_view mode) {
  if (mode == "skip") {
    return std::make_unique<SkippingSpender>();
  }
  if (mode == "sleep") {
    return std::make_unique<SleepingSpender>();
  }
  return std::make_unique<BurningSpender>();
}

}  // namespace playhead
