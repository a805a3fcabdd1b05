#include "swarm/peer/wire.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace playhead {
namespace {

using namespace std::string_literals;

TEST(Wire, EncodesBigEndianFieldsAfterTheLengthAndId) {
  EXPECT_EQ(encode_message(MessageId::piece, {1, 258}, "ab"), "\0\0\0\x0b\x07\0\0\0\x01\0\0\x01\x02"s + "ab");
}

TEST(Wire, RefusesTruncatedMessages) {
  const LeafRequest request{std::string(32, 'r'), 64, 32, 9};
  const std::string body = encode_hash_request(request).substr(5);

  EXPECT_EQ(parse_hashes_message(body)->request, request);
  EXPECT_FALSE(parse_hashes_message(body.substr(0, body.size() - 1)));
  EXPECT_FALSE(parse_piece_message("1234567"));
}

RC_GTEST_PROP(MessageRenamer, ChangesOnlyTheIdsOfRepliesHoweverTheStreamIsSplit,
              (const std::vector<std::string>& bodies)) {
  std::string stream;
  std::string expected;
  for (const std::string& body : bodies) {
    const std::string keep_alives(4 * *rc::gen::element(0, 1, 2), 0);
    const auto [id, expected_id] =
        *rc::gen::elementOf(std::map<int, int>{{4, 4}, {7, 0xe7}, {20, 20}, {22, 0xf6}, {23, 0xf7}});
    stream += keep_alives + encode_message(static_cast<MessageId>(id), {}, body);
    expected += keep_alives + encode_message(static_cast<MessageId>(expected_id), {}, body);
  }

  MessageRenamer renamer;
  for (std::span<char> rest = stream; !rest.empty();) {
    const std::size_t size = std::min(rest.size(), *rc::gen::inRange<std::size_t>(1, 40));
    renamer.rename_messages(rest.first(size));
    rest = rest.subspan(size);
  }

  RC_ASSERT(stream == expected);
}

}  // namespace
}  // namespace playhead
