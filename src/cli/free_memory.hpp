#pragma once

#include "core/event_loop.hpp"

namespace playhead {

/// Returns the allocator's free pages to the system once a minute. A peak such as an import's would stay resident.
/// It also publishes the size of the heap.
Task<> return_free_memory(EventLoop& loop);

}  // namespace playhead
