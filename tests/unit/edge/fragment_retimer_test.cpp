#include "edge/fragment_retimer.hpp"

#include <gmock/gmock.h>

#include "core/error.hpp"
#include "swarm/transport/byte_order.hpp"

namespace playhead {
namespace {

std::string make_box(const char* type, const std::string& content) {
  return encode_integer<4>(8 + content.size()) + type + content;
}

std::string encode_fields(std::initializer_list<std::int64_t> fields) {
  std::string bytes;
  for (const std::int64_t field : fields) {
    bytes += encode_integer<4>(field);
  }
  return bytes;
}

/// Three samples of one byte, which are decoded at 0, 100 and 200, and shown at 0, 200000 and 100.
const std::string fragment =
    make_box("moof", make_box("mfhd", encode_fields({0, 1})) +
                         make_box("traf", make_box("tfhd", encode_fields({0x020018, 1, 100, 1})) +
                                              make_box("tfdt", encode_fields({1 << 24, 0, 0})) +
                                              make_box("trun", encode_fields({0x1000800, 3, 0, 199'900, -100})))) +
    make_box("mdat", "abc");

TEST(FragmentRetimerTest, DecodesEachSampleBeforeItIsShownEvenAcrossALongGap) {
  // Each sample has its duration, size, flags and offset. The decoding times are -48000, -47900 and 100.
  EXPECT_THAT(
      std::string(remove_negative_offsets(fragment).view()),
      testing::AllOf(testing::HasSubstr("tfdt" + encode_fields({1 << 24, -1, -48'000})),
                     testing::EndsWith(encode_fields({100, 1, 0, 48'000}) + encode_fields({48'000, 1, 0, 247'900}) +
                                       encode_fields({351'800, 1, 0, 0}) + make_box("mdat", "abc"))));
}

TEST(FragmentRetimerTest, RefusesEveryTruncatedFragment) {
  for (std::size_t size = 0; size < fragment.size(); ++size) {
    EXPECT_THROW(remove_negative_offsets(fragment.substr(0, size)), Error) << size;
  }
}

}  // namespace
}  // namespace playhead
