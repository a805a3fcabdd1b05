#pragma once

#include <map>

#include "core/event_loop.hpp"

namespace playhead {

/// A set that drops each value `lifetime` after its latest insertion.
template <typename T>
class ExpiringSet {
 public:
  ExpiringSet(EventLoop& loop, Duration lifetime) : loop_(loop), lifetime_(lifetime) {}
  ExpiringSet(const ExpiringSet&) = delete;
  ExpiringSet& operator=(const ExpiringSet&) = delete;

  void insert(const T& value) {
    expiry_timers_[value] = loop_.schedule(loop_.now() + lifetime_, [this, value] { expiry_timers_.erase(value); });
  }
  void erase(const T& value) { expiry_timers_.erase(value); }
  std::size_t size() const { return expiry_timers_.size(); }
  bool contains(const T& value) const { return expiry_timers_.contains(value); }

 private:
  EventLoop& loop_;
  Duration lifetime_;
  std::map<T, Subscription> expiry_timers_;
};

}  // namespace playhead
