#include "edge/viewing/viewing_id.hpp"
#include "edge_fleet.hpp"

namespace playhead {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

class HostAssignmentTest : public EdgeTest {
 protected:
  void open_viewings(int count) {
    for (int index = 0; index < count; ++index) {
      const TestViewing viewing = open_viewing(index % static_cast<int>(cluster.hosts.size()));
      ++viewer_counts[viewing.hosts[0]];
    }
  }

  std::map<int, int> viewer_counts;
};

TEST_F(HostAssignmentTest, ViewersShareAHostUntilItIsFullAndThenSpreadOverTheFleet) {
  start_hosts(100);
  open_viewings(20);
  EXPECT_EQ(viewer_counts.size(), 1);
  open_viewings(60);
  EXPECT_LE(viewer_counts.size(), 16);

  const std::int64_t previous_message_count = cluster.network.get_message_count();
  open_viewings(1420);
  EXPECT_THAT(viewer_counts, testing::Each(testing::Pair(testing::_, testing::Le(24))));
  EXPECT_LE(cluster.network.get_message_count() - previous_message_count, 1420 * 17);
}

TEST_F(HostAssignmentTest, SimultaneousOpensGatherNoViewersReplicasOrProbesOnOneHost) {
  constexpr int host_count = 100;
  start_hosts(host_count);
  cluster.network.set_conditions({.minimum_delay = 1ms, .maximum_delay = 80ms});
  const std::map<int, int> previous_reply_counts = cluster.reply_counts;
  std::map<HostId, int> attached_counts;
  std::map<HostId, int> replica_counts;
  for (int round = 0; round < 15; ++round) {
    std::vector<Future<HttpResponse>> responses;
    responses.reserve(host_count);
    for (int number = 0; number < host_count; ++number) {
      responses.push_back(start_request(number, make_open_request()));
    }
    for (const auto& response : responses) {
      const ViewingId id = decode_viewing_id(parse_body(wait_for_response(response)).at("viewing_id"));
      ++attached_counts[id.claims.hosts.front()];
      for (const HostId& host : id.claims.hosts) {
        ++replica_counts[host];
      }
    }
  }
  // The means are 15 viewers, 45 replicas and about 110 replies.
  EXPECT_THAT(attached_counts, testing::Each(testing::Pair(testing::_, testing::Le(30))));
  EXPECT_THAT(replica_counts, testing::Each(testing::Pair(testing::_, testing::Le(75))));
  for (const auto& [number, count] : cluster.reply_counts) {
    EXPECT_LE(count - previous_reply_counts.at(number), 300) << number;
  }
}

TEST_F(HostAssignmentTest, OwnerLearnsTheMemberFromWhicheverHostGetsTheStatement) {
  start_hosts(3);
  TestViewing viewing = open_viewing();
  ASSERT_EQ(send_statement(viewing, viewing.hosts[2]), "ok");
  EXPECT_THAT(owner.members, ElementsAre(testing::Ne(AccountId())));
}

TEST_F(HostAssignmentTest, FleetOfTwoUsesOneHost) {
  start_hosts(2);
  TestViewing viewing = open_viewing();
  ASSERT_EQ(viewing.hosts.size(), 1);
  EXPECT_EQ(send_statement(viewing, viewing.hosts[0]), "ok");
  EXPECT_EQ(send_statement(viewing, 1 - viewing.hosts[0]), "ok");
}

TEST_F(HostAssignmentTest, SilentHostIsNamedLast) {
  start_hosts(3);
  const int silent_host = open_viewing().hosts[0];
  set_paused(silent_host, true);
  TestViewing viewing = open_viewing((silent_host + 1) % 3);
  ASSERT_THAT(viewing.hosts, UnorderedElementsAre(0, 1, 2));
  EXPECT_EQ(viewing.hosts[2], silent_host);
  EXPECT_EQ(send_statement(viewing, viewing.hosts[0], immediately), "ok");
}

TEST_F(HostAssignmentTest, UnprobedThirdHostVariesBetweenViewings) {
  start_hosts(20);
  // Host 7 gets only its own reply and that of the film's first host in time.
  const int first_host = open_viewing(7).hosts[0];
  ASSERT_NE(first_host, 7);
  cluster.network.set_added_delay([&](const HostId& sender, const HostId& receiver) {
    return receiver == cluster.get_host_id(7) && sender != cluster.get_host_id(first_host) ? 900ms : 0ms;
  });
  std::set<int> third_hosts;
  for (int count = 0; count < 8; ++count) {
    third_hosts.insert(open_viewing(7).hosts.at(2));
  }
  EXPECT_GE(third_hosts.size(), 4);
}

TEST_F(HostAssignmentTest, SilentHostDelaysAnOpenOnlyUntilItsDeadline) {
  start_hosts(3);
  set_paused(2, true);
  const auto response = start_task(cluster.get_host(0).loop,
                                   get_edge(0).handle_request(make_open_request(), {}, cluster.time.now() - 400ms));
  EXPECT_EQ(get_outcome(wait_for_response(response, 300ms + immediately)), "ok");
}

TEST_F(HostAssignmentTest, IsolatedEntryHostServesTheViewingAlone) {
  start_hosts(10);
  cluster.set_isolated(7, true);
  TestViewing viewing = open_viewing(7);
  EXPECT_THAT(viewing.hosts, ElementsAre(7));
  EXPECT_EQ(send_statement(viewing, 7, immediately), "ok");
}

TEST_F(HostAssignmentTest, TokenIsLimitedUntilAViewingClosesOrExpires) {
  options.max_viewings_per_token = 2;
  start_hosts(3);
  const TestViewing viewing = open_viewing();
  const auto expect_room_for = [&](int count) {
    open_viewings(count);
    EXPECT_EQ(send_request(0, make_open_request(), immediately), "limit_exceeded");
  };
  expect_room_for(1);
  ASSERT_EQ(send_request(0, {"DELETE", viewing.path}), "ok");
  expect_room_for(1);
  cluster.time.advance(options.viewing_expiry);
  expect_room_for(2);
}

}  // namespace
}  // namespace playhead
