#include "access_fixture.hpp"

namespace playhead {
namespace {

using EditUpgradeTest = AccessTest;

TEST_F(EditUpgradeTest, NoMetadataIsWrittenWhileAHostWouldDropIt) {
  const HttpRequest edit{"PATCH", "/v1/films/film", {}, R"({"synopsis":"Plot"})"};
  start_hosts(2);
  cluster.fleet_version = 0;
  restart_host(1);
  cluster.fleet_version = current_fleet_version;
  cluster.time.advance(5s);
  EXPECT_EQ(get_outcome(call_admin(0, edit)), "catalogue_unavailable");
  EXPECT_EQ(get_outcome(call_admin(0, {"DELETE", "/v1/films/film/poster"})), "catalogue_unavailable");
  restart_host(1);
  cluster.time.advance(5s);
  EXPECT_EQ(call_admin(0, edit).status, 200);
}

}  // namespace
}  // namespace playhead
