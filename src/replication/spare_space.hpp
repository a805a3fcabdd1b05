#pragma once

#include <deque>

#include "cluster/membership/host_directory.hpp"
#include "store/storage.hpp"

namespace playhead {

/// Tells whether the fleet's caches can take segments that no viewer has asked for, without evicting any that viewers
/// use.
class SpareSpace {
 public:
  /// An encoded segment that has not been used for `unused_duration` is spare space, because a cache in use is always
  /// full.
  SpareSpace(EventLoop& loop, Rpc& rpc, HostDirectory& hosts, Storage& storage,
             Duration unused_duration = std::chrono::weeks(1));

  /// Returns whether this host and each replica host of `keys` have `size` bytes to spare. A silent host has none.
  /// A host whose spare space is unused segments deletes that many bytes of them.
  Task<bool> can_store(std::vector<SegmentKey> keys, std::int64_t size);

 private:
  Task<bool> free_local_space(std::int64_t size);
  Task<> sample_use_clock(Duration interval);

  EventLoop& loop_;
  HostDirectory& hosts_;
  Storage& storage_;
  /// SegmentTable::get_use_clock() at regular intervals, the oldest first.
  std::deque<std::int64_t> use_clocks_;
};

}  // namespace playhead
