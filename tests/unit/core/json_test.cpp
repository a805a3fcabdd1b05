#include "core/json.hpp"

#include <gtest/gtest.h>

namespace playhead {
namespace {

TEST(JsonTest, RejectsANumberOutsideTheRangeOfItsInteger) {
  EXPECT_EQ(Json(5.0).get<int>(), 5);
  EXPECT_EQ(Json(~0ULL).get<std::uint64_t>(), ~0ULL);
  EXPECT_THROW(Json(7e107).get<SegmentIndex>(), Json::out_of_range);
  EXPECT_THROW(Json(-1.0).get<unsigned>(), Json::out_of_range);
  EXPECT_THROW(Json(std::nan("")).get<int>(), Json::out_of_range);
}

}  // namespace
}  // namespace playhead
