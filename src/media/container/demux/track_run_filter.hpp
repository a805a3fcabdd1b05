#pragma once

#include <set>

#include "media/container/demux/block_cache.hpp"

namespace playhead {

/// Empties each `trun` box of an MP4 file that claims more samples than the file can hold.
///
/// If the samples have only default values, they take no room in the box, and libavformat indexes every one of them
/// without reading anything. The filter ends a read just before such a count. Only a parser of boxes then fills its
/// buffer from there, so the same bytes inside a sample are never changed.
class TrackRunFilter {
 public:
  explicit TrackRunFilter(BlockCache& source) : source_(source) {}

  /// Returns what the demuxer's buffer gets instead of `bytes`, which begin at `offset` in the file.
  std::string_view filter_bytes(std::int64_t offset, std::string_view bytes);

 private:
  bool accept_sample_count(std::int64_t offset);

  BlockCache& source_;
  /// The last bytes that have been returned, and the offset after them.
  std::string tail_;
  std::int64_t tail_end_ = 0;
  std::set<std::int64_t> accepted_offsets_;
  std::int64_t sample_count_ = 0;
};

}  // namespace playhead
