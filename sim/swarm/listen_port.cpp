#include "sim/swarm/listen_port.hpp"

#include <boost/asio/io_context.hpp>

#include "core/error.hpp"
#include "sim/swarm/peer_socket.hpp"

namespace playhead::sim {

std::uint16_t find_listen_port(const SwarmNetworkOptions& options) {
  if (options.ports.empty()) {
    return 0;
  }
  static std::atomic<std::int64_t> next_offset = 0;
  boost::asio::io_context io_context;
  Tcp::acceptor probe(io_context, Tcp::v4());
  for (std::int64_t attempt = 0; attempt < options.ports.size(); ++attempt) {
    const auto port = static_cast<std::uint16_t>(options.ports.begin + next_offset++ % options.ports.size());
    boost::system::error_code error;
    probe.bind({boost::asio::ip::make_address(options.bind_address), port}, error);
    if (!error) {
      return port;
    }
  }
  throw Error(ErrorCode::limit_exceeded,
              fmt::format("ports {} to {} are all in use", options.ports.begin, options.ports.end - 1));
}

}  // namespace playhead::sim
