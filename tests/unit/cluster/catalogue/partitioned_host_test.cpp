#include <gtest/gtest-spi.h>

#include "support/error_matchers.hpp"
#include "unit/cluster/test_fleet.hpp"

namespace playhead {
namespace {

class PartitionedHostTest : public testing::Test, protected TestFleet {
 protected:
  PartitionedHostTest() {
    start_hosts(3);
    add_film(0, "film");
    time.advance(30s);
  }

  std::shared_ptr<const FilmRecord> fetch_film() {
    return run_task(2, get_host(2).catalogue.fetch_film(FilmId("film")));
  }
};

TEST_F(PartitionedHostTest, HostWithoutEtcdCopiesARemovalFromItsPeers) {
  etcd.set_cut_off(get_host(2).loop, true);
  remove_film(0, "film");

  time.advance(1s);
  // Expected to fail: the host has yet to notice that it has lost etcd.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(fetch_film(), nullptr), "fetch_film");
  time.advance(5s);
  EXPECT_EQ(fetch_film(), nullptr);
}

TEST_F(PartitionedHostTest, StoredRemovalIsFinalOnlyIfEtcdOrAPeerAnswers) {
  remove_film(0, "film");
  time.advance(30s);
  etcd.set_cut_off(get_host(2).loop, true);
  set_isolated(1, true);
  EXPECT_EQ(fetch_film(), nullptr);

  set_isolated(2, true);
  add_film(0, "film");
  EXPECT_THAT([&] { fetch_film(); }, throws_error(ErrorCode::catalogue_unavailable));
}

TEST_F(PartitionedHostTest, MinorityReportsNoLiveFilmAsRemoved) {
  remove_film(0, "film");
  time.advance(30s);
  etcd.set_cut_off(get_host(1).loop, true);
  etcd.set_cut_off(get_host(2).loop, true);
  set_isolated(0, true);
  add_film(0, "film");

  // Expected to fail: host 1 confirms the outdated removal.
  EXPECT_NONFATAL_FAILURE(EXPECT_THROW(fetch_film(), Error), "throws nothing");
}

}  // namespace
}  // namespace playhead
