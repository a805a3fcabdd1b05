#pragma once

#include "swarm/peer/wire_connection.hpp"

namespace playhead {

/// A ByteStream whose input a test writes, and whose output it reads.
struct ScriptedStream final : ByteStream {
  void deliver_bytes(std::string bytes) const {
    if (is_open()) {
      get_observer().on_data(bytes);
    }
  }
  void send(std::string_view bytes) override { output += bytes; }
  std::int64_t get_unsent_size() override { return std::ssize(output); }
  void close() override { clear_observer(); }

  std::string output;
};

/// The other end of a WireConnection.
class ScriptedPeer {
 public:
  ScriptedPeer(EventLoop& loop, const std::string& peer_id, std::uint16_t port = 1)
      : connection(std::make_shared<WireConnection>(
            loop, GreetedPeer{.stream = std::make_shared<PeerStream>(stream_, Transport::tcp, Condition(loop)),
                              .endpoint = {boost::asio::ip::address_v4::loopback(), port},
                              .is_outgoing = true,
                              .peer_id = peer_id,
                              .has_fast_extension = true})) {}

  void send_bytes(std::string bytes) { stream_->deliver_bytes(std::move(bytes)); }
  /// Returns what the connection has sent since the last call.
  std::string take_received_bytes() { return std::exchange(stream_->output, {}); }

 private:
  std::shared_ptr<ScriptedStream> stream_ = std::make_shared<ScriptedStream>();

 public:
  std::shared_ptr<WireConnection> connection;
};

}  // namespace playhead
