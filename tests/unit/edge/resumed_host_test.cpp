#include "access_fixture.hpp"

namespace playhead {
namespace {

using ResumedHostTest = AccessTest;

TEST_F(ResumedHostTest, HasItsPeersCatalogueBeforeItAdmitsAViewerWhileEtcdIsDown) {
  start_hosts(3);
  cluster.add_film(0, "removed");
  cluster.time.advance(5s);
  set_paused(2, true);
  cluster.etcd.set_cut_off(cluster.get_host(2).loop, true);
  cluster.set_isolated(2, true);
  cluster.remove_film(0, "removed");
  cluster.time.advance(4s);
  cluster.etcd.set_available(false);
  cluster.set_isolated(2, false);
  set_paused(2, false);

  ASSERT_EQ(try_token(2, make_token("ada")), "ok");
  EXPECT_THAT(cluster.list_films(2), testing::ElementsAre("film"));
}

}  // namespace
}  // namespace playhead
