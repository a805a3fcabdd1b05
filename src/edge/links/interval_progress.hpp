#pragma once

#include "cluster/state_files.hpp"
#include "core/future.hpp"
#include "core/interval_set.hpp"
#include "core/lru_cache.hpp"
#include "edge/viewing/link_homes.hpp"

namespace playhead {

/// The segments that plain links' responses in progress have yet to send, for a player that skips the rest of a
/// response which is cut short. The sender saves them for its next process, and copies them to the link's home and its
/// successor, so any host can send them after any one host has failed.
class IntervalProgress {
 public:
  IntervalProgress(Rpc& rpc, const LinkHomes& homes);

  /// Reads what the previous process has left, and saves each change from now on.
  void persist(const StateFiles& files);
  /// Returns the segments that the previous process has not sent, until this one calls set_unsent() for `link`.
  SegmentRange find_interrupted(const ViewerKey& link) const;
  /// Returns the segments before `end` that any host has failed to send.
  Task<SegmentRange> fetch_interrupted(ViewingId id, SegmentIndex end) const;
  void set_unsent(const ViewingId& id, SegmentRange unsent);
  /// Removes the entry of `id` if it still belongs to a response that ends at `end`.
  void end_response(const ViewingId& id, SegmentIndex end);
  /// Returns when the changes so far have been saved, or after a timeout that keeps a slow disk from stalling a player.
  Task<> wait_until_saved();

 private:
  struct Entry {
    SegmentRange unsent;
    std::int64_t expires_at_s = 0;
    bool is_interrupted = true;

    NLOHMANN_DEFINE_TYPE_INTRUSIVE(Entry, unsent, expires_at_s)
  };

  struct Copy {
    ViewerKey link;
    HostId sender;
    SegmentRange unsent;

    NLOHMANN_DEFINE_TYPE_INTRUSIVE(Copy, link, sender, unsent)
  };

  static constexpr RpcMethod<Copy, NoMessage> store_copy_method{"link.store_progress_copy"};
  static constexpr RpcMethod<ViewerKey, Copy> get_copy_method{"link.get_progress_copy"};
  static constexpr RpcMethod<ViewerKey, SegmentRange> get_interrupted_method{"link.get_interrupted_segments"};

  std::set<HostId> list_copy_hosts(const ViewingId& id) const;
  void note_change();
  Task<> save_changes(StateFiles files);

  Rpc& rpc_;
  const LinkHomes& homes_;
  EventLoop& loop_;
  Condition changed_;
  Condition saved_;
  std::map<ViewerKey, Entry> entries_;
  LruCache<ViewerKey, Copy> copies_{20'000};
  bool is_persistent_ = false;
  std::int64_t change_count_ = 0;
  std::int64_t saved_change_count_ = 0;
};

}  // namespace playhead
