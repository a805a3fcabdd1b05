#include "edge/tokens.hpp"

#include "core/hash.hpp"
#include "edge/viewing_id.hpp"
#include "support/error_matchers.hpp"

namespace playhead {
namespace {

const Secrets secrets{{"secret"}};

std::string sign_token(const std::string& header, const std::string& claims) {
  const std::string content = encode_base64url(header) + "." + encode_base64url(claims);
  return content + "." + encode_base64url(compute_hmac_sha256(get_token_key(secrets, Role::viewer), content));
}

TEST(TokensTest, MalformedTokenIsUnauthorizedEvenIfItIsSigned) {
  const std::string header = R"({"alg":"HS256"})";
  const std::string claims = R"({"exp":99999999999})";
  ASSERT_EQ(verify_token(secrets, sign_token(header, claims)).role, Role::viewer);
  for (const std::string& token : std::vector<std::string>{
           "", "..", "\xff.\xff.\xff", sign_token(header, claims) + "A", sign_token(R"({"alg":"none"})", claims),
           sign_token(R"({"alg":"unknown"})", claims), sign_token(R"({"alg":1})", claims), sign_token(header, "{}"),
           sign_token(header, "[1]"), sign_token(header, R"({"exp":"never"})"), sign_token(header, R"({"exp":-1})"),
           sign_token(header, R"({"exp":99999999999,"film":5})"),
           sign_token(header, R"({"exp":99999999999,"nbf":99999999998})")}) {
    EXPECT_THAT([&] { verify_token(secrets, token); }, throws_error(ErrorCode::unauthorized)) << token;
  }
}

TEST(TokensTest, MemberIsTheSubjectOrElseTheToken) {
  const auto identify = [](const std::string& token) { return identify_member(verify_token(secrets, token), token); };
  const auto issue_for = [](std::optional<std::string> subject) {
    return issue_token(secrets, {.role = Role::viewer, .subject = std::move(subject)}, 1h);
  };
  EXPECT_EQ(identify(issue_for("17")), identify(issue_for("17")));
  EXPECT_EQ(identify(issue_for("17")), identify(sign_token(R"({"alg":"HS256"})", R"({"exp":99999999999,"sub":17})")));
  EXPECT_NE(identify(issue_for("17")), identify(issue_for("18")));
  EXPECT_NE(identify(issue_for(std::nullopt)), identify(issue_for(std::nullopt)));
}

TEST(TokensTest, OldViewingIdCannotBeResumed) {
  const ViewingId id = sign_viewing_id(secrets, {.resumable_until_s = 1});
  EXPECT_THAT([&] { verify_viewing_id(secrets, id.text); }, throws_error(ErrorCode::viewing_closed));
}

}  // namespace
}  // namespace playhead
