#include "swarm/transport/utp_packet.hpp"

#include "core/byte_order.hpp"

namespace playhead {
namespace {

constexpr std::size_t header_size = 20;
constexpr int protocol_version = 1;
constexpr std::uint8_t selective_ack_extension = 1;

}  // namespace

std::optional<UtpPacket> UtpPacket::parse(std::string_view datagram) {
  if (datagram.size() < header_size || (datagram[0] & 0x0f) != protocol_version ||
      parse_integer<1>(datagram) >> 4 > static_cast<int>(Type::syn)) {
    return std::nullopt;
  }
  UtpPacket packet{static_cast<Type>(datagram[0] >> 4), parse_integer<2>(datagram, 2),  parse_integer<4>(datagram, 4),
                   parse_integer<4>(datagram, 8),       parse_integer<4>(datagram, 12), parse_integer<2>(datagram, 16),
                   parse_integer<2>(datagram, 18)};
  std::string_view rest = datagram.substr(header_size);
  for (std::uint8_t extension = datagram[1]; extension != 0;) {
    if (rest.size() < 2 || rest.size() - 2 < parse_integer<1>(rest, 1)) {
      return std::nullopt;
    }
    const std::string_view content = rest.substr(2, parse_integer<1>(rest, 1));
    packet.selective_ack = extension == selective_ack_extension ? content : packet.selective_ack;
    extension = rest[0];
    rest.remove_prefix(2 + content.size());
  }
  packet.payload = rest;
  return packet;
}

std::string UtpPacket::encode() const {
  std::string datagram = encode_integer<1>(static_cast<int>(type) << 4 | protocol_version) +
                         encode_integer<1>(selective_ack.empty() ? 0 : selective_ack_extension) +
                         encode_integer<2>(connection_id) + encode_integer<4>(timestamp_us) +
                         encode_integer<4>(delay_us) + encode_integer<4>(window_size) + encode_integer<2>(sequence) +
                         encode_integer<2>(acknowledged);
  if (!selective_ack.empty()) {
    datagram.append(encode_integer<2>(selective_ack.size())).append(selective_ack);
  }
  return datagram.append(payload);
}

}  // namespace playhead
