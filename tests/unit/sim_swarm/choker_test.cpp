#include "unit/sim_swarm/peer_fixture.hpp"

namespace playhead::sim {
namespace {

using ChokerTest = PeerTest;

TEST_F(ChokerTest, GivesAFreeSlotAtOnceWhileTheClientIsInterested) {
  spec.upload_slots = 4;
  spec.leecher_count = 3;
  spec.throughput_ratio = 0.1;
  Client client = open_choked_session();
  client.send_bytes(make_request(0));
  expect_input(client, make_block_message(MessageType::reject_request, 0, 0, block_size));

  client.send_bytes(make_message(MessageType::interested));
  EXPECT_NEAR(expect_input(client, make_message(MessageType::unchoke)), 0.1, 0.01);
  client.send_bytes(make_request(0) + make_request(1) + make_message(MessageType::not_interested));
  const double elapsed_s =
      expect_input(client, make_message(MessageType::choke) +
                               make_block_message(MessageType::reject_request, 1, 0, block_size) + make_piece(0));
  EXPECT_NEAR(block_size / elapsed_s, 2500, 800);
}

TEST_F(ChokerTest, NewClientGetsTheNextOptimisticSlotAndLosesItWhileIdle) {
  spec.upload_slots = 4;
  spec.leecher_count = 7;
  double total_wait_s = 0;
  for (seed = 1; seed <= 10; ++seed) {
    swarm.reset();
    Client client = open_choked_session();
    client.send_bytes(make_message(MessageType::interested));
    const double wait_s = expect_input(client, make_message(MessageType::unchoke));
    EXPECT_LT(wait_s, 30.2);
    total_wait_s += wait_s;
    EXPECT_LT(expect_input(client, make_message(MessageType::choke)), 60.1);
  }
  EXPECT_NEAR(total_wait_s / 10, 14, 7);
}

}  // namespace
}  // namespace playhead::sim
