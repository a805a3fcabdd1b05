#include "swarm/fleet_addresses.hpp"

#include <gmock/gmock.h>

#include "support/virtual_time.hpp"

namespace playhead {
namespace {

using testing::ElementsAre;

struct FleetAddressesTest : testing::Test {
  void start_resolution() {
    addresses.set_addresses({"http://etcd.test:7000", "127.0.0.1:8080"});
    time.run_task(loop, addresses.resolve());
  }

  void record_endpoints(const std::set<Endpoint>& published) {
    endpoints.clear();
    std::ranges::transform(published, std::back_inserter(endpoints), &format_endpoint);
  }

  std::vector<IpAddress> look_up_name(const std::string& /*name*/) {
    ++lookup_count;
    EXPECT_THAT(endpoints, testing::Contains("127.0.0.1:8080")) << "a numeric address has waited for a lookup";
    if (answer.empty()) {
      throw Error(ErrorCode::host_unreachable, "no answer");
    }
    return {boost::asio::ip::make_address(answer)};
  }

  VirtualTime time;
  EventLoop& loop = time.add_loop();
  std::string answer;
  int lookup_count = 0;
  std::vector<std::string> endpoints;
  FleetAddresses addresses{loop, std::bind_front(&FleetAddressesTest::record_endpoints, this),
                           std::bind_front(&FleetAddressesTest::look_up_name, this)};
  Subscription shutdown{[this] { loop.shut_down(); }};
};

TEST_F(FleetAddressesTest, OneLookupServesAllPortsOfAName) {
  answer = "127.0.0.2";
  addresses.set_addresses({"etcd.test:7001"});
  start_resolution();
  EXPECT_THAT(endpoints, ElementsAre("127.0.0.1:8080", "127.0.0.2:7000", "127.0.0.2:7001"));
  EXPECT_EQ(lookup_count, 1);
}

TEST_F(FleetAddressesTest, FollowsAChangedRecordAndForgetsThePreviousAddressLater) {
  answer = "127.0.0.2";
  start_resolution();
  answer = "127.0.0.3";
  time.advance(15s);
  EXPECT_THAT(endpoints, ElementsAre("127.0.0.1:8080", "127.0.0.2:7000", "127.0.0.3:7000"));
  time.advance(2h);
  EXPECT_THAT(endpoints, ElementsAre("127.0.0.1:8080", "127.0.0.3:7000"));
}

TEST_F(FleetAddressesTest, RepeatsAFailedLookupAndKeepsTheLastAnswerMeanwhile) {
  start_resolution();
  answer = "127.0.0.2";
  time.advance(15s);
  answer.clear();
  time.advance(2h);
  EXPECT_THAT(endpoints, ElementsAre("127.0.0.1:8080", "127.0.0.2:7000"));
}

}  // namespace
}  // namespace playhead
