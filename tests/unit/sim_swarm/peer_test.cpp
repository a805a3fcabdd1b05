#include <gmock/gmock.h>

#include "unit/sim_swarm/peer_fixture.hpp"

namespace playhead::sim {
namespace {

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

TEST_F(PeerTest, KeepsOneConnectionPerAddress) {
  Client first = open_session();
  Client duplicate = connect_client(1);
  duplicate.send_bytes(make_handshake());
  EXPECT_EQ(receive_bytes(duplicate, 1), "");
  EXPECT_TRUE(duplicate.is_closed);

  first.socket.close();
  Client replacement = connect_client(1);
  replacement.send_bytes(make_handshake());
  EXPECT_EQ(receive_bytes(replacement, Handshake::prefix.size()), Handshake::prefix);
}

TEST_F(PeerTest, AnnounceWithinTheMinIntervalGetsNoPeersUnlessTheClientStopped) {
  spec.tracker_min_interval_s = 300;
  list_peers();
  const Announce announce{.peer_id = "client"};
  EXPECT_EQ(swarm->handle_announce(announce).size(), 1);
  now += 290s;
  EXPECT_EQ(swarm->handle_announce(announce).size(), 0);
  now += 10s;
  EXPECT_EQ(swarm->handle_announce(announce).size(), 1);
  swarm->handle_announce({.peer_id = "client", .is_stopped = true});
  EXPECT_EQ(swarm->handle_announce(announce).size(), 1);
}

TEST_F(PeerTest, NewPeerConnectsToTheClientsUnderALongMinInterval) {
  spec.tracker_min_interval_s = 300;
  swarm.emplace(loop, options, torrent, test_duration_s, spec, seed);
  Tcp::acceptor acceptor(loop.get_io_context(), {boost::asio::ip::address_v4::loopback(), 0});
  swarm->handle_announce({.info_hash = torrent->get_info_hashes()[0], .endpoint = acceptor.local_endpoint()});
  swarm->replace_fastest_peers(1);

  Client client{acceptor.accept()};
  client.socket.non_blocking(true);
  EXPECT_EQ(Handshake::parse(receive_bytes(client, Handshake::size)).info_hash, torrent->get_info_hashes()[0]);
  client.send_bytes(make_handshake() + make_request(2));
  expect_input(client, make_message(MessageType::have_all) + make_message(MessageType::unchoke) + make_piece(2));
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
    EXPECT_NE(list_peers().at(0), departed);
    silent_count += client.is_closed ? 0 : 1;
  }
  EXPECT_NEAR(silent_count, 20, 8);
}

TEST_F(PeerTest, AWholeBlockPeerClosesOnAPartialRequest) {
  spec.whole_block_fraction = 1;
  Client client = open_session();
  client.send_bytes(make_request(1));
  expect_input(client, make_piece(1));

  client.send_bytes(make_request(2, 0, 128));

  EXPECT_EQ(receive_bytes(client, 1), "");
  EXPECT_TRUE(client.is_closed);
}

TEST_F(PeerTest, ASkippingPeerAnswersMostRequests) {
  spec.skipping_fraction = 1;
  Client client = open_session();
  for (int index = 0; index < 400; ++index) {
    client.send_bytes(make_request(0, index, 1));
  }

  const std::size_t reply_size = make_piece(0, 0, 1).size();
  EXPECT_THAT(receive_bytes(client, 400 * reply_size).size() / reply_size,
              testing::AllOf(testing::Gt(360), testing::Lt(395)));
}

}  // namespace
}  // namespace playhead::sim
