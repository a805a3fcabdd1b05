#pragma once

#include "media/container/demux/format_input.hpp"

namespace playhead {

// The facts about the clusters and blocks of a Matroska file that libavformat does not expose.

/// The size of the id of a cluster and of the other top-level elements.
inline constexpr int top_level_id_size = 4;

std::string encode_cluster_id();

/// Returns the offset of the first cluster at or after `offset`, or the size of the file.
std::int64_t find_cluster(BlockCache& source, std::int64_t offset);

/// Returns the last of the consecutive clusters that begin in `clusters`, reading only their headers.
ByteRange find_last_cluster(BlockCache& source, ByteRange clusters);

/// Returns the whole blocks at the end of `tail`, which must end where a cluster does.
ByteRange find_last_blocks(BlockCache& source, ByteRange tail);

/// Returns the content of the TrackEntry of the audio or subtitle `stream` of `format`. It is empty if `source` is not
/// Matroska, or if libavformat has omitted a track of that type.
std::string read_track_entry(BlockCache& source, const AVFormatContext& format, const AVStream& stream);

/// Returns the first codec id in the header that begins with `prefix`, or an empty string.
std::string find_matroska_codec_id(BlockCache& source, std::string_view prefix);

/// The timestamp of the index entries through which seek_to_cluster() positions the file. It and its successor precede
/// every real timestamp.
inline constexpr std::int64_t cursor_timestamp = -(std::int64_t{1} << 40);
/// Makes the next packet of `input` the first of the cluster at `offset`. `overlay` applies until the next seek.
void seek_to_cluster(FormatInput& input, AVStream& stream, std::int64_t offset, const Overlay& overlay);

/// Hides the fonts and pictures that are attached to the header.
Overlay hide_attachments(BlockCache& source);
/// Makes the elements that occupy `block` the only blocks of a cluster. The default `timestamp` exceeds any negative
/// offset of a block.
Overlay make_cluster_header(ByteRange block, std::int64_t timestamp = 0xFFFF);
/// Hides the blocks of the cluster that occupies `cluster`, except those in about its last `tail_size` bytes.
Overlay hide_cluster_head(BlockCache& source, ByteRange cluster, std::int64_t tail_size);

}  // namespace playhead
