#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/write.hpp>
#include <gtest/gtest.h>

#include "sim/swarm/simulated_swarm.hpp"
#include "sim/swarm/wire.hpp"
#include "unit/sim_swarm/test_torrent.hpp"

namespace playhead::sim {

/// Real sockets with a clock that advances only while a test waits for input, so timing is independent of machine load.
class PeerTest : public testing::Test {
 protected:
  struct Client {
    Tcp::socket socket;
    std::string input;
    bool is_closed = false;

    void send_bytes(const std::string& bytes) { boost::asio::write(socket, boost::asio::buffer(bytes)); }
  };

  static std::string make_block_message(MessageType type, int piece, std::int64_t offset, std::int64_t size) {
    return make_message(type, encode_big_endian<4>(piece, offset, size));
  }

  static std::string make_request(int piece, std::int64_t offset = 0, std::int64_t size = block_size) {
    return make_block_message(MessageType::request, piece, offset, size);
  }

  std::string make_piece(int piece, std::int64_t offset = 0, std::int64_t size = block_size) const {
    const std::int64_t begin = piece * test_piece_size + offset;
    return make_message(MessageType::piece,
                        encode_big_endian<4>(piece, offset) + torrent->read_content({begin, begin + size}));
  }

  std::vector<Tcp::endpoint> list_peers() {
    if (!swarm) {
      swarm.emplace(loop, options, torrent, test_duration_s, spec, seed);
    }
    return swarm->handle_announce({.peer_id = std::to_string(++announce_count)});
  }

  /// Each client has an address of its own, unless `address_index` is given.
  Client connect_client(std::optional<unsigned> address_index = {}) {
    const Tcp::endpoint peer = std::ranges::max(list_peers());
    const boost::asio::ip::address_v4 address(0x7f000000 + address_index.value_or(announce_count));
    Client client{Tcp::socket(loop.get_io_context(), Tcp::endpoint(address, 0))};
    client.socket.connect(peer);
    client.socket.set_option(Tcp::no_delay(true));
    client.socket.non_blocking(true);
    return client;
  }

  std::string make_handshake() const {
    return Handshake{Handshake::fast_extension_flag, torrent->get_info_hashes()[0], std::string(20, 'c')}.serialize();
  }

  /// Connects to the peer that started last.
  Client open_choked_session() {
    Client client = connect_client();
    client.send_bytes(make_handshake());
    EXPECT_TRUE(receive_bytes(client, Handshake::size).starts_with(Handshake::prefix));
    expect_input(client, make_message(MessageType::have_all));
    return client;
  }

  Client open_session() {
    Client client = open_choked_session();
    expect_input(client, make_message(MessageType::unchoke));
    return client;
  }

  /// Returns fewer than `size` bytes only if the connection closes or 60 s pass.
  std::string receive_bytes(Client& client, std::size_t size) {
    for (const TimePoint deadline = now + 60s; client.input.size() < size && !client.is_closed && now < deadline;) {
      now += loop.poll() ? 0ms : 1ms;
      std::array<char, 4096> buffer{};
      boost::system::error_code error;
      client.input.append(buffer.data(), client.socket.read_some(boost::asio::buffer(buffer), error));
      client.is_closed = error && error != boost::asio::error::would_block;
    }
    std::string bytes = client.input.substr(0, size);
    client.input.erase(0, size);
    return bytes;
  }

  /// Returns the seconds until the last byte of `expected` arrived.
  double expect_input(Client& client, const std::string& expected) {
    const TimePoint start = now;
    EXPECT_TRUE(receive_bytes(client, expected.size()) == expected);
    return to_seconds(now - start);
  }

  TimePoint now;
  EventLoop loop{0, [this] { return now; }};
  SwarmNetworkOptions options;
  std::shared_ptr<const Torrent> torrent = make_test_torrent(TorrentVersion::hybrid);
  SwarmSpec spec{
      .peer_count = 1, .throughput_ratio = 1, .seeder_fraction = 1, .mean_session_s = 1e9, .rtt_ms = {100, 100}};
  std::uint64_t seed = 1;
  unsigned announce_count = 0;
  std::optional<SimulatedSwarm> swarm;
};

}  // namespace playhead::sim
