#pragma once

#include <functional>
#include <optional>

#include "core/bytes.hpp"

namespace playhead {

/// Bytes that the thread which sends them reads itself, so that they are still in its core's cache when the kernel
/// copies them (journal/warm-path.md).
struct DeferredBytes {
  std::size_t size = 0;
  /// Returns exactly `size` verified bytes, or nullopt if they are damaged or their read would wait for the disk. It
  /// may be called on any thread.
  std::function<std::optional<Bytes>()> try_read;
};

}  // namespace playhead
