#include "edge/access/tokens.hpp"

#include "core/hash.hpp"
#include "edge/viewing/viewing_id.hpp"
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

TEST(TokensTest, IssueTimeThatIsNoPastTimeCountsAsTheEarliest) {
  const auto get_issue_time_s = [](const std::string& claim) {
    return verify_token(secrets, sign_token(R"({"alg":"HS256"})", R"({"exp":99999999999)" + claim + "}")).issued_at_s;
  };
  EXPECT_EQ(get_issue_time_s(R"(,"iat":1000.5)"), 1000.5);
  for (const char* claim : {"", R"(,"iat":"today")", R"(,"iat":null)", R"(,"iat":1700000000000)"}) {
    EXPECT_EQ(get_issue_time_s(claim), 0) << claim;
  }
}

TEST(TokensTest, ViewingIdOfAnEarlierReleaseGetsDefaultsForLaterClaims) {
  std::string packed;
  Json::to_msgpack(Json::array({"nonce", "film", "profile", {"host:1"}, "account", "360p", 1234}), packed);
  const std::string content = encode_base64url(packed);
  const ViewingClaims claims = verify_viewing_id(secrets, secrets.sign("viewing-id-v1", content) + content).claims;
  EXPECT_EQ(claims.member, AccountId("account"));
  EXPECT_EQ(claims.expires_at_s, 1234);
  EXPECT_EQ(claims.member_name, "");
  EXPECT_EQ(claims.token_issued_at_s, 0);
}

}  // namespace
}  // namespace playhead
