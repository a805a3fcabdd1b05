#pragma once

#include "media/container/format_input.hpp"

namespace playhead {

// The facts about the clusters and blocks of a Matroska file that libavformat does not expose.

/// The size of the id of a cluster and of the other top-level elements.
inline constexpr int top_level_id_size = 4;

/// Returns the offset of the first cluster at or after `offset`, or the size of the file.
std::int64_t find_cluster(BlockCache& source, std::int64_t offset);

/// Returns the last of the consecutive clusters that begin in `clusters`, reading only their headers.
ByteRange find_last_cluster(BlockCache& source, ByteRange clusters);

/// Returns the whole blocks at the end of `tail`, which must end where a cluster does.
ByteRange find_last_blocks(BlockCache& source, ByteRange tail);

/// Returns the first codec id in the header that begins with `prefix`, or an empty string.
std::string find_matroska_codec_id(BlockCache& source, std::string_view prefix);

/// Hides the fonts and pictures that are attached to the header.
Overlay hide_attachments(BlockCache& source);
/// Makes the elements that occupy `block` the only blocks of a cluster.
Overlay make_cluster_header(ByteRange block);
/// Hides the blocks of the cluster that occupies `cluster`, except those in about its last `tail_size` bytes.
Overlay hide_cluster_head(BlockCache& source, ByteRange cluster, std::int64_t tail_size);

}  // namespace playhead
