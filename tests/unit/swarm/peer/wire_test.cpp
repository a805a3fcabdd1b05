#include "swarm/peer/wire.hpp"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace playhead
