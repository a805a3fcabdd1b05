#include <thread>

#include "core/hash.hpp"
#include "member_fixture.hpp"

namespace playhead {
namespace {

struct PostdatedTokenTest : MemberTest {
  std::string make_site_token(double issued_at_s) const {
    const Json claims{{"sub", "ada"}, {"iat", issued_at_s}, {"exp", std::lround(issued_at_s) + 3600}};
    const std::string content =
        encode_base64url(R"({"alg":"HS256","typ":"JWT"})") + "." + encode_base64url(claims.dump());
    return content + "." + encode_base64url(compute_hmac_sha256(get_token_key(secrets, Role::viewer), content));
  }
};

TEST_F(PostdatedTokenTest, EveryHostRefusesATokenAsSoonAsItHasTheMembersRevocation) {
  start_hosts(3);
  const std::string token = make_site_token(get_unix_time_s() + 50);
  ASSERT_EQ(try_token(0, token), "ok");

  ASSERT_EQ(revoke(1, {{"member", "ada"}}), 200);

  EXPECT_EQ(get_reason(call(1, token, "POST", "/v1/me/devices")), "member_revoked");
}

TEST_F(PostdatedTokenTest, FirstUseOutlastsTheHostThatSawIt) {
  start_hosts(2);
  const double believed_at_s = get_unix_time_s() + 2;
  const std::string token = make_site_token(believed_at_s + max_clock_skew_s);
  ASSERT_EQ(try_token(0, token), "ok");
  restart_host(0);

  ASSERT_EQ(revoke(0, {{"member", "ada"}}), 200);
  cluster.time.advance(promised_delay);
  std::this_thread::sleep_for(from_seconds(believed_at_s + 0.1 - get_unix_time_s()));

  EXPECT_EQ(try_token(0, token), "member_revoked");
  EXPECT_EQ(try_token(1, token), "member_revoked");
}

TEST_F(PostdatedTokenTest, FirstUseIsStoredOnceWhileEtcdIsDownAndIsNoRevokedLink) {
  start_hosts(3);
  cluster.etcd.set_available(false);
  const std::string token = make_site_token(get_unix_time_s() + 50);
  ASSERT_EQ(try_token(0, token), "ok");
  cluster.time.advance(promised_delay);
  ASSERT_EQ(try_token(1, token), "ok");

  EXPECT_EQ(cluster.get_host(2).cluster.get_revocations().count_token_uses(), 1);
  EXPECT_EQ(parse_body(call_admin(2, {"GET", "/v1/revocations"})).at("link_count"), 0);
}

}  // namespace
}  // namespace playhead
