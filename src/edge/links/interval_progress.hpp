#pragma once

#include "cluster/state_files.hpp"
#include "core/future.hpp"
#include "core/interval_set.hpp"
#include "edge/viewing/viewing_id.hpp"

namespace playhead {

/// The segments that plain links' responses in progress have yet to send. They are saved, so that the host's next
/// process can send them to a player that skips the rest of a response which is cut short.
class IntervalProgress {
 public:
  explicit IntervalProgress(EventLoop& loop) : loop_(loop), changed_(loop), saved_(loop) {}

  /// Reads what the previous process has left, and saves each change from now on.
  void persist(const StateFiles& files);
  /// Returns the segments that the previous process has not sent, until this one calls set_unsent() for `id`.
  SegmentRange find_interrupted(const ViewingId& id) const;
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

  void note_change();
  Task<> save_changes(StateFiles files);

  EventLoop& loop_;
  Condition changed_;
  Condition saved_;
  std::map<ViewerKey, Entry> entries_;
  bool is_persistent_ = false;
  std::int64_t change_count_ = 0;
  std::int64_t saved_change_count_ = 0;
};

}  // namespace playhead
