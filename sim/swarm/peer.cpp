#include "sim/swarm/peer.hpp"

#include <atomic>

#include "sim/swarm/bursty_uplink.hpp"
#include "sim/swarm/listen_port.hpp"
#include "sim/swarm/paced_uplink.hpp"

namespace playhead::sim {
namespace {

namespace ip = boost::asio::ip;

/// Cycles through 127.1.0.1 to 127.1.255.254, omitting the last octets 0 and 255.
ip::address_v4 allocate_loopback_address() {
  static std::atomic<std::uint32_t> next_index = 0;
  const std::uint32_t index = next_index++ % (256 * 254);
  return ip::address_v4(0x7f010001 + index / 254 * 256 + index % 254);
}

ip::address_v4 choose_bind_address(const SwarmNetworkOptions& options) {
  const ip::address_v4 address = ip::make_address_v4(options.bind_address);
  return address.is_loopback() && options.advertise_address.empty() ? allocate_loopback_address() : address;
}

std::unique_ptr<Uplink> make_uplink(EventLoop& loop, SwarmState& swarm, const PeerProfile& profile) {
  if (profile.is_bursty) {
    return std::make_unique<BurstyUplink>(loop, swarm, profile);
  }
  return std::make_unique<PacedUplink>(loop, swarm, profile);
}

}  // namespace

Peer::Peer(EventLoop& loop, SwarmState& swarm, const SwarmSpec& spec, const PeerProfile& profile,
           const SwarmNetworkOptions& options)
    : profile_(profile),
      uplink_(make_uplink(loop, swarm, profile_)),
      choker_(loop, spec, swarm.torrent->get_piece_size(), *uplink_, profile.seed),
      context_{.loop = loop,
               .swarm = swarm,
               .profile = profile_,
               .uplink = *uplink_,
               .choker = choker_,
               .is_duplicate =
                   [this, &options](const PeerSession& session) {
                     return !options.clients_share_addresses &&
                            std::ranges::any_of(sessions_, [&](const PeerSession& other) {
                              return other.has_handshake() && other.get_address() == session.get_address();
                            });
                   },
               .remove_session =
                   [this](const PeerSession& closed) {
                     sessions_.remove_if([&](const PeerSession& session) { return &session == &closed; });
                   }},
      acceptor_(std::make_shared<Tcp::acceptor>(loop.get_io_context(),
                                                Tcp::endpoint(choose_bind_address(options), find_listen_port(options)),
                                                /*reuse_addr=*/false)),
      advertised_endpoint_(acceptor_->local_endpoint()) {
  if (!options.advertise_address.empty()) {
    advertised_endpoint_.address(ip::make_address_v4(options.advertise_address));
  }
  start_accept();
}

void Peer::connect_to_client(const Tcp::endpoint& endpoint, const std::string& info_hash) {
  const auto socket = std::make_shared<Tcp::socket>(context_.loop.get_io_context(),
                                                    Tcp::endpoint(acceptor_->local_endpoint().address(), 0));
  socket->async_connect(
      endpoint, [this, socket, info_hash, acceptor = std::weak_ptr(acceptor_)](const boost::system::error_code& error) {
        if (!error && !acceptor.expired()) {
          sessions_.emplace_back(context_, std::move(*socket)).initiate_handshake(info_hash);
        }
      });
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
        sessions_.emplace_back(context_, std::move(socket));
        start_accept();
      });
}

}  // namespace playhead::sim
