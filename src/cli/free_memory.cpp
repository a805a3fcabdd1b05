#include "cli/free_memory.hpp"

#include <gperftools/malloc_extension_c.h>

#include "core/future.hpp"

namespace playhead {

Task<> return_free_memory(EventLoop& loop) {
  while (true) {
    co_await loop.sleep_for(1min);
#ifdef PLAYHEAD_USES_TCMALLOC
    co_await run_blocking(loop, MallocExtension_ReleaseFreeMemory);
#endif
  }
}

}  // namespace playhead
