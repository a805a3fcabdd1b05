#pragma once

#include "media/container/demux/block_cache.hpp"

namespace playhead {

/// Finds the channel count of an Opus stream in MPEG-TS, which only the program map table states.
class OpusChannelFinder {
 public:
  OpusChannelFinder(BlockCache& source, int packet_id) : source_(source), packet_id_(packet_id) {}

  /// Returns the count for the payload at `offset` as in AudioCodec, or 0 without a table shortly before it.
  /// `offset` must not decrease between calls.
  int find_channel_count(std::int64_t offset);

 private:
  BlockCache& source_;
  int packet_id_;
  std::int64_t searched_end_offset_ = 0;
  int channel_count_ = 0;
};

}  // namespace playhead
