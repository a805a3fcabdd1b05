#include "media/container/container_scan.hpp"

#include <bit>

extern "C" {
#include <libavutil/intreadwrite.h>
}

namespace playhead {
namespace {

using namespace std::string_view_literals;

/// A box whose 32-bit size is 1 has a 64-bit size after its type.
constexpr std::size_t long_box_header_size = 16;
constexpr int maximum_header_element_count = 16;
constexpr std::string_view cluster_id = "\x1F\x43\xB6\x75";
constexpr std::string_view attachments_id = "\x19\x41\xA4\x69";
constexpr std::string_view void_id = "\xEC";
/// The id of an EBML Void element, and a size field of 8 bytes.
constexpr std::int64_t void_header_size = 9;
constexpr std::int64_t long_size_marker = std::int64_t{1} << 56;

/// Pads with zeros past the end of the file.
std::string read_bytes(BlockCache& source, std::int64_t offset, std::size_t size) {
  std::string bytes = source.read_range({offset, offset + static_cast<std::int64_t>(size)});
  bytes.resize(size);
  return bytes;
}

std::optional<std::int64_t> find_signature(BlockCache& source, std::int64_t offset, std::string_view signature) {
  while (offset < source.get_size()) {
    for (const char byte : source.read_block_suffix(offset)) {
      if (byte == signature.front() && read_bytes(source, offset, signature.size()) == signature) {
        return offset;
      }
      ++offset;
    }
  }
  return std::nullopt;
}

/// Returns the content of the EBML element whose variable-length size field is at `offset`.
ByteRange read_element_content(BlockCache& source, std::int64_t offset) {
  const std::uint64_t bits = AV_RB64(read_bytes(source, offset, 8).data());
  const int length = std::min(std::countl_zero(bits) + 1, 8);
  return {offset + length, offset + length + static_cast<std::int64_t>(bits << length >> (64 - 7 * length))};
}

/// For the children of a cluster, whose ids have one byte.
std::int64_t skip_element(BlockCache& source, std::int64_t offset) {
  return read_element_content(source, offset + 1).end;
}

/// Whether `offset` holds the id of a SimpleBlock or a BlockGroup.
bool is_block(BlockCache& source, std::int64_t offset) {
  const std::string_view bytes = source.read_block_suffix(offset);
  return bytes.starts_with('\xA3') || bytes.starts_with('\xA0');
}

/// Whether the element at `offset` is a SimpleBlock with a track number below 8 and no reserved flag. One in 1,000
/// random headers is.
bool has_simple_block_header(BlockCache& source, std::int64_t offset) {
  const std::uint32_t header = AV_RB32(read_bytes(source, read_element_content(source, offset + 1).begin, 4).data());
  return source.read_block_suffix(offset).starts_with('\xA3') && (header & 0xF8000078) == 0x80000000;
}

Overlay make_overlay(std::int64_t offset, std::string_view prefix, std::int64_t size_field) {
  std::string bytes = std::string(prefix).append(sizeof(size_field), '\0');
  AV_WB64(&bytes[prefix.size()], size_field);
  return {offset, bytes};
}

Overlay hide_elements(ByteRange elements) {
  return make_overlay(elements.begin, void_id, (elements.size() - void_header_size) | long_size_marker);
}

}  // namespace

std::int64_t find_cluster(BlockCache& source, std::int64_t offset) {
  return find_signature(source, offset, cluster_id).value_or(source.get_size());
}

std::int64_t find_fragment(BlockCache& source, std::int64_t offset) {
  const auto type_offset = find_signature(source, offset + 4, "moof\0\0\0\x10mfhd"sv);
  return type_offset ? *type_offset - 4 : source.get_size();
}

std::int64_t find_pack(BlockCache& source, std::int64_t offset) {
  return find_signature(source, offset, "\0\0\1\xBA"sv).value_or(source.get_size());
}

ByteRange find_last_cluster(BlockCache& source, ByteRange clusters) {
  ByteRange cluster{clusters.begin, clusters.begin};
  while (cluster.end < clusters.end) {
    source.prefetch_range(cluster.end, top_level_id_size);
    if (read_bytes(source, cluster.end, top_level_id_size) != cluster_id) {
      break;
    }
    cluster = {cluster.end, read_element_content(source, cluster.end + top_level_id_size).end};
  }
  return cluster;
}

ByteRange find_last_blocks(BlockCache& source, ByteRange tail) {
  for (std::int64_t candidate = tail.begin; candidate < tail.end; ++candidate) {
    std::int64_t offset = candidate;
    while (offset < tail.end && is_block(source, offset)) {
      offset = skip_element(source, offset);
    }
    if (offset == tail.end) {
      // The first link of the chain may be payload that looks like the id and the size of a block.
      return {has_simple_block_header(source, candidate) ? candidate : skip_element(source, candidate), tail.end};
    }
  }
  return {};
}

std::string find_matroska_codec_id(BlockCache& source, std::string_view prefix) {
  constexpr char element_id = '\x86';
  const std::string_view header = source.read_block_suffix(0);
  for (std::size_t offset = 2; offset < header.size(); ++offset) {
    if (header[offset - 2] == element_id && header.substr(offset).starts_with(prefix)) {
      return std::string(header.substr(offset, header[offset - 1] & 0x7F));
    }
  }
  return "";
}

std::optional<ByteRange> find_top_level_box(BlockCache& source, std::string_view type) {
  std::int64_t offset = 0;
  for (int count = 0; count < maximum_header_element_count; ++count) {
    const std::string header = read_bytes(source, offset, long_box_header_size);
    const std::uint64_t size = AV_RB32(header.data()) == 1 ? AV_RB64(&header[8]) : AV_RB32(header.data());
    const std::int64_t end =
        offset + static_cast<std::int64_t>(std::min<std::uint64_t>(size, source.get_size() - offset));
    if (header.substr(4, 4) == type) {
      return ByteRange{offset, end};
    }
    offset = end;
  }
  return std::nullopt;
}

Overlay hide_mp4_boxes(ByteRange boxes) {
  return boxes.empty() ? Overlay() : make_overlay(boxes.begin, "\0\0\0\1skip"sv, boxes.size());
}

Overlay hide_attachments(BlockCache& source) {
  const std::int64_t segment_offset = read_element_content(source, top_level_id_size).end;
  std::int64_t offset = read_element_content(source, segment_offset + top_level_id_size).begin;
  for (int count = 0; count < maximum_header_element_count; ++count) {
    const std::string id = read_bytes(source, offset, top_level_id_size);
    if (id == cluster_id) {
      break;
    }
    const ByteRange element{
        offset, read_element_content(source, offset + (id.starts_with(void_id) ? 1 : top_level_id_size)).end};
    if (id == attachments_id && element.size() > void_header_size) {
      return hide_elements(element);
    }
    offset = element.end;
  }
  return {};
}

Overlay make_cluster_header(ByteRange block) {
  // A timestamp that exceeds any negative offset of a block.
  constexpr std::string_view timestamp_element = "\xE7\x82\xFF\xFF";
  Overlay header = make_overlay(0, cluster_id, (std::ssize(timestamp_element) + block.size()) | long_size_marker);
  header.bytes += timestamp_element;
  header.offset = block.begin - std::ssize(header.bytes);
  return header;
}

Overlay hide_cluster_head(BlockCache& source, ByteRange cluster, std::int64_t tail_size) {
  const ByteRange content = read_element_content(source, cluster.begin + top_level_id_size);
  if (cluster.end > source.get_size() || cluster.size() <= tail_size) {
    return {};
  }
  std::int64_t first_block = content.begin;
  while (content.contains(first_block) && !is_block(source, first_block)) {
    first_block = skip_element(source, first_block);
  }
  const ByteRange blocks =
      find_last_blocks(source, {std::max(cluster.end - tail_size, first_block + void_header_size), cluster.end});
  return blocks.empty() ? Overlay() : hide_elements({first_block, blocks.begin});
}

}  // namespace playhead
