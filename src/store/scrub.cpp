#include "store/scrub.hpp"

#include <algorithm>

namespace playhead {
namespace {

/// A small file counts as this size against the rate of the scrub, because it occupies a block of the disk.
constexpr std::int64_t minimum_scrubbed_size = 4 << 10;
/// After slow reads, the scrub exceeds its rate to make up for at most this time.
constexpr Duration maximum_scrub_lag = 1min;
/// Limits the pause that follows a slow read.
constexpr Duration maximum_scrub_pause = 100ms;

}  // namespace

Task<> run_scrub(EventLoop& loop, ScrubbedStore store, std::int64_t bytes_per_second, Duration minimum_pass_interval) {
  // The first pass begins at a random film, so that a host that restarts often still reaches every file.
  SegmentKey start{{FilmId(fmt::format("{:02x}", static_cast<int>(loop.draw_uniform() * 256)))}};
  for (TimePoint next_pass_time = loop.now();; start = {}) {
    TimePoint due_time = loop.now();
    for (auto key = store.find_next(start); key; key = store.find_next({key->track, key->index + 1})) {
      const TimePoint read_time = loop.now();
      const std::int64_t size = std::max(co_await store.scrub_file(*key), minimum_scrubbed_size);
      due_time = std::max(due_time, read_time - maximum_scrub_lag) +
                 from_seconds(static_cast<double>(size) / static_cast<double>(bytes_per_second));
      // A pause as long as the read leaves at least half of a slow disk's time to viewers.
      co_await loop.sleep_for(std::max(due_time - loop.now(), std::min(loop.now() - read_time, maximum_scrub_pause)));
    }
    co_await loop.sleep_for(next_pass_time - loop.now());
    next_pass_time = loop.now() + minimum_pass_interval;
  }
}

}  // namespace playhead
