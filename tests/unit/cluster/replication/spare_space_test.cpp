#include "replication/spare_space.hpp"

#include "store/segment_store.hpp"
#include "unit/cluster/test_fleet.hpp"

namespace playhead {
namespace {

/// One host whose cache holds 100 segments: 60 encoded ones, and then 40 of `source`.
struct SpareSpaceTest : testing::Test, TestFleet {
  SpareSpaceTest() {
    store_options.quota_bytes = 100 * segment_file_size;
    start_hosts(1);
    for (int index = 0; index < 100; ++index) {
      publish_segment(0, make_key(index));
    }
    Host& host = get_host(0);
    space.emplace(host.loop, *host.rpc, host.cluster.get_host_directory(), host.storage, 70s);
  }
  ~SpareSpaceTest() override { kill_host(0); }

  static SegmentKey make_key(int index) {
    SegmentKey key = make_test_key(index);
    key.track.rendition = index >= 60 && index < 100 ? source_rendition : key.track.rendition;
    return key;
  }
  bool can_store_segments(int count) { return run_task(0, space->can_store({}, count * segment_file_size)); }
  void use_segments(int begin, int end) {
    for (int index = begin; index < end; ++index) {
      EXPECT_TRUE(fetch_segment(0, make_key(index))) << "segment " << index;
    }
  }

  static constexpr std::int64_t segment_file_size = 1024;
  std::optional<SpareSpace> space;
};

TEST_F(SpareSpaceTest, PreparedSegmentsReplaceOnlyUnusedOnes) {
  time.advance(60s);
  EXPECT_FALSE(can_store_segments(20));
  use_segments(40, 100);
  time.advance(20s);
  EXPECT_FALSE(can_store_segments(31));
  ASSERT_TRUE(can_store_segments(20));
  for (int index = 100; index < 120; ++index) {
    publish_segment(0, make_key(index));
  }
  for (int index = 40; index < 120; ++index) {
    EXPECT_THAT(find_copies(make_key(index)), testing::SizeIs(1)) << "segment " << index;
  }
}

}  // namespace
}  // namespace playhead
