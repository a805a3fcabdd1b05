#include "planner/original_file.hpp"

#include <gmock/gmock.h>

#include "planner/playhead_table.hpp"

namespace playhead {
namespace {

using testing::Each;
using testing::Field;
using testing::IsEmpty;
using testing::SizeIs;

constexpr std::int64_t header_size = 500;
constexpr std::int64_t file_size = 101'000;

class OriginalFileTest : public testing::Test {
 protected:
  /// 100 segments of 2 s and 1,000 bytes, with a keyframe at every fifth.
  static std::vector<ByteRange> make_ranges() {
    std::vector<ByteRange> ranges;
    ranges.reserve(100);
    for (std::int64_t index = 0; index < 100; ++index) {
      ranges.push_back({header_size + index / 5 * 5000, header_size + (index + 1) * 1000});
    }
    return ranges;
  }

  std::vector<SegmentDemand> state_position(double position_s, PlaybackState state) {
    playheads.apply_statement(ViewerKey("viewer"),
                              {{Generation(1), ++sequence, position_s, state, 1, original_rendition}, now}, now);
    return playheads.list_demands(original_rendition, {});
  }

  Timeline timeline{.frame_count = 4800};
  FilePartition partition{timeline, make_ranges(), file_size};
  PlayheadTable playheads{timeline, 30s};
  TimePoint now = TimePoint() + 1h;
  std::int64_t sequence = 0;
};

TEST_F(OriginalFileTest, PositionsFollowTheIndexOrElseAConstantBitrate) {
  EXPECT_EQ(partition.find_position_s(header_size + 10'500), 21);
  EXPECT_EQ(partition.find_position_s(0), 0);
  EXPECT_EQ(partition.find_position_s(file_size), 200);
  EXPECT_EQ(FilePartition(timeline, std::vector<ByteRange>(100), 100'000).find_position_s(25'000), 50);
}

TEST_F(OriginalFileTest, OnlyReadsBetweenTheFirstAndTheLastKeyframeAreSeeks) {
  EXPECT_TRUE(partition.is_header(0) && partition.is_header(header_size));
  EXPECT_TRUE(partition.is_trailer(file_size - 2000));
  for (const std::int64_t offset : {header_size + 5000, header_size + 95'000}) {
    EXPECT_FALSE(partition.is_header(offset) || partition.is_trailer(offset)) << offset;
  }
}

TEST_F(OriginalFileTest, PlayheadDemandsTheMissingPartsUpToTheHorizon) {
  ByteSet verified;
  verified.insert(partition.get_part(SegmentIndex(12)));
  const auto demands = state_position(21, PlaybackState::playing);
  const std::vector<ByteDemand> expected{{partition.get_part(SegmentIndex(11)), Urgency::playback, now + 1s},
                                         {partition.get_part(SegmentIndex(13)), Urgency::playback, now + 5s}};
  EXPECT_EQ(list_reader_byte_demands(demands, partition, verified, now + 6s), expected);
  EXPECT_THAT(list_reader_swarm_loads(demands, partition, verified, now + 6s), SizeIs(1));
  verified.insert({0, file_size});
  EXPECT_THAT(list_reader_swarm_loads(demands, partition, verified, now + 6s), IsEmpty());
}

TEST_F(OriginalFileTest, WaitingReaderDemandsOnlyTheBytesAfterItsRead) {
  const auto demands = list_reader_byte_demands(state_position(21, PlaybackState::waiting), partition, {}, now + 6s);
  ASSERT_FALSE(demands.empty());
  EXPECT_EQ(demands.front().range, partition.get_part(SegmentIndex(11)));
  EXPECT_THAT(demands, Each(Field(&ByteDemand::urgency, Urgency::playback)));
}

TEST_F(OriginalFileTest, PausedReaderOnlySpeculatesAndLoadsNoSwarm) {
  const auto demands = state_position(21, PlaybackState::paused);
  EXPECT_THAT(list_reader_byte_demands(demands, partition, {}, now + 1h),
              testing::AllOf(SizeIs(15), Each(Field(&ByteDemand::urgency, Urgency::speculative))));
  EXPECT_THAT(list_reader_swarm_loads(demands, partition, {}, now + 1h), IsEmpty());
}

}  // namespace
}  // namespace playhead
