#include "store/key_locks.hpp"

#include <algorithm>

namespace playhead {

bool KeyLocks::is_locked(const FilmId& film) const {
  return films_.contains(film) ||
         std::ranges::any_of(keys_, [&film](const SegmentKey& key) { return key.track.film == film; });
}

Task<Subscription> KeyLocks::lock_film(FilmId film) {
  while (is_locked(film)) {
    co_await unlocked_.wait();
  }
  co_return Subscription([this, entry = films_.insert(film).first] {
    films_.erase(entry);
    unlocked_.notify_all();
  });
}

Task<Subscription> KeyLocks::lock_key(SegmentKey key) {
  while (is_locked(key)) {
    co_await unlocked_.wait();
  }
  co_return Subscription([this, entry = keys_.insert(key).first] {
    keys_.erase(entry);
    unlocked_.notify_all();
  });
}

}  // namespace playhead
