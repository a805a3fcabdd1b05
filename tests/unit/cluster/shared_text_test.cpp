#include "cluster/shared_text.hpp"

#include <random>

#include <gtest/gtest.h>

namespace playhead {
namespace {

TEST(SharedTextTest, ReturnsEveryTextUnchangedAndComparesByContent) {
  std::mt19937_64 random(3);  // NOLINT(bugprone-random-generator-seed)
  for (const std::size_t size : {0, 1, 999, 1000, 1001, 5000, 70'000, 1'500'000}) {
    for (const std::uint64_t alphabet_size : {1, 16, 256}) {
      std::string text(size, '\0');
      std::ranges::generate(text, [&] { return static_cast<char>(255 - random() % alphabet_size); });

      const SharedText shared(text);

      ASSERT_TRUE(shared.get() == text) << size << " bytes of " << alphabet_size << " values";
      EXPECT_EQ(shared.size(), size);
      EXPECT_TRUE(shared == SharedText(text));
      EXPECT_FALSE(shared == SharedText(text + 'x'));
    }
  }
}

}  // namespace
}  // namespace playhead
