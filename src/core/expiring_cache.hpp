#pragma once

#include "core/event_loop.hpp"
#include "core/lru_cache.hpp"

namespace playhead {

/// An LruCache whose memory follows the load: an entry expires between `lifetime` and twice that after its last use.
template <typename Key, typename Value>
class ExpiringCache : private LruCache<Key, Value> {
  using Base = LruCache<Key, Value>;

 public:
  ExpiringCache(EventLoop& loop, std::size_t capacity, Duration lifetime)
      : Base(capacity), loop_(loop), lifetime_(lifetime) {}
  ExpiringCache(const ExpiringCache&) = delete;
  ExpiringCache& operator=(const ExpiringCache&) = delete;

  using Base::erase;
  using Base::erase_if;
  using Base::find;

  void insert(const Key& key, Value value, std::size_t size) {
    Base::insert(key, std::move(value), size);
    if (!expiry_timer_) {
      schedule_expiry();
    }
  }

 private:
  void schedule_expiry() {
    expiry_timer_ = loop_.schedule(loop_.now() + lifetime_, [this] {
      expiry_timer_ = {};
      Base::erase_unused();
      if (!Base::empty()) {
        schedule_expiry();
      }
    });
  }

  EventLoop& loop_;
  Duration lifetime_;
  Subscription expiry_timer_;
};

}  // namespace playhead
