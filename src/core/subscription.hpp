#pragma once

#include <functional>
#include <memory>
#include <utility>
#include <vector>

namespace playhead {

/// A movable handle that cancels a timer, a callback or a reservation when it is destroyed or assigned to.
class [[nodiscard]] Subscription {
 public:
  Subscription() = default;
  explicit Subscription(std::function<void()> cancel) : cancel_(std::move(cancel)) {}
  Subscription(Subscription&& other) noexcept : cancel_(std::exchange(other.cancel_, nullptr)) {}
  Subscription& operator=(Subscription other) noexcept {
    std::swap(cancel_, other.cancel_);
    return *this;
  }
  ~Subscription() {
    if (cancel_) {
      cancel_();
    }
  }

  explicit operator bool() const { return static_cast<bool>(cancel_); }

 private:
  std::function<void()> cancel_;
};

/// A list of callbacks on one thread. A callback may subscribe or unsubscribe, and a Subscription may outlive the list.
template <typename... Arguments>
class CallbackList {
 public:
  using Callback = std::function<void(Arguments...)>;

  Subscription subscribe(Callback callback) {
    auto shared_callback = std::make_shared<Callback>(std::move(callback));
    std::erase_if(callbacks_, [](const auto& entry) { return entry.expired(); });
    callbacks_.push_back(shared_callback);
    return Subscription([shared_callback]() mutable { shared_callback.reset(); });
  }

  void notify(Arguments... arguments) const {
    for (const auto& entry : std::vector(callbacks_)) {
      if (const auto callback = entry.lock()) {
        (*callback)(arguments...);
      }
    }
  }

 private:
  std::vector<std::weak_ptr<Callback>> callbacks_;
};

}  // namespace playhead
