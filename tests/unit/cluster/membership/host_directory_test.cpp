#include "cluster/membership/host_directory.hpp"

#include <gmock/gmock.h>

#include "support/virtual_network.hpp"
#include "support/virtual_time.hpp"

namespace playhead {
namespace {

HostInfo make_host(int index) {
  return {.id = HostId(fmt::format("host-{}:8080", index)),
          .public_url = fmt::format("https://Host-{}.example:443/films", index),
          .profile = ProfileId("profile"),
          .fleet_version = current_fleet_version,
          .site = fmt::format("site-{}", index % 3)};
}

/// The directory of the first of 3,000 hosts.
struct HostDirectoryTest : testing::Test {
  HostDirectoryTest() {
    set_log_level("off");
    std::vector<HostDirectory::Registration> registrations;
    for (int index = 1; index < 3000; ++index) {
      registrations.emplace_back(make_host(index), 1);
    }
    directory.update_hosts(registrations, {});
  }
  ~HostDirectoryTest() override { loop.shut_down(); }

  VirtualTime time;
  EventLoop& loop = time.add_loop();
  VirtualNetwork network;
  std::unique_ptr<Rpc> rpc = network.add_host(loop, make_host(0).id);
  HostDirectory directory{loop, *rpc, make_host(0)};
};

TEST_F(HostDirectoryTest, CallToASilentHostEndsAfterTwoSecondsInALargeFleet) {
  const HostId silent_host = make_host(1).id;
  network.set_link_blocked(rpc->get_local_host(), silent_host, true);
  const TimePoint start_time = time.now();

  EXPECT_FALSE(time.run_task(loop, directory.try_call(silent_host, RpcMethod<int, int>{"test.echo"}, 1, {30s})));

  EXPECT_LT(time.now() - start_time, 2100ms);
}

TEST_F(HostDirectoryTest, SummaryFollowsChangedAndRemovedHosts) {
  HostInfo changed = make_host(1);
  changed.profile = ProfileId("other");
  changed.public_url = "http://changed.example";
  changed.fleet_version = current_fleet_version - 1;
  changed.is_draining = true;
  const HostSummary& summary = directory.get_summary();

  directory.update_hosts({{changed, 2}}, {make_host(2).id});

  EXPECT_EQ(summary.count_site_hosts("site-1"), 1000);
  EXPECT_EQ(summary.count_site_hosts("site-2"), 999);
  EXPECT_EQ(summary.get_profile_counts().at(ProfileId("profile")), 2998);
  EXPECT_TRUE(summary.has_origin("http://changed.example") && summary.has_origin("https://host-3.example"));
  EXPECT_FALSE(summary.has_origin("https://host-1.example") || summary.has_origin("https://host-2.example"));
  EXPECT_TRUE(summary.has_previous_release());
  EXPECT_THAT(summary.get_draining_hosts(), testing::ElementsAre(changed.id));

  directory.update_hosts({}, {changed.id});

  EXPECT_EQ(summary.get_profile_counts().size(), 1);
  EXPECT_FALSE(summary.has_previous_release());
  EXPECT_THAT(summary.get_draining_hosts(), testing::IsEmpty());
}

}  // namespace
}  // namespace playhead
