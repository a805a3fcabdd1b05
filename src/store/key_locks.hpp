#pragma once

#include <set>

#include "core/future.hpp"
#include "core/segment_key.hpp"

namespace playhead {

/// The locks of a store's files. A film's lock excludes the locks of all its keys. Each is held until the result is
/// destroyed, and is taken without a suspension if it is free.
class KeyLocks {
 public:
  explicit KeyLocks(EventLoop& loop) : unlocked_(loop) {}

  Task<Subscription> lock_film(FilmId film);
  Task<Subscription> lock_key(SegmentKey key);
  bool is_locked(const FilmId& film) const;
  bool is_locked(const SegmentKey& key) const { return films_.contains(key.track.film) || keys_.contains(key); }

 private:
  std::set<FilmId> films_;
  std::set<SegmentKey> keys_;
  Condition unlocked_;
};

}  // namespace playhead
