#pragma once

#include <deque>
#include <map>

#include "swarm/transport/byte_stream.hpp"
#include "swarm/transport/datagram_socket.hpp"
#include "swarm/transport/ledbat.hpp"
#include "swarm/transport/utp_packet.hpp"

namespace playhead {

/// One connection of the Micro Transport Protocol (BEP 29). It acknowledges every packet at once.
class UtpStream final : public ByteStream, public std::enable_shared_from_this<UtpStream> {
 public:
  /// `registration` is released when the stream closes.
  UtpStream(EventLoop& loop, DatagramSocket& socket, Endpoint peer, std::uint16_t send_id, Subscription registration);

  /// An outgoing stream calls this once. An incoming one begins with the peer's SYN.
  void start_connect();
  void receive_packet(const UtpPacket& packet);

  void send(std::string_view bytes) override;
  std::int64_t get_unsent_size() override { return std::ssize(output_); }
  void close() override;

 private:
  struct SentPacket {
    UtpPacket::Type type;
    std::uint16_t sequence;
    std::string payload;
    TimePoint send_time;
    /// Orders transmissions that have the same `send_time`.
    std::uint64_t transmission_index = 0;
    bool is_retransmitted = false;
    bool is_lost = false;
  };

  void process_acknowledgements(const UtpPacket& packet);
  void process_content(const UtpPacket& packet);
  /// Sends lost and then new packets while the window has room.
  void fill_window();
  void transmit(SentPacket& packet);
  void send_packet(UtpPacket::Type type, std::uint16_t sequence, std::string_view payload = {});
  std::size_t get_flight_size() const;
  void restart_timer();
  void handle_timeout();

  EventLoop& loop_;
  DatagramSocket& socket_;
  Endpoint peer_;
  std::uint16_t send_id_;
  Subscription registration_;
  bool is_connected_ = false;

  std::string output_;
  std::deque<SentPacket> unacknowledged_;
  std::uint16_t next_sequence_;
  std::uint64_t transmission_count_ = 0;
  int duplicate_ack_count_ = 0;
  std::size_t peer_window_size_ = 0;
  Ledbat congestion_;
  Subscription timer_;

  /// The last packet that arrived in order.
  std::uint16_t received_sequence_ = 0;
  /// Later packets by their sequence numbers; nullopt for the FIN.
  std::map<std::uint16_t, std::optional<std::string>> reordered_;
  std::size_t reordered_size_ = 0;
  std::uint32_t delay_us_ = 0;
};

/// Passes the uTP packets of a socket to their streams, and accepts new ones.
class UtpMultiplexer {
 public:
  /// Must set the stream's observer, or close it.
  using Acceptor = std::function<void(std::shared_ptr<ByteStream>, const Endpoint&)>;

  UtpMultiplexer(EventLoop& loop, DatagramSocket& socket, Acceptor accept_stream);

  std::shared_ptr<ByteStream> connect(const Endpoint& peer);

 private:
  void receive_datagram(const Endpoint& sender, std::string_view datagram);
  std::shared_ptr<UtpStream> add_stream(const Endpoint& peer, std::uint16_t receive_id, std::uint16_t send_id);
  std::shared_ptr<UtpStream> find_stream(const Endpoint& peer, std::uint16_t receive_id) const;

  EventLoop& loop_;
  DatagramSocket& socket_;
  Acceptor accept_stream_;
  /// By the peer and the id in its packets.
  std::map<std::pair<Endpoint, std::uint16_t>, std::weak_ptr<UtpStream>> streams_;
  Subscription reception_;
};

}  // namespace playhead
