#include "access_fixture.hpp"

namespace playhead {
namespace {

class MemberStateApiTest : public AccessTest {
 public:
  std::string restore_field(const std::string& key, const std::string& value) {
    const Json body = {{"entries", Json::array({{{"fields", fmt::format("{}\t5\t{}\n", key, value)}}})}};
    return get_outcome(call_admin(0, {"POST", "/v1/member-state", {}, body.dump()}));
  }
};

TEST_F(MemberStateApiTest, ARestoreRefusesValuesThatTheirReadersCannotDecode) {
  start_hosts(1);
  const std::vector<std::array<std::string, 3>> valid_and_invalid_values{
      {"ada/position/film", "1.5", "\"1.5\""},
      {"ada/watched/film", "true", "1"},
      {"ada/audio/film", "\"a1\"", "1"},
      {"ada/subtitles", R"({"track":"off","language":"off","flags":[]})", R"({"track":"off"})"},
      {"ada/audio", R"({"track":"a1","language":"en","flags":[true]})", "\"en\""},
      {"ada/link/", R"(["key",1,2])", R"(["key"])"},
      {"ada/device/id", "null", R"({"id":"id","name":1})"},
      {"device.id/device", R"({"id":"id"})", "null"},
      {"device.id/signature", "\"text\"", "[]"},
      {"ada/token_expires_at_s", "1", "{}"},
      {"ada/later_release", "{}", "{"}};
  for (const auto& [key, valid, invalid] : valid_and_invalid_values) {
    EXPECT_EQ(restore_field(key, valid), "ok") << key;
    EXPECT_EQ(restore_field(key, invalid), "bad_request") << key;
  }
  EXPECT_EQ(restore_field("ada", "1"), "bad_request");
}

}  // namespace
}  // namespace playhead
