#pragma once

#include "core/event_loop.hpp"
#include "core/segment_key.hpp"

namespace playhead {

struct ScrubbedStore {
  /// Returns the lowest key at or after its argument.
  std::function<std::optional<SegmentKey>(const SegmentKey&)> find_next;
  /// Verifies one file. Returns its size if it is intact, and otherwise 0.
  std::function<Task<std::int64_t>(SegmentKey)> scrub_file;
};

/// Verifies every file of `store`, at `bytes_per_second`. A pass begins at most once per `minimum_pass_interval`. It
/// never returns.
Task<> run_scrub(EventLoop& loop, ScrubbedStore store, std::int64_t bytes_per_second, Duration minimum_pass_interval);

}  // namespace playhead
