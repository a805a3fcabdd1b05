#include "swarm/discovery/local_discovery.hpp"

#include <regex>

#include <boost/algorithm/hex.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/multicast.hpp>
#include <fmt/format.h>

#include "core/hash.hpp"

namespace playhead {

namespace ip = boost::asio::ip;

LocalDiscovery::LocalDiscovery(EventLoop& loop, const Endpoint& group, std::uint16_t peer_port)
    : socket_(loop.get_io_context(), ip::udp::v4()),
      group_(group.address(), group.port()),
      peer_port_(peer_port),
      cookie_(encode_hex(generate_random_bytes(4))) {
  socket_.set_option(ip::udp::socket::reuse_address(true));
  socket_.bind(group_);
  if (group.address().is_multicast()) {
    socket_.set_option(ip::multicast::join_group(group.address()));
  }
  socket_.non_blocking(true);
  start_receive();
}

void LocalDiscovery::announce(const std::string& info_hash) {
  const std::string text =
      fmt::format("BT-SEARCH * HTTP/1.1\r\nHost: {}:{}\r\nPort: {}\r\nInfohash: {}\r\ncookie: {}\r\n\r\n\r\n",
                  group_.address().to_string(), group_.port(), peer_port_, encode_hex(info_hash), cookie_);
  boost::system::error_code error;
  socket_.send_to(boost::asio::buffer(text), group_, 0, error);
}

void LocalDiscovery::start_receive() {
  socket_.async_receive_from(boost::asio::buffer(datagram_), sender_,
                             [this](const boost::system::error_code& error, std::size_t size) {
                               if (error != boost::asio::error::operation_aborted) {
                                 handle_announcement({datagram_.data(), size});
                                 start_receive();
                               }
                             });
}

void LocalDiscovery::handle_announcement(const std::string& text) {
  static const std::regex port_header(R"(\nPort: *(\d{1,5})\s)", std::regex::icase);
  static const std::regex hash_header(R"(\nInfohash: *([0-9a-f]{40}))", std::regex::icase);
  std::smatch port;
  if (!text.starts_with("BT-SEARCH ") || text.find(cookie_) != std::string::npos ||
      !std::regex_search(text, port, port_header)) {
    return;
  }
  const Endpoint peer(sender_.address(), static_cast<std::uint16_t>(std::stoi(port.str(1))));
  for (std::sregex_iterator hash(text.begin(), text.end(), hash_header); hash != std::sregex_iterator(); ++hash) {
    subscribers_.notify(boost::algorithm::unhex(hash->str(1)), peer);
  }
}

}  // namespace playhead
