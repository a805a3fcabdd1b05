#pragma once

#include <functional>
#include <memory>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>

namespace playhead {

/// A weak reference to an object that only the thread of one io_context may use. Any thread may hold it.
template <typename T>
class ThreadBound {
 public:
  ThreadBound(boost::asio::io_context& context, std::weak_ptr<T> target)
      : context_(&context), target_(std::move(target)) {}

  /// Invokes `function` with the object and `arguments` on the object's thread, unless it is destroyed by then. The
  /// calls of one thread keep their order.
  template <typename Function, typename... Arguments>
  void post(Function function, Arguments... arguments) const {
    boost::asio::post(*context_, [target = target_, function, ... arguments = std::move(arguments)]() mutable {
      if (const auto object = target.lock()) {
        std::invoke(function, *object, std::move(arguments)...);
      }
    });
  }

 private:
  boost::asio::io_context* context_;
  std::weak_ptr<T> target_;
};

}  // namespace playhead
