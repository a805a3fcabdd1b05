#include <boost/asio/io_context.hpp>
#include <boost/asio/write.hpp>
#include <gtest/gtest.h>

#include "sim/swarm/simulated_swarm.hpp"
#include "sim/swarm/wire.hpp"
#include "unit/sim_swarm/test_torrent.hpp"

namespace playhead::sim {
namespace {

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

  Client connect_client() {
    if (!swarm) {
      swarm.emplace(loop, options, torrent, test_duration_s, spec, 1);
    }
    Client client{Tcp::socket(loop.get_io_context())};
    client.socket.connect(std::ranges::max(swarm->handle_announce(10)));
    client.socket.set_option(Tcp::no_delay(true));
    client.socket.non_blocking(true);
    return client;
  }

  /// Connects to the peer that started last, and returns once it has unchoked the client.
  Client open_session() {
    Client client = connect_client();
    client.send_bytes(
        Handshake{Handshake::fast_extension_flag, torrent->get_info_hashes()[0], std::string(20, 'c')}.serialize());
    EXPECT_TRUE(receive_bytes(client, Handshake::size).starts_with(Handshake::prefix));
    expect_input(client, make_message(MessageType::have_all) + make_message(MessageType::unchoke));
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
  std::optional<SimulatedSwarm> swarm;
};

TEST_F(PeerTest, AnswersAShortRequestAfterTheRoundTripAndCountsARepeatAsWasted) {
  Client client = open_session();
  for (const int offset : {1000, 1500}) {
    client.send_bytes(make_request(3, offset, 777));
    EXPECT_NEAR(expect_input(client, make_piece(3, offset, 777)), 0.11, 0.005);
  }
  EXPECT_EQ(swarm->get_state().counters.sent_bytes, 2 * 777);
  EXPECT_EQ(swarm->get_state().counters.wasted_bytes, 277);
}

TEST_F(PeerTest, SendsOnePacketAtATimeAfterBeingIdle) {
  Client client = open_session();
  now += 100s;
  client.send_bytes(make_request(0));
  receive_bytes(client, 1);
  EXPECT_EQ(client.input.size() + 1, 1460);
  EXPECT_GT(expect_input(client, make_piece(0).substr(1)), (block_size - 1460) / 130'000.0);
}

TEST_F(PeerTest, SharesItsRateBetweenConnectionsFirstInFirstOut) {
  Client first = open_session();
  Client second = open_session();
  swarm->set_throughput_ratio(0.01);
  for (int piece = 0; piece < 60; ++piece) {
    first.send_bytes(make_request(piece));
  }
  double elapsed_s = expect_input(first, make_piece(0));
  second.send_bytes(make_request(60, 0, 1));
  for (int piece = 1; piece < 60; ++piece) {
    elapsed_s += expect_input(first, make_piece(piece));
  }
  EXPECT_NEAR(60 * block_size / elapsed_s, 1000, 10);
  EXPECT_EQ(second.socket.available(), 0);
  expect_input(second, make_piece(60, 0, 1));
}

TEST_F(PeerTest, CancelRemovesAQueuedRequestWithoutSplittingTheCurrentMessage) {
  Client client = open_session();
  client.send_bytes(make_request(0) + make_request(1) + make_request(2));
  receive_bytes(client, 1);
  client.send_bytes(make_block_message(MessageType::cancel, 1, 0, block_size));
  expect_input(client, make_piece(0).substr(1) + make_block_message(MessageType::reject_request, 1, 0, block_size) +
                           make_piece(2));
}

TEST_F(PeerTest, DelayedPeerUnchokesLateAddsLatencyAndIgnoresCancel) {
  spec.delayed_fraction = 1;
  Client client = open_session();
  EXPECT_NEAR(to_seconds(now.time_since_epoch()), 5.6, 0.01);
  client.send_bytes(make_request(0, 0, 1) + make_request(1, 0, 1) + make_block_message(MessageType::cancel, 1, 0, 1));
  EXPECT_NEAR(expect_input(client, make_piece(0, 0, 1) + make_piece(1, 0, 1)), 0.6, 0.01);
}

TEST_F(PeerTest, CorruptPeerSendsWrongBytesThatCountAsWasted) {
  spec.corrupt_fraction = 1;
  Client client = open_session();
  client.send_bytes(make_request(0, 5, 1));
  std::string expected = make_piece(0, 5, 1);
  expected.back() = static_cast<char>(~expected.back());
  expect_input(client, expected);
  EXPECT_EQ(swarm->get_state().counters.wasted_bytes, 1);
}

TEST_F(PeerTest, StallingPeerUnchokesAndNeverAnswers) {
  spec.stalling_fraction = 1;
  Client client = open_session();
  client.send_bytes(make_request(0));
  EXPECT_EQ(receive_bytes(client, 1), "");
  EXPECT_FALSE(client.is_closed);
}

TEST_F(PeerTest, RejectsRequestsThatItCannotServe) {
  Client client = open_session();
  for (const auto [piece, offset, size] : {std::array{0, 0, 16385}, {0, 0, 0}, {0, 65535, 2}, {62, 0, 1}}) {
    client.send_bytes(make_request(piece, offset, size));
    expect_input(client, make_block_message(MessageType::reject_request, piece, offset, size));
  }
}

TEST_F(PeerTest, ClosesOnAnEncryptedHandshakeOrAMalformedMessage) {
  Client encrypted = connect_client();
  encrypted.send_bytes("\x8f\x01");
  EXPECT_EQ(receive_bytes(encrypted, 1), "");
  EXPECT_LT(now.time_since_epoch(), 100ms);

  Client malformed = open_session();
  malformed.send_bytes(make_message(MessageType::request, "short"));
  EXPECT_EQ(receive_bytes(malformed, 1), "");
  EXPECT_TRUE(malformed.is_closed);
}

TEST_F(PeerTest, HalfOfTheDeparturesAreSilentAndEachIsReplaced) {
  spec.mean_session_s = 1e5;
  int silent_count = 0;
  for (int departure = 0; departure < 40; ++departure) {
    Client client = open_session();
    const Tcp::endpoint departed = client.socket.remote_endpoint();
    if (departure % 2 == 0) {
      swarm->replace_fastest_peers(1);
    } else {
      now = loop.get_next_timer_time();
    }
    client.send_bytes(make_request(0));
    EXPECT_EQ(receive_bytes(client, 1), "");
    EXPECT_EQ(swarm->get_state().counters.connection_count, 0);
    EXPECT_NE(swarm->handle_announce(10).at(0), departed);
    silent_count += client.is_closed ? 0 : 1;
  }
  EXPECT_NEAR(silent_count, 20, 8);
}

}  // namespace
}  // namespace playhead::sim
