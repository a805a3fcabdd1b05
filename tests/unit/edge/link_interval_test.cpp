#include "edge_fleet.hpp"

namespace playhead {
namespace {

constexpr Duration interval_round_trip = 100ms;

/// The six segments of `path` are saved on other hosts than `edge`, which caches none.
struct LinkIntervalTest : EdgeTest {
  LinkIntervalTest() {
    cluster.cluster_options.cache_bytes = 1;
    start_hosts(3);
    update_film([](FilmRecord& film) { film.info.renditions.push_back({.id = source_rendition}); });
    cluster.time.advance(1s);
    path = open_viewing(0, {{"plain", true}, {"rendition", "auto"}}).path + "/source/span-0-5.m4s";
    edge = cluster.find_non_replicas(make_key(0)).at(0);
    for (int index = 0; index < 6; ++index) {
      cluster.publish_segment((edge + 1) % 3, make_key(index));
      expected_body += make_test_bytes(make_key(index)).view();
    }
    cluster.time.advance(1s);
    cluster.network.set_conditions(
        {.minimum_delay = interval_round_trip / 2, .maximum_delay = interval_round_trip / 2});
  }

  static SegmentKey make_key(int index) {
    return {{FilmId("film"), ProfileId("profile"), source_rendition}, SegmentIndex(index)};
  }

  std::string read_body(const HttpResponse& response, Duration timeout) {
    std::string body;
    const auto write = [](std::string* output, Bytes part) -> Task<> {
      output->append(part.view());
      co_return;
    };
    cluster.time.run_task(cluster.get_host(edge).loop,
                          response.stream.value().write_parts(std::bind_front(write, &body)), timeout);
    return body;
  }

  std::string path;
  int edge = 0;
  std::string expected_body;
};

TEST_F(LinkIntervalTest, SegmentsAreFetchedConcurrentlyAndOnlyOnce) {
  const HttpResponse response =
      wait_for_response(start_request(edge, {"GET", path}), interval_round_trip + immediately);
  EXPECT_EQ(read_body(response, immediately), expected_body);
}

TEST_F(LinkIntervalTest, RangeSelectsPartsOfTheRetainedSegments) {
  const HttpResponse response = wait_for_response(start_request(edge, {"GET", path, {{"range", "bytes=1500-4099"}}}));
  EXPECT_EQ(read_body(response, immediately), expected_body.substr(1500, 2600));
}

TEST_F(LinkIntervalTest, UnsavedSegmentIsAwaitedAndItsSuccessorsAreFetchedAgain) {
  path.replace(path.rfind("0-5"), 3, "0-7");
  const auto response = start_request(edge, {"GET", path});
  cluster.time.advance(1s);
  cluster.publish_segment((edge + 1) % 3, make_key(7));
  cluster.time.advance(1s);
  owner.produced_indexes.insert(6);
  for (const int index : {6, 7}) {
    expected_body += make_test_bytes(make_key(index)).view();
  }
  EXPECT_EQ(read_body(wait_for_response(response, 1s), immediately), expected_body);
}

}  // namespace
}  // namespace playhead
