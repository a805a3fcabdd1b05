#include "swarm/peer/wire.hpp"
#include "swarm/transport/utp_packet.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace playhead;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  parse_piece_message(input);
  parse_request_message(input);
  parse_hashes_message(input);
  if (const std::optional<UtpPacket> packet = UtpPacket::parse(input)) {
    const std::string encoded = packet->encode();
    if (UtpPacket::parse(encoded).value().payload != packet->payload) {
      std::abort();
    }
  }
  return 0;
}
