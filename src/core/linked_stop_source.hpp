#pragma once

#include <functional>
#include <stop_token>

namespace playhead {

/// A stop source that is requested as soon as either of two tokens is, while this object lives.
class LinkedStopSource {
 public:
  LinkedStopSource(const std::stop_token& first, const std::stop_token& second)
      : first_link_(first, [this] { source_.request_stop(); }),
        second_link_(second, [this] { source_.request_stop(); }) {}

  std::stop_token get_token() const { return source_.get_token(); }

 private:
  std::stop_source source_;
  std::stop_callback<std::function<void()>> first_link_;
  std::stop_callback<std::function<void()>> second_link_;
};

}  // namespace playhead
