#include "swarm/swarm_health.hpp"

#include <gtest/gtest.h>

namespace playhead {
namespace {

class SwarmHealthTest : public testing::Test {
 protected:
  SwarmState observe_for(Duration duration, const SwarmHealth::Observation& observation) {
    for (const TimePoint end = now_ + duration; now_ < end;) {
      health_.record_observation(observation, now_ += 500ms);
    }
    return health_.get_state();
  }

 private:
  TimePoint now_;
  SwarmHealth health_{now_};
};

TEST_F(SwarmHealthTest, NamesTheCauseOnlyAfterTheTimeout) {
  EXPECT_EQ(observe_for(6s, {.needs_bytes = true}), SwarmState::connecting);
  EXPECT_EQ(observe_for(1s, {.needs_bytes = true}), SwarmState::no_peers);
  EXPECT_EQ(observe_for(1s, {.needs_bytes = true, .peer_count = 2, .holder_count = 1}), SwarmState::dead);
  EXPECT_EQ(observe_for(1h, {.needs_bytes = true, .peer_count = 2, .holder_count = 2, .choking_holder_count = 1}),
            SwarmState::choked);
  EXPECT_EQ(observe_for(1s, {.needs_bytes = false}), SwarmState::healthy);
}

TEST_F(SwarmHealthTest, AnUnchokeIsNotTakenForADeadPeer) {
  observe_for(10s, {.needs_bytes = true, .peer_count = 1, .holder_count = 1, .choking_holder_count = 1});

  EXPECT_EQ(observe_for(6s, {.needs_bytes = true, .peer_count = 1, .holder_count = 1}), SwarmState::healthy);
  EXPECT_EQ(observe_for(1s, {.needs_bytes = true, .peer_count = 1, .holder_count = 1}), SwarmState::dead);
}

TEST_F(SwarmHealthTest, PeersThatLackedThePiecesGetTimeToDeliverOthers) {
  EXPECT_EQ(observe_for(7s, {.needs_bytes = true, .peer_count = 1}), SwarmState::dead);

  EXPECT_EQ(observe_for(6s, {.needs_bytes = true, .peer_count = 1, .holder_count = 1}), SwarmState::healthy);
  EXPECT_EQ(observe_for(2s, {.needs_bytes = true, .peer_count = 1, .holder_count = 1}), SwarmState::dead);
}

TEST_F(SwarmHealthTest, BytesOfAnotherFileDoNotHideThatNobodyHasThisOne) {
  EXPECT_EQ(observe_for(7s, {.needs_bytes = true, .has_received = true, .peer_count = 5}), SwarmState::dead);
}

}  // namespace
}  // namespace playhead
