#include "media/container/demux/transport_reader.hpp"

#include "core/byte_order.hpp"

namespace playhead {
namespace {

constexpr std::int64_t standard_packet_size = 188;
constexpr char sync_byte = 0x47;
/// A packet of an .m2ts file begins with a timestamp of this size.
constexpr std::int64_t timestamp_size = 4;

TransportPacket parse_packet(std::int64_t offset, std::string_view data) {
  using namespace std::string_view_literals;
  constexpr std::size_t pes_header_size = 9;
  TransportPacket packet{offset, parse_integer<2>(data, 1) & 0x1FFF};
  const bool is_unit_start = (parse_integer<1>(data, 1) & 0x40) != 0;
  const bool has_adaptation_field = (parse_integer<1>(data, 3) & 0x20) != 0;
  data.remove_prefix(std::min(has_adaptation_field ? 5UL + parse_integer<1>(data, 4) : 4, data.size()));
  if (is_unit_start && data.size() >= pes_header_size && data.starts_with("\0\0\1"sv)) {
    packet.stream_id = parse_integer<1>(data, 3);
    packet.payload = data.substr(std::min(pes_header_size + parse_integer<1>(data, 8), data.size()));
    if ((parse_integer<1>(data, 7) & 0x80) != 0 && data.size() >= pes_header_size + 5) {
      // Fields of 3, 15 and 15 bits, each before a marker bit, count ticks of 90 kHz.
      const std::uint64_t ticks = std::uint64_t{parse_integer<1>(data, 9) & 0x0EU} << 29 |
                                  (parse_integer<2>(data, 10) & 0xFFFEU) << 14 | parse_integer<2>(data, 12) >> 1;
      packet.time_s = static_cast<double>(ticks) / 90'000;
    }
  }
  return packet;
}

}  // namespace

std::optional<TransportPacket> TransportReader::read_packet() {
  while (range_.size() >= standard_packet_size) {
    const std::int64_t offset = range_.begin;
    is_synchronized_ =
        has_sync_byte(offset) &&
        (is_synchronized_ || (has_sync_byte(offset + packet_size_) && has_sync_byte(offset + 2 * packet_size_)));
    if (is_synchronized_) {
      range_.begin += packet_size_;
      return parse_packet(offset - (packet_size_ == standard_packet_size + timestamp_size ? timestamp_size : 0),
                          source_.read_range({offset, offset + standard_packet_size}));
    }
    const std::string_view bytes = source_.read_block_suffix(offset);
    range_.begin += static_cast<std::int64_t>(std::min(bytes.find(sync_byte, 1), bytes.size()));
  }
  return std::nullopt;
}

bool TransportReader::has_sync_byte(std::int64_t offset) {
  return source_.read_block_suffix(offset).starts_with(sync_byte);
}

}  // namespace playhead
