#pragma once

#include "core/time.hpp"
#include "swarm/torrent_layout.hpp"

namespace playhead {

/// The ranges within a block that a peer may be asked for.
enum class RequestShape { any_range, block_prefix, whole_block };

/// Returns the smallest range of `shape` that contains `range`. A whole block includes the padding after a file.
ByteRange extend_to_shape(ByteRange range, RequestShape shape, const TorrentLayout& layout);

/// Learns whether a peer serves partial blocks, over all of its connections.
///
/// A peer that refuses them may close the connection, reject them or ignore them, and any peer does each of these at
/// times. So the fallback to whole blocks needs a high failure ratio, and it expires, later after each repetition.
class PartialBlockSupport {
 public:
  bool requires_whole_blocks(TimePoint now) const { return now < fallback_end_; }
  bool has_answers() const { return answer_count_ > 0; }

  void record_answer() { ++answer_count_; }
  void record_failure(TimePoint now) { add_failures(1, now); }
  /// A close costs far more than a failed request, so it weighs more.
  void record_close(TimePoint now);
  /// Reverts the latest fallback, because its cause was a delay or a choke.
  void revert_fallback();

 private:
  void add_failures(std::int64_t count, TimePoint now);

  std::int64_t answer_count_ = 0;
  int fallback_count_ = 0;
  /// The failures since the latest fallback.
  std::int64_t failure_count_ = 0;
  TimePoint fallback_end_;
};

}  // namespace playhead
