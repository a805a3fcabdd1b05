#pragma once

#include <deque>

#include "cluster/membership/host_directory.hpp"
#include "store/storage.hpp"

namespace playhead {

/// Tells whether the fleet's caches can take segments that no viewer has asked for, without evicting any that viewers
/// use.
class SpareSpace {
 public:
  SpareSpace(EventLoop& loop, Rpc& rpc, HostDirectory& hosts, Storage& storage);

  /// Returns whether this host and each replica host of `keys` have `size` bytes to spare. A silent host has none.
  Task<bool> can_store(std::vector<SegmentKey> keys, std::int64_t size);

 private:
  bool has_local_space(std::int64_t size) const;
  Task<> sample_use_clock();

  EventLoop& loop_;
  HostDirectory& hosts_;
  Storage& storage_;
  /// SegmentTable::get_use_clock() at regular intervals, the oldest first.
  std::deque<std::int64_t> use_clocks_;
};

}  // namespace playhead
