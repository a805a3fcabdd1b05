#include "edge_fleet.hpp"
#include "support/production_fakes.hpp"

namespace playhead {
namespace {

/// The parameter is the rendition, whose segments nobody has.
class FetchWithdrawalTest : public EdgeTest, public testing::WithParamInterface<const char*> {
 protected:
  FetchWithdrawalTest() {
    servable_segments = segments;
    start_hosts(1);
    update_film([](FilmRecord& film) { film.info.renditions.front().id = source_rendition; });
    viewing = open_viewing(0, {{"rendition", GetParam()}});
    start_request(0, viewing.make_segment_request(5, {}, GetParam()), connection.get_token());
    cluster.time.advance(1s);
  }

  bool is_fetch_withdrawn() const { return segments->fetch_stops.at(0).stop_requested(); }

  std::shared_ptr<FakeSegments> segments = std::make_shared<FakeSegments>();
  std::stop_source connection;
  TestViewing viewing;
};

INSTANTIATE_TEST_SUITE_P(Renditions, FetchWithdrawalTest, testing::Values("360p", "source"));

TEST_P(FetchWithdrawalTest, DisconnectionWithdrawsTheFetch) {
  EXPECT_FALSE(is_fetch_withdrawn());
  connection.request_stop();
  cluster.time.advance(immediately);
  EXPECT_TRUE(is_fetch_withdrawn());
}

TEST_P(FetchWithdrawalTest, SeekWithdrawsTheFetch) {
  ASSERT_EQ(seek(viewing, 0, 100), "ok");
  cluster.time.advance(immediately);
  EXPECT_TRUE(is_fetch_withdrawn());
}

TEST_P(FetchWithdrawalTest, FetchOutlastsTheHold) {
  cluster.time.advance(10s);
  EXPECT_FALSE(is_fetch_withdrawn());
}

}  // namespace
}  // namespace playhead
