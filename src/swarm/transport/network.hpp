#pragma once

#include <boost/asio/ip/udp.hpp>

#include "swarm/transport/http_fetcher.hpp"
#include "swarm/transport/transport.hpp"
#include "swarm/transport/utp_stream.hpp"

namespace playhead {

/// The sockets of the swarm: one port for TCP and UDP, and the outgoing connections. All of them obey the filter.
class Network final : public DatagramSocket {
 public:
  /// Must set the stream's observer, or close it.
  using Acceptor = std::function<void(std::shared_ptr<ByteStream>, const Endpoint&, Transport)>;

  /// Takes a free port if `options.listen_port` is in use.
  Network(EventLoop& loop, const SwarmOptions& options, Acceptor accept_stream);

  EventLoop& get_loop() const { return loop_; }
  AddressFilter& get_filter() { return filter_; }
  HttpFetcher& get_http() { return http_; }
  std::uint16_t get_port() const { return port_; }

  /// Throws ErrorCode::forbidden if the filter refuses `peer`.
  std::shared_ptr<ByteStream> connect(const Endpoint& peer, Transport transport);
  /// Returns the allowed endpoints of `name`. Throws the filter's refusal if there is none.
  Task<std::vector<Endpoint>> resolve(HostAndPort name, std::stop_token stop);

  void send_datagram(const Endpoint& receiver, std::string_view datagram) override;
  Subscription receive_datagrams(Receiver receiver) override { return receivers_.subscribe(std::move(receiver)); }

 private:
  void open_sockets(std::uint16_t port);
  void start_accept();
  void start_receive();

  EventLoop& loop_;
  AddressFilter filter_;
  Acceptor accept_stream_;
  /// Unspecified unless the swarm is confined to loopback.
  IpAddress local_address_;
  std::uint16_t port_ = 0;
  boost::asio::ip::tcp::acceptor listener_;
  Subscription accept_timer_;
  boost::asio::ip::udp::socket udp_socket_;
  boost::asio::ip::udp::endpoint datagram_sender_;
  std::string datagram_;
  CallbackList<const Endpoint&, std::string_view> receivers_;
  UtpMultiplexer utp_;
  HttpFetcher http_;
};

}  // namespace playhead
