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

TEST_F(PartitionedHostTest, HostWithoutEtcdCopiesARemovalWithinFourSecondsWhateverTheFleetsSize) {
  for (const int host_count : {3, 60}) {
    etcd.set_cut_off(get_host(2).loop, false);
    start_hosts(host_count);
    add_film(0, "film");
    time.advance(30s);
    etcd.set_cut_off(get_host(2).loop, true);
    remove_film(0, "film");

    EXPECT_TRUE(time.advance_until([this] { return list_films(2).empty(); }, 4s)) << host_count;
  }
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

TEST_F(PartitionedHostTest, MinorityThatHasMissedAnAdditionCatchesUpWhenOnePeerAnswers) {
  remove_film(0, "film");
  time.advance(30s);
  etcd.set_cut_off(get_host(1).loop, true);
  etcd.set_cut_off(get_host(2).loop, true);
  set_isolated(0, true);
  add_film(0, "film");

  EXPECT_EQ(fetch_film(), nullptr);

  set_isolated(0, false);

  EXPECT_TRUE(time.advance_until([this] { return !list_films(1).empty() && !list_films(2).empty(); }, 6s));
}

}  // namespace
}  // namespace playhead
