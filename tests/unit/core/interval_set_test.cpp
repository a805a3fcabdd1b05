#include "core/interval_set.hpp"

#include <bitset>

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace playhead {
namespace {

RC_GTEST_PROP(IntervalSetTest, AgreesWithABitset, ()) {
  constexpr int limit = 40;
  ByteSet set;
  std::bitset<limit> expected;
  for (int step = *rc::gen::inRange(0, 30); step > 0; --step) {
    const ByteRange range{*rc::gen::inRange(0, limit), *rc::gen::inRange(0, limit)};
    const bool is_insert = *rc::gen::arbitrary<bool>();
    is_insert ? set.insert(range) : set.erase(range);
    for (auto value = range.begin; value < range.end; ++value) {
      expected[value] = is_insert;
    }
  }
  ByteSet gaps;
  for (const ByteRange gap : set.find_gaps({0, limit})) {
    gaps.insert(gap);
  }
  for (int value = 0; value < limit; ++value) {
    RC_ASSERT(set.contains(value) == expected.test(value));
    RC_ASSERT(gaps.contains(value) != expected.test(value));
  }
  RC_ASSERT(Json(set).get<ByteSet>() == set);
}

}  // namespace
}  // namespace playhead
