#pragma once

#include <vector>

#include "media/container/demux/block_cache.hpp"

namespace playhead {

/// A subtitle block that a Matroska file's Cues element lists. libavformat exposes neither its duration nor its offset.
struct MatroskaCue {
  /// In the stream's time base. The duration is 0 if it is not listed.
  std::int64_t timestamp = 0;
  std::int64_t duration = 0;
  std::int64_t track_number = 0;
  /// The offset of the cluster, and that of the block within the cluster's content.
  std::int64_t cluster_offset = 0;
  std::int64_t relative_offset = -1;
};

/// Returns the cues of each subtitle track, in the order of the tracks. They are empty unless all have an offset.
/// It reads only elements that opening the file has read.
std::vector<std::vector<MatroskaCue>> read_matroska_cue_index(BlockCache& source);

/// Returns the range of the block of `cue`, or nullopt if there is no such block. It does not read the cluster's
/// header, which can lie in another piece of the torrent.
std::optional<ByteRange> find_cue_block(BlockCache& source, const MatroskaCue& cue);

}  // namespace playhead
