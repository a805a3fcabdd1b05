#include "swarm/scheduling/unchoke_policy.hpp"

#include <gmock/gmock.h>

namespace playhead {
namespace {

class UnchokePolicyTest : public testing::Test {
 protected:
  /// Returns the indices of the peers with a slot.
  std::set<std::size_t> assign_slots(Duration time) {
    std::vector<UnchokeCandidate*> pointers(peers.size());
    std::ranges::transform(peers, pointers.begin(), [](UnchokeCandidate& peer) { return &peer; });
    policy.assign_slots(pointers, TimePoint() + 1h + time);
    std::set<std::size_t> indices;
    for (std::size_t index = 0; index < peers.size(); ++index) {
      if (peers[index].has_slot) {
        indices.insert(index);
      }
    }
    return indices;
  }

  std::vector<UnchokeCandidate> peers{{0}, {900}, {0}, {700}, {10}, {800}};
  UnchokePolicy policy;
};

TEST_F(UnchokePolicyTest, ServesTheBestSendersAlwaysAndEachOtherPeerInTurn) {
  std::set<std::size_t> served_indices;
  for (const Duration time : {0s, 10s, 20s}) {
    std::set<std::size_t> indices = assign_slots(time);
    EXPECT_THAT(indices, testing::AllOf(testing::SizeIs(4), testing::IsSupersetOf({1, 3, 5})));
    served_indices.merge(indices);
  }
  EXPECT_EQ(served_indices.size(), peers.size());
}

TEST_F(UnchokePolicyTest, MovesSlotsOnlyAtARotation) {
  const std::set<std::size_t> indices = assign_slots(0s);
  peers.push_back({5000});

  EXPECT_EQ(assign_slots(9s), indices);
  EXPECT_THAT(assign_slots(10s), testing::IsSupersetOf({1, 5, 6}));
}

}  // namespace
}  // namespace playhead
