#pragma once

#include <functional>

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>

#include "core/time.hpp"

namespace playhead {

/// A timer on the swarm's thread that can only be brought forward. It never fires after destruction.
class NetworkTimer {
 public:
  NetworkTimer(boost::asio::io_context& context, std::function<void()> callback)
      : state_(std::make_shared<State>(boost::asio::steady_timer(context), std::move(callback))) {}

  /// Makes the callback run once, `delay` from now at the latest.
  void schedule(Duration delay) {
    const TimePoint expiry = TimePoint::clock::now() + delay;
    if (expiry >= state_->expiry) {
      return;
    }
    state_->expiry = expiry;
    state_->timer.expires_at(expiry);
    state_->timer.async_wait([weak_state = std::weak_ptr(state_)](const boost::system::error_code& error) {
      if (const auto state = weak_state.lock(); state && !error) {
        state->expiry = no_deadline;
        state->callback();
      }
    });
  }

 private:
  struct State {
    boost::asio::steady_timer timer;
    std::function<void()> callback;
    TimePoint expiry = no_deadline;
  };

  std::shared_ptr<State> state_;
};

}  // namespace playhead
