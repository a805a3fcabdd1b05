#pragma once

#include <set>

#include "cluster/state_files.hpp"
#include "core/semaphore.hpp"

namespace playhead {

/// The shards whose only copy was damaged, in the file "members/lost-shards". Their records are unknown, not empty.
class LostShards {
 public:
  /// Blocks to read the file.
  LostShards(EventLoop& loop, StateFiles files);

  /// Throws ErrorCode::no_quorum if `shard` is lost.
  void require_intact(int shard) const;
  /// Returns once the change is durable.
  Task<> set_lost(int shard, bool is_lost);

 private:
  EventLoop& loop_;
  StateFiles files_;
  std::set<int> shards_;
  Semaphore save_lock_{loop_, 1};
};

}  // namespace playhead
