#pragma once

#include <cstddef>

namespace playhead {

// FFmpeg treats many failed allocations as damage and conceals them without returning an error. So a worker intercepts
// the C library's allocation and thread creation, and uses no result that was computed after either has failed.

/// A failure with this much heap in use is attributed to the film. The rest of the sandbox's limit holds thread stacks.
inline constexpr std::size_t maximum_heap_size = std::size_t{3584} << 20;

std::size_t get_used_heap_size();

/// From now on, a failed allocation or thread creation calls exit_for_resource_shortage(), unless the allocation would
/// exceed `maximum_heap_size`. If `prints_error`, that exit writes its cause to stderr.
void enable_resource_guard(bool prints_error);

[[noreturn]] void exit_for_resource_shortage();

/// Returns whether an allocation beyond `maximum_heap_size` has failed since the previous call.
bool take_heap_limit_failure();
/// Returns what the next call of take_heap_limit_failure() would.
bool has_heap_limit_failure();

}  // namespace playhead
