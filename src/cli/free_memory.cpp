#include "cli/free_memory.hpp"

#include <gperftools/malloc_extension_c.h>

#include "core/future.hpp"
#include "core/metrics.hpp"

namespace playhead {

Task<> return_free_memory([[maybe_unused]] EventLoop& loop) {
#ifdef PLAYHEAD_USES_TCMALLOC
  auto& gauge =
      get_gauge("playhead_heap_allocated_bytes", "Memory in use, without the allocator's caches and free pages.");
  for (TimePoint release_time = loop.now() + 1min;; co_await loop.sleep_for(5s)) {
    std::size_t allocated_bytes = 0;
    MallocExtension_GetNumericProperty("generic.current_allocated_bytes", &allocated_bytes);
    gauge.Set(static_cast<double>(allocated_bytes));
    if (loop.now() >= release_time) {
      co_await run_blocking(loop, MallocExtension_ReleaseFreeMemory);
      release_time = loop.now() + 1min;
    }
  }
#endif
  co_return;
}

}  // namespace playhead
