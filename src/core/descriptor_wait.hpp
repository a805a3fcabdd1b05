#pragma once

#include "core/event_loop.hpp"

namespace playhead {

enum class Readiness { readable, writable };

/// Returns true once `descriptor` has `readiness` or has failed, and false at `deadline`. Throws ErrorCode::cancelled
/// on `stop`. It leaves the descriptor in non-blocking mode.
Task<bool> wait_for_descriptor(EventLoop& loop, int descriptor, Readiness readiness, TimePoint deadline = no_deadline,
                               std::stop_token stop = {});

}  // namespace playhead
