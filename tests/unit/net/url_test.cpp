#include "net/url.hpp"

#include "support/error_matchers.hpp"

namespace playhead {
namespace {

TEST(UrlTest, ParsesAuthorityAndTarget) {
  const Url url = parse_url("https://[::1]?a=b");
  EXPECT_TRUE(url.uses_tls);
  EXPECT_EQ(url.authority.to_string(), "[::1]:443");
  EXPECT_EQ(url.target, "/?a=b");
  EXPECT_EQ(parse_url("http://localhost:81/a%20b").target, "/a%20b");
  EXPECT_EQ(parse_host_port("localhost:81").port, 81);
}

TEST(UrlTest, RejectsMalformedInput) {
  for (const char* text : {"", "localhost:80", "ftp://localhost", "http://", "http://localhost:65536"}) {
    EXPECT_THAT([&] { parse_url(text); }, throws_error(ErrorCode::bad_request)) << text;
  }
  for (const char* text : {"", "localhost", ":80", "localhost:80/path", "localhost:x"}) {
    EXPECT_THAT([&] { parse_host_port(text); }, throws_error(ErrorCode::bad_request)) << text;
  }
}

TEST(UrlTest, EncodedTextSurvivesInPathAndQuery) {
  const std::string text = "a/b?c=d&e+f %é";
  const ParsedTarget target = parse_target(fmt::format("/v1/{0}?q={0}&flag&s=a+b", encode_url_component(text)));
  EXPECT_THAT(target.path_segments, testing::ElementsAre("v1", text));
  EXPECT_EQ(target.query, (decltype(target.query){{"flag", ""}, {"q", text}, {"s", "a b"}}));
}

}  // namespace
}  // namespace playhead
