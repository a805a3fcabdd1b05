#pragma once

#include <optional>

#include "media/container/block_cache.hpp"

namespace playhead {

// The few facts about a container's bytes that libavformat does not expose.

/// The size of the id of a cluster and of the other top-level Matroska elements.
inline constexpr int top_level_id_size = 4;

/// These return the offset of the first Matroska cluster, MP4 fragment or MPEG-PS pack at or after `offset`, or the
/// size of the file.
std::int64_t find_cluster(BlockCache& source, std::int64_t offset);
std::int64_t find_fragment(BlockCache& source, std::int64_t offset);
std::int64_t find_pack(BlockCache& source, std::int64_t offset);

/// Returns the last of the consecutive Matroska clusters that begin in `clusters`, reading only their headers.
ByteRange find_last_cluster(BlockCache& source, ByteRange clusters);

/// Returns the whole Matroska blocks at the end of `tail`, which must end where a cluster does. It reads only `tail`.
ByteRange find_last_blocks(BlockCache& source, ByteRange tail);

/// Returns the first Matroska codec id in the header that begins with `prefix`, or an empty string.
std::string find_matroska_codec_id(BlockCache& source, std::string_view prefix);

/// Returns the first of the leading top-level MP4 boxes that has `type`.
std::optional<ByteRange> find_top_level_box(BlockCache& source, std::string_view type);

/// Bytes that replace those of the file at `offset`, to make a demuxer skip a range without reading it.
struct Overlay {
  std::int64_t offset = 0;
  std::string bytes;
};

Overlay hide_mp4_boxes(ByteRange boxes);
/// Hides the fonts and pictures that are attached to the header of a Matroska file.
Overlay hide_attachments(BlockCache& source);
/// Makes the Matroska elements that occupy `block` the only blocks of a cluster.
Overlay make_cluster_header(ByteRange block);
/// Hides the blocks of the Matroska cluster that occupies `cluster`, except those in about its last `tail_size` bytes.
Overlay hide_cluster_head(BlockCache& source, ByteRange cluster, std::int64_t tail_size);

}  // namespace playhead
