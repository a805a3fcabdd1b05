#pragma once

#include <optional>

#include "media/container/block_cache.hpp"

namespace playhead {

// The few facts about a container's bytes that libavformat does not expose.

inline constexpr int cluster_id_size = 4;

/// Both return the offset of the first Matroska cluster or MP4 fragment at or after `offset`, or the size of the file.
std::int64_t find_cluster(BlockCache& source, std::int64_t offset);
std::int64_t find_fragment(BlockCache& source, std::int64_t offset);

/// Returns the first Matroska codec id in the header that begins with `prefix`, or an empty string.
std::string find_matroska_codec_id(BlockCache& source, std::string_view prefix);

/// Returns the first of the leading top-level MP4 boxes that has `type`.
std::optional<ByteRange> find_top_level_box(BlockCache& source, std::string_view type);

/// Returns the header of an MP4 box that makes a parser skip `size` bytes, the header included.
std::string make_skip_box_header(std::int64_t size);

}  // namespace playhead
