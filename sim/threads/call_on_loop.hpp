#pragma once

#include <future>

#include "core/event_loop.hpp"

namespace playhead::sim {

/// Calls `function` on `loop`, which another thread runs. Blocks, and returns its result or rethrows its exception.
template <typename Function>
auto call_on_loop(EventLoop& loop, Function function) {
  const auto task = std::make_shared<std::packaged_task<std::invoke_result_t<Function>()>>(std::move(function));
  auto result = task->get_future();
  loop.post([task] { (*task)(); });
  return result.get();
}

}  // namespace playhead::sim
