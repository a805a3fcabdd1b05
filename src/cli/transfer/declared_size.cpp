#include "cli/transfer/declared_size.hpp"

#include <bit>
#include <numeric>

namespace playhead {
namespace {

constexpr std::int64_t header_size = 16;
/// A fragmented MP4 file has two boxes for each fragment.
constexpr int maximum_element_count = 100'000;
/// A larger size is damage, or the marker of an unknown one.
constexpr std::uint64_t maximum_element_size = std::uint64_t{1} << 48U;

std::uint64_t decode_big_endian(std::string_view bytes) {
  return std::accumulate(bytes.begin(), bytes.end(), std::uint64_t{},
                         [](std::uint64_t value, unsigned char byte) { return (value << 8U) | byte; });
}

/// Returns the size of the top-level element that begins with `header`, including that, or 0 if it is unknown.
std::uint64_t parse_element_size(std::string_view header) {
  if (header.starts_with("\x1A\x45\xDF\xA3") || header.starts_with("\x18\x53\x80\x67")) {
    // The EBML header or the Segment. The leading zeros of its size give the length of that, and all ones mean unknown.
    const unsigned length = std::min(std::countl_zero(static_cast<unsigned char>(header[4])) + 1, 8);
    const std::uint64_t mask = (std::uint64_t{1} << (7 * length)) - 1;
    const std::uint64_t size = decode_big_endian(header.substr(4, length)) & mask;
    return size == mask ? 0 : 4 + length + size;
  }
  if (header.starts_with("RIFF")) {
    const std::uint64_t size = decode_big_endian(std::string{header[7], header[6], header[5], header[4]});
    return size == UINT32_MAX ? 0 : 8 + size;
  }
  constexpr std::string_view box_types = "ftyp moov mdat moof free skip wide uuid meta sidx styp pdin";
  if (const std::size_t offset = box_types.find(header.substr(4, 4)); offset != std::string::npos && offset % 5 == 0) {
    const std::uint64_t size = decode_big_endian(header.substr(0, 4));
    return size == 1 ? decode_big_endian(header.substr(8)) : size;
  }
  return 0;
}

/// Returns the size of an MPEG-TS file in whole packets, or 0 for another file. Blu-ray prefixes 4 bytes to each.
std::int64_t round_up_to_packets(const LocalFile& file) {
  constexpr std::int64_t transport_packet_size = 188;
  constexpr std::int64_t checked_packet_count = 8;
  for (const std::int64_t packet_size : {transport_packet_size, transport_packet_size + 4}) {
    std::string packets;
    file.read_range(0, std::min(file.get_size(), checked_packet_count * packet_size), packets);
    std::int64_t sync_byte_count = 0;
    for (std::int64_t offset = packet_size - transport_packet_size; offset < std::ssize(packets);
         offset += packet_size) {
      sync_byte_count += packets[offset] == 0x47 ? 1 : 0;
    }
    if (sync_byte_count == checked_packet_count) {
      return (file.get_size() + packet_size - 1) / packet_size * packet_size;
    }
  }
  return 0;
}

}  // namespace

std::int64_t read_declared_size(const LocalFile& file) {
  if (const std::int64_t size = round_up_to_packets(file); size > 0) {
    return size;
  }
  std::int64_t offset = 0;
  for (int count = 0; count < maximum_element_count && offset + header_size <= file.get_size(); ++count) {
    std::string header;
    file.read_range(offset, header_size, header);
    const std::uint64_t size = parse_element_size(header);
    if (size == 0 || size > maximum_element_size) {
      break;
    }
    offset += static_cast<std::int64_t>(size);
  }
  return offset;
}

}  // namespace playhead
