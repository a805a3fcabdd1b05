#include <random>

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "model_swarm.hpp"

// All times are virtual.
namespace playhead {
namespace {

constexpr double swarm_rate = 1 << 20;

/// Returns a range that takes the whole swarm one second.
ByteRange make_target(std::int64_t index) { return {index << 26, (index << 26) + (1 << 20)}; }

std::vector<ModelPeer> draw_peers(std::size_t count, unsigned seed = 1) {
  std::mt19937 generator(seed);
  std::vector<ModelPeer> peers(count);
  double total_weight = 0;
  for (ModelPeer& peer : peers) {
    total_weight += peer.bytes_per_second = std::lognormal_distribution(0.0, 1.2)(generator);
    peer.latency = 1ms * std::uniform_int_distribution(20, 150)(generator);
  }
  for (ModelPeer& peer : peers) {
    peer.bytes_per_second *= swarm_rate / total_weight;
  }
  std::ranges::sort(peers, std::greater(), &ModelPeer::bytes_per_second);
  return peers;
}

TEST(RequestPlanner, EndsAWaitNearTheFloorWithHundredsOfUnevenPeers) {
  ModelSwarm swarm(draw_peers(300));

  for (int index = 0; index < 5; ++index) {
    EXPECT_LT(swarm.seek(make_target(index)), 1.4);
  }
  EXPECT_LT(swarm.get_waste_ratio(), 0.02);
}

TEST(RequestPlanner, DeliversAWaitInOrderDespiteDelayedPeers) {
  std::vector<ModelPeer> peers = draw_peers(100);
  for (std::size_t index = 0; index < peers.size(); index += 3) {
    peers[index].latency += 900ms;
    peers[index].is_partial = true;
  }
  ModelSwarm swarm(peers);
  swarm.seek({0, 8 << 20});
  const ByteRange target{make_target(1).begin, make_target(1).begin + (4 << 20)};

  swarm.run({{target, Urgency::waiting, swarm.now()}}, 800ms);

  EXPECT_GT(swarm.get_received().find_first_missing(target.begin) - target.begin, 300'000);
}

TEST(RequestPlanner, RequestsTheBytesOfASilentPeerElsewhere) {
  ModelSwarm swarm(std::vector<ModelPeer>(20, {swarm_rate / 20}));
  swarm.seek(make_target(0));
  swarm.run({}, 1s);
  swarm.get_peer(0).is_silent = true;

  EXPECT_LT(swarm.seek(make_target(1)), 1.3);
}

TEST(RequestPlanner, GivesNoUrgentBytesToAPeerThatWouldFinishLast) {
  ModelSwarm swarm({{swarm_rate}, {30}});
  swarm.seek({0, 20 << 20});
  swarm.run({}, 20s);

  EXPECT_LT(swarm.seek(make_target(1)), 1.15);
}

TEST(RequestPlanner, FillsTheLinkOfAPeerWithALongLatency) {
  ModelSwarm swarm({{swarm_rate, 600ms}});
  swarm.seek({0, 4 << 20});

  EXPECT_LT(swarm.seek(make_target(1)), 1.8);
}

TEST(RequestPlanner, FillsTheLinkOfAPeerThatSendsInBursts) {
  ModelSwarm swarm({{.bytes_per_second = swarm_rate, .latency = 5ms, .burst_interval = 500ms}});
  swarm.seek({0, 8 << 20});

  EXPECT_LT(swarm.seek({100 << 20, 110 << 20}), 12.5);
}

TEST(RequestPlanner, LeavesTheSlowPeersOfAFastSwarmOutOfSpeculation) {
  ModelSwarm swarm({{2 * swarm_rate}, {swarm_rate / 10}});
  swarm.seek(make_target(0));
  const std::size_t earlier_request_count = swarm.get_requests().size();

  swarm.run({{make_target(1), Urgency::speculative}}, 2s);

  EXPECT_TRUE(swarm.get_received().contains(make_target(1)));
  EXPECT_EQ(std::ranges::count(std::span(swarm.get_requests()).subspan(earlier_request_count), 1,
                               &PlannedRequest::supplier_index),
            0);
}

TEST(RequestPlanner, SpeculatesOnPiecesThatOnlySlowPeersHold) {
  ModelSwarm swarm({{.bytes_per_second = 2 * swarm_rate, .is_partial = true}, {swarm_rate / 10}});
  swarm.seek(make_target(0));

  swarm.run({{make_target(1), Urgency::speculative}}, 10s);

  EXPECT_TRUE(swarm.get_received().contains(make_target(1)));
}

TEST(RequestPlanner, AsksOnlyAllowedPeers) {
  ModelSwarm swarm(draw_peers(10));
  const PeerSet allowed_peers{PeerId(1), PeerId(4)};
  swarm.allowed_peers = &allowed_peers;

  EXPECT_LT(swarm.seek(make_target(0)), 10);
  EXPECT_THAT(swarm.get_requests(),
              testing::Each(testing::Field(&PlannedRequest::supplier_index, testing::AnyOf(1, 4))));
}

RC_GTEST_PROP(RequestPlanner, EndsEveryWaitWithRequestsThatPeersCanServe, (unsigned seed)) {
  std::vector<ModelPeer> peers = draw_peers(*rc::gen::inRange(1, 30), seed);
  for (ModelPeer& peer : std::span(peers).subspan(1)) {
    peer.is_partial = *rc::gen::arbitrary<bool>();
    peer.is_silent = *rc::gen::arbitrary<bool>();
  }
  ModelSwarm swarm(peers);
  const std::int64_t begin = *rc::gen::inRange(0, 1 << 24);
  const ByteRange target{begin, begin + *rc::gen::inRange(1, 1 << 19)};

  swarm.seek(target);

  RC_ASSERT(swarm.get_received().contains(swarm.align_to_verification_units(target)));
  for (const auto& [index, range] : swarm.get_requests()) {
    RC_ASSERT(!range.empty());
    RC_ASSERT(range.end <= ModelSwarm::layout.find_block(range.begin).end);
    RC_ASSERT(!peers[index].is_partial || ModelSwarm::layout.find_piece(range.begin).value % 2 == 0);
  }
}

}  // namespace
}  // namespace playhead
