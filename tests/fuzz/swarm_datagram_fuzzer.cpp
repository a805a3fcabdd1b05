#include "input_chunks.hpp"
#include "support/virtual_time.hpp"
#include "swarm/discovery/dht_message.hpp"
#include "swarm/discovery/peer_finder.hpp"
#include "swarm/discovery/tracker_protocol.hpp"
#include "swarm/transport/utp_stream.hpp"

namespace playhead {
namespace {

/// Accepts one uTP connection, and echoes its bytes.
struct EchoServer final : DatagramSocket, ByteStream::Observer {
  void send_datagram(const Endpoint& /*receiver*/, std::string_view datagram) override {
    last_sequence = UtpPacket::parse(datagram).value().sequence;
  }
  Subscription receive_datagrams(Receiver receiver) override { return receivers.subscribe(std::move(receiver)); }
  void on_connect() override {}
  void on_data(std::span<char> bytes) override { stream->send({bytes.begin(), bytes.end()}); }
  void on_close() override {}

  CallbackList<const Endpoint&, std::string_view> receivers;
  ByteStream* stream = nullptr;
  std::uint16_t last_sequence = 0;
};

/// Makes the ids and sequence numbers plausible, so that the packets reach the stream.
void fuzz_utp(const std::string& input) {
  VirtualTime time;
  EchoServer server;
  std::shared_ptr<ByteStream> stream;
  const UtpMultiplexer multiplexer(time.add_loop(), server, [&](std::shared_ptr<ByteStream> accepted, const Endpoint&) {
    stream = std::move(accepted);
    server.stream = stream.get();
    stream->set_observer(server);
  });
  for (const std::string& datagram : split_input(input)) {
    if (std::optional<UtpPacket> packet = UtpPacket::parse(datagram)) {
      packet->connection_id = packet->type == UtpPacket::Type::syn ? 0 : 1;
      packet->acknowledged = server.last_sequence - packet->acknowledged;
      server.receivers.notify({}, packet->encode());
    }
    time.advance(static_cast<std::uint8_t>(datagram.back()) * 10ms);
  }
  stream.reset();
}

}  // namespace
}  // namespace playhead

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace playhead;
  const std::string datagram(data, data + size);
  parse_dht_reply(datagram, IpVersion::v4);
  parse_dht_reply(datagram, IpVersion::v6);
  parse_peer_exchange(datagram);
  if (size >= 12) {
    parse_udp_announce_reply(datagram, size % 2 == 0 ? IpVersion::v4 : IpVersion::v6);
  }
  try {
    parse_http_announce_reply(datagram);
  } catch (const Error&) {
    fuzz_utp(datagram);
  }
  return 0;
}
