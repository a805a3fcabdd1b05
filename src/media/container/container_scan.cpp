#include "media/container/container_scan.hpp"

extern "C" {
#include <libavutil/intreadwrite.h>
}

namespace playhead {
namespace {

using namespace std::string_view_literals;

/// A box whose 32-bit size is 1 has a 64-bit size after its type.
constexpr std::size_t long_box_header_size = 16;
constexpr int maximum_leading_box_count = 16;

/// Pads with zeros past the end of the file.
std::string read_bytes(BlockCache& source, std::int64_t offset, std::size_t size) {
  std::string bytes(source.read_block_suffix(offset).substr(0, size));
  if (bytes.size() < size) {
    bytes += source.read_block_suffix(offset + std::ssize(bytes));
  }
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

}  // namespace

std::int64_t find_cluster(BlockCache& source, std::int64_t offset) {
  return find_signature(source, offset, "\x1F\x43\xB6\x75").value_or(source.get_size());
}

std::int64_t find_fragment(BlockCache& source, std::int64_t offset) {
  const auto type_offset = find_signature(source, offset + 4, "moof\0\0\0\x10mfhd"sv);
  return type_offset ? *type_offset - 4 : source.get_size();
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
  for (int count = 0; count < maximum_leading_box_count; ++count) {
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

std::string make_skip_box_header(std::int64_t size) {
  std::string header("\0\0\0\1skip"sv);
  header.resize(long_box_header_size);
  AV_WB64(&header[8], size);
  return header;
}

}  // namespace playhead
