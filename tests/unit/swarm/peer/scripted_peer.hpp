#pragma once

#include "swarm/peer/wire_connection.hpp"

namespace playhead {

/// The other end of a WireConnection, which a test writes for.
class ScriptedPeer {
 public:
  ScriptedPeer(EventLoop& loop, const std::string& peer_id, std::uint16_t port = 1)
      : connection(std::make_shared<WireConnection>(
            loop, GreetedPeer{.stream = std::make_shared<PeerStream>(stream_, Transport::tcp, Condition(loop)),
                              .endpoint = {boost::asio::ip::address_v4::loopback(), port},
                              .is_outgoing = true,
                              .peer_id = peer_id,
                              .has_fast_extension = true})) {}

  void send_bytes(std::string bytes) { stream_->deliver_bytes(bytes); }
  /// Returns what the connection has sent since the last call.
  std::string take_received_bytes() { return std::exchange(stream_->output, {}); }

 private:
  struct Stream final : ByteStream {
    void deliver_bytes(std::span<char> bytes) const {
      if (is_open()) {
        get_observer().on_data(bytes);
      }
    }
    void send(std::string_view bytes) override { output += bytes; }
    std::int64_t get_unsent_size() override { return std::ssize(output); }
    void close() override { clear_observer(); }

    std::string output;
  };

  std::shared_ptr<Stream> stream_ = std::make_shared<Stream>();

 public:
  std::shared_ptr<WireConnection> connection;
};

}  // namespace playhead
