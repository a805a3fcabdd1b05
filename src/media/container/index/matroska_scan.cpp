#include "media/container/index/matroska_scan.hpp"

#include <unordered_set>

#include "core/byte_order.hpp"
#include "media/container/demux/container_kind.hpp"
#include "media/container/demux/ebml_reader.hpp"
#include "media/media_limits.hpp"

namespace playhead {
namespace {

/// The id of a Void element, and a size field of 8 bytes.
constexpr std::int64_t void_header_size = 9;

std::string encode_long_size(std::int64_t size) { return encode_integer<8>(size | std::int64_t{1} << 56); }

std::int64_t skip_element(BlockCache& source, std::int64_t offset) {
  return read_ebml_header(source, offset).content.end;
}

bool is_block_id(unsigned char byte) {
  return byte == fmt::underlying(EbmlId::simple_block) || byte == fmt::underlying(EbmlId::block_group);
}

bool is_block(BlockCache& source, std::int64_t offset) {
  const std::string_view bytes = source.read_block_suffix(offset);
  return !bytes.empty() && is_block_id(bytes.front());
}

/// Returns the offset of the next byte in `range` that may be the id of a block, or one past any file.
std::int64_t find_block_id(BlockCache& source, ByteRange range) {
  for (range = range.intersect({0, source.get_size()}); !range.empty();) {
    const std::string_view bytes = source.read_block_suffix(range.begin).substr(0, range.size());
    const auto* found = std::ranges::find_if(bytes, is_block_id);
    range.begin += found - bytes.begin();
    if (found != bytes.end()) {
      return range.begin;
    }
  }
  return std::numeric_limits<std::int64_t>::max();
}

/// Whether the element at `offset` is a SimpleBlock with a track number below 8 and no reserved flag. One in 1,000
/// random headers is.
bool has_simple_block_header(BlockCache& source, std::int64_t offset) {
  const auto [id, content] = read_ebml_header(source, offset);
  const std::string header = source.read_range({content.begin, content.begin + 4});
  return id == EbmlId::simple_block && header.size() == 4 && (parse_integer<4>(header) & 0xF8000078) == 0x80000000;
}

Overlay hide_elements(ByteRange elements) {
  return {elements.begin, encode_integer<1>(fmt::underlying(EbmlId::void_element)) +
                              encode_long_size(elements.size() - void_header_size)};
}

}  // namespace

std::string encode_cluster_id() { return encode_integer<top_level_id_size>(fmt::underlying(EbmlId::cluster)); }

std::int64_t find_cluster(BlockCache& source, std::int64_t offset) {
  return source.find_signature(offset, encode_cluster_id());
}

ByteRange find_last_cluster(BlockCache& source, ByteRange clusters) {
  ByteRange cluster{clusters.begin, clusters.begin};
  while (cluster.end < clusters.end) {
    source.prefetch_range(cluster.end, top_level_id_size);
    const auto [id, content] = read_ebml_header(source, cluster.end);
    if (id != EbmlId::cluster) {
      break;
    }
    cluster = {cluster.end, content.end};
  }
  return cluster;
}

ByteRange find_last_blocks(BlockCache& source, ByteRange tail) {
  // A chain that reaches an offset of an earlier chain fails as that one did, so each offset is followed once.
  std::unordered_set<std::int64_t> visited_offsets;
  for (std::int64_t candidate = find_block_id(source, tail); candidate < tail.end;
       candidate = find_block_id(source, {candidate + 1, tail.end})) {
    std::int64_t offset = candidate;
    while (offset < tail.end && is_block(source, offset) && visited_offsets.insert(offset).second) {
      offset = skip_element(source, offset);
    }
    if (offset == tail.end) {
      // The first link of the chain may be payload that looks like the id and the size of a block.
      return {has_simple_block_header(source, candidate) ? candidate : skip_element(source, candidate), tail.end};
    }
  }
  return {};
}

std::string read_track_entry(BlockCache& source, const AVFormatContext& format, const AVStream& stream) {
  if (identify_container(format.iformat) != Container::matroska) {
    return "";
  }
  const std::vector<std::string> entries =
      read_track_entries(source, is_subtitle_stream(&stream) ? MatroskaTrackType::subtitles : MatroskaTrackType::audio);
  const auto has_type = [&](const AVStream* other) {
    return other->codecpar->codec_type == stream.codecpar->codec_type;
  };
  const std::span streams = list_streams(format);
  return std::ssize(entries) == std::ranges::count_if(streams, has_type)
             ? entries[std::ranges::count_if(streams.first(stream.index), has_type)]
             : "";
}

std::string find_matroska_codec_id(BlockCache& source, std::string_view prefix) {
  const std::string tracks = read_matroska_layout(source, true).read_content(source, EbmlId::tracks);
  for (EbmlReader entries(tracks); !entries.empty();) {
    const std::string_view id = EbmlReader(entries.read_element().content).find_element(EbmlId::codec_id).content;
    if (id.starts_with(prefix)) {
      return remove_invalid_utf8(id.substr(0, maximum_label_size));
    }
  }
  return "";
}

void seek_to_cluster(FormatInput& input, AVStream& stream, std::int64_t offset, const Overlay& overlay) {
  input.set_overlay(overlay);
  // This demuxer resets its parser only when it seeks to an index entry, then drops the packets that precede the
  // entry's timestamp, and reads ahead if the entry is the last. Two entries before all others avoid both effects.
  av_add_index_entry(&stream, offset, cursor_timestamp, 0, 0, AVINDEX_KEYFRAME);
  av_add_index_entry(&stream, offset, cursor_timestamp + 1, 0, 0, AVINDEX_KEYFRAME);
  input.seek_frame(stream.index, cursor_timestamp, AVSEEK_FLAG_BACKWARD | AVSEEK_FLAG_ANY);
}

Overlay hide_attachments(BlockCache& source) {
  const auto offsets = read_matroska_layout(source, false).element_offsets;
  const auto found = offsets.find(EbmlId::attachments);
  const ByteRange element =
      found == offsets.end() ? ByteRange() : ByteRange{found->second, skip_element(source, found->second)};
  return element.size() > void_header_size ? hide_elements(element) : Overlay();
}

Overlay make_cluster_header(ByteRange block, std::int64_t timestamp) {
  const std::string timestamp_element = "\xE7\x88" + encode_integer<8>(timestamp);
  const std::string header =
      encode_cluster_id() + encode_long_size(std::ssize(timestamp_element) + block.size()) + timestamp_element;
  return {block.begin - std::ssize(header), header};
}

Overlay hide_cluster_head(BlockCache& source, ByteRange cluster, std::int64_t tail_size) {
  const ByteRange content = read_ebml_header(source, cluster.begin).content;
  if (cluster.end > source.get_size() || cluster.size() <= tail_size) {
    return {};
  }
  std::int64_t first_block = content.begin;
  while (content.contains(first_block) && first_block < cluster.end && !is_block(source, first_block)) {
    first_block = skip_element(source, first_block);
  }
  const ByteRange blocks =
      find_last_blocks(source, {std::max(cluster.end - tail_size, first_block + void_header_size), cluster.end});
  return blocks.empty() ? Overlay() : hide_elements({first_block, blocks.begin});
}

}  // namespace playhead
