#include "edge_fleet.hpp"

namespace playhead {
namespace {

/// A viewing of the page, whose requests a load balancer sends to the two hosts that its id does not name.
class OtherHostTest : public EdgeTest {
 protected:
  OtherHostTest() {
    start_hosts(5);
    viewing = open_viewing();
    for (int host = 0; host < 5; ++host) {
      if (std::ranges::count(viewing.hosts, host) == 0) {
        others.push_back(host);
      }
    }
  }

  TestViewing viewing;
  std::vector<int> others;
};

TEST_F(OtherHostTest, ServesPlaylistsAndSegments) {
  EXPECT_EQ(send_request(others[0], {"GET", viewing.path + "/master.m3u8"}), "ok");
  EXPECT_EQ(send_request(others[1], viewing.make_segment_request(0), immediately), "ok");
  EXPECT_EQ(send_request(others[1], {"GET", viewing.path + "/status"}), "ok");
}

TEST_F(OtherHostTest, RefusesASeekPointOfAClosedViewing) {
  ASSERT_EQ(send_request(viewing.hosts[0], {"DELETE", viewing.path}), "ok");
  EXPECT_EQ(send_request(others[0], {"GET", viewing.path + "/seek-point?rendition=360p&position_s=20"}),
            "viewing_closed");
}

TEST_F(OtherHostTest, PassesAStatementToTheOwnerAndRefusesTheEarlierGeneration) {
  ASSERT_EQ(send_request(others[1], viewing.make_segment_request(0)), "ok");
  ASSERT_EQ(seek(viewing, others[0], 200), "ok");
  EXPECT_EQ(owner.statements.back().position_s, 200);
  EXPECT_EQ(send_request(others[1], viewing.make_segment_request(0, first_generation)), "stale_generation");
}

TEST_F(OtherHostTest, AnswersARequestThatOvertookItsStatement) {
  const auto held = start_request(others[0], viewing.make_segment_request(0, first_generation + 1));
  cluster.time.advance(300ms);
  ASSERT_FALSE(held.is_ready());
  ASSERT_EQ(seek(viewing, others[1], 0), "ok");
  EXPECT_EQ(get_outcome(wait_for_response(held, immediately)), "ok");
}

TEST_F(OtherHostTest, RefusesAHeldRequestAtASeekThroughAnotherHost) {
  const auto held = start_request(others[0], viewing.make_segment_request(1));
  cluster.time.advance(2500ms);
  ASSERT_EQ(seek(viewing, others[1], 200), "ok");
  EXPECT_EQ(get_outcome(wait_for_response(held, immediately)), "stale_generation");
}

TEST_F(OtherHostTest, ServesWithoutTheFirstHostAndSeesAClose) {
  kill_host(viewing.hosts[0]);
  ASSERT_EQ(seek(viewing, others[0], 0), "ok");
  owner.produced_indexes.insert(1);
  EXPECT_EQ(send_request(others[1], viewing.make_segment_request(1)), "ok");
  ASSERT_EQ(send_request(others[0], {"DELETE", viewing.path}), "ok");
  EXPECT_EQ(send_request(others[1], viewing.make_segment_request(1)), "viewing_closed");
}

}  // namespace
}  // namespace playhead
