#include "sim/swarm/peer.hpp"

#include <atomic>

#include "sim/swarm/listen_port.hpp"

namespace playhead::sim {
namespace {

namespace ip = boost::asio::ip;

/// Cycles through 127.1.0.1 to 127.254.255.254, omitting the last octets 0 and 255.
ip::address_v4 allocate_loopback_address() {
  static std::atomic<std::uint32_t> next_index = 0;
  const std::uint32_t index = next_index++ % (254 * 256 * 254);
  return ip::address_v4(0x7f010001 + index / 254 * 256 + index % 254);
}

ip::address_v4 choose_bind_address(const SwarmNetworkOptions& options) {
  const ip::address_v4 address = ip::make_address_v4(options.bind_address);
  return address.is_loopback() && options.advertise_address.empty() ? allocate_loopback_address() : address;
}

}  // namespace

Peer::Peer(EventLoop& loop, SwarmState& swarm, const PeerProfile& profile, const SwarmNetworkOptions& options)
    : loop_(loop),
      swarm_(swarm),
      profile_(profile),
      uploads_(loop, swarm, profile_),
      acceptor_(std::make_shared<Tcp::acceptor>(loop.get_io_context(),
                                                Tcp::endpoint(choose_bind_address(options), find_listen_port(options)),
                                                /*reuse_addr=*/false)),
      advertised_endpoint_(acceptor_->local_endpoint()) {
  if (!options.advertise_address.empty()) {
    advertised_endpoint_.address(ip::make_address_v4(options.advertise_address));
  }
  start_accept();
}

void Peer::close_connections() { std::ranges::for_each(sessions_, &PeerSession::close); }

void Peer::start_accept() {
  acceptor_->async_accept(
      [this, acceptor = std::weak_ptr(acceptor_)](const boost::system::error_code& error, Tcp::socket socket) {
        if (acceptor.expired()) {
          return;
        }
        if (error) {
          // Continuing without this peer, for example at the descriptor limit, would falsify the measurement.
          throw boost::system::system_error(error, "a simulated peer cannot accept a connection");
        }
        sessions_.emplace_back(loop_, swarm_, profile_, uploads_, std::move(socket), [this](const PeerSession& closed) {
          sessions_.remove_if([&](const PeerSession& session) { return &session == &closed; });
        });
        start_accept();
      });
}

}  // namespace playhead::sim
