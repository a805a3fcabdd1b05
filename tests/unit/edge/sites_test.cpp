#include "edge_fleet.hpp"
#include "unit/cluster/site_network.hpp"

namespace playhead {
namespace {

constexpr Duration site_round_trip = 200ms;

class SitesTest : public EdgeTest {
 protected:
  SitesTest() { cluster.site_count = 3; }
};

TEST_F(SitesTest, AViewingIsServedInTheSiteThatOpenedItAndHasAHostInEachSite) {
  start_hosts(30);
  set_site_round_trip(cluster, 20ms);
  for (int index = 0; index < 150; ++index) {
    const int entry_host = index % 30;
    const TestViewing viewing = open_viewing(entry_host);
    std::vector<int> sites;
    std::ranges::transform(viewing.hosts, std::back_inserter(sites), [](int host) { return host % 3; });
    ASSERT_EQ(sites.front(), entry_host % 3);
    ASSERT_THAT(sites, testing::UnorderedElementsAre(0, 1, 2));
  }
}

TEST_F(SitesTest, ASlowHostGetsNoViewing) {
  start_hosts(12);
  cluster.get_host(3).cluster.set_slow_resource("cpu");
  cluster.time.advance(1s);
  for (int index = 0; index < 60; ++index) {
    ASSERT_NE(open_viewing(index % 12).hosts.front(), 3);
  }
}

TEST_F(SitesTest, TheGenerationCheckCostsASeekOneRoundTripBetweenSitesAndHoldsWithoutOneSite) {
  start_hosts(9);
  TestViewing viewing = open_viewing(0);
  const int server = viewing.hosts.front();
  ASSERT_EQ(send_request(server, viewing.make_segment_request(0)), "ok");
  set_site_round_trip(cluster, site_round_trip);

  ++viewing.statement.generation;
  const TimePoint start_time = cluster.get_host(0).loop.now();
  const Future<HttpResponse> statement = start_request(server, viewing.make_statement_request());
  EXPECT_EQ(send_request(server, viewing.make_segment_request(0)), "ok");
  EXPECT_EQ(get_outcome(wait_for_response(statement)), "ok");
  EXPECT_LT(cluster.get_host(0).loop.now() - start_time, site_round_trip + immediately);

  const Generation old_generation = viewing.statement.generation;
  cluster.set_isolated(server, true);
  ASSERT_EQ(seek(viewing, viewing.hosts[1], 0), "ok");
  EXPECT_EQ(send_request(viewing.hosts[2], viewing.make_segment_request(0, old_generation)), "stale_generation");
  EXPECT_EQ(send_request(server, viewing.make_segment_request(0, old_generation)), "no_quorum");
}

}  // namespace
}  // namespace playhead
