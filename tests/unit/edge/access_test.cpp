#include <thread>

#include "access_fixture.hpp"
#include "core/hash.hpp"
#include "edge/viewing/viewing_id.hpp"

namespace playhead {
namespace {

TEST_F(AccessTest, RevocationEndsTheMembersTokensViewingsLinksAndHeldRequestsOnEveryHost) {
  start_hosts(20);
  const std::string token = make_token("ada");
  const TestViewing viewing = open_as(token, false);
  const TestViewing link = open_as(token, true);
  const TestViewing other = open_as(make_token("bo"), true);
  const auto held = start_request(viewing.hosts[0], viewing.make_segment_request(1));
  const auto held_by_link = start_request(link.hosts[0], link.make_segment_request(100));
  cluster.time.advance(100ms);
  ASSERT_FALSE(held.is_ready() || held_by_link.is_ready());

  ASSERT_EQ(revoke(7, {{"member", "ada"}}), 200);

  EXPECT_EQ(get_reason(wait_for_response(held, 2s)), "member_revoked");
  EXPECT_EQ(get_reason(wait_for_response(held_by_link, 2s)), "member_revoked");
  for (int number = 0; number < 20; ++number) {
    EXPECT_EQ(try_token(number, token), "member_revoked");
  }
  EXPECT_EQ(try_viewing(other), "ok");

  const std::string new_token =
      parse_body(call_admin(3, {"POST", "/v1/tokens", {}, R"({"member":"ada"})"})).at("token");
  EXPECT_EQ(try_viewing(open_as(new_token, true)), "ok");
  EXPECT_EQ(try_viewing(viewing), "member_revoked");
  EXPECT_EQ(try_viewing(link), "member_revoked");
  EXPECT_EQ(try_token(0, token), "member_revoked");
}

TEST_F(AccessTest, DeletedLinkStaysEndedAfterItsHostReturnsWithAnEmptyDisk) {
  start_hosts(3);
  const TestViewing link = open_as(make_token("ada"), true);
  const TestViewing sibling = open_as(make_token("ada"), true);
  for (int repetition = 0; repetition < 2; ++repetition) {
    EXPECT_EQ(try_request(link.hosts[0], {"DELETE", link.path}), "ok");
  }
  for (int number = 0; number < 3; ++number) {
    kill_host(number);
    erase_revocation_files(number);
  }
  for (int number = 0; number < 3; ++number) {
    restart_host(number);
  }
  EXPECT_EQ(try_viewing(link), "link_revoked");
  EXPECT_EQ(try_viewing(sibling), "ok");
}

TEST_F(AccessTest, RevokedLinkIsEndedUnderEveryProfile) {
  start_hosts(1);
  TestViewing link = open_as(make_token("ada"), true);
  ASSERT_EQ(revoke(0, {{"link", " https://host" + link.path + "/master.m3u8?start_ms=1\n"}}), 200);
  ViewingClaims claims = decode_viewing_id(link.path.substr(link.path.rfind('/') + 1)).claims;
  claims.profile = ProfileId("next");
  link.path = "/v1/viewings/" + sign_viewing_id(secrets, claims).text;
  EXPECT_EQ(try_viewing(link), "link_revoked");
}

TEST_F(AccessTest, ClosingAPlayersViewingStoresNothing) {
  start_hosts(3);
  const TestViewing viewing = open_viewing();
  EXPECT_EQ(try_request(viewing.hosts[0], {"DELETE", viewing.path}), "ok");
  EXPECT_EQ(cluster.etcd.count_keys("revocations/"), 0);
}

TEST_F(AccessTest, HostWithAnOldDiskCatchesUpFromAPeerWhileEtcdIsDown) {
  start_hosts(5);
  const std::string token = make_token("ada");
  cluster.time.advance(5s);
  kill_host(4);
  ASSERT_EQ(revoke(0, {{"member", "ada"}}), 200);
  cluster.time.advance(1s);
  cluster.etcd.set_available(false);

  cluster.set_isolated(4, true);
  restart_host(4);
  EXPECT_EQ(try_token(4, token), "no_quorum");
  cluster.set_isolated(4, false);
  cluster.time.advance(2s);
  EXPECT_EQ(try_token(4, token), "member_revoked");
  EXPECT_EQ(try_token(4, make_token("bo")), "ok");
}

TEST_F(AccessTest, FleetThatRestartsWhileEtcdIsDownKeepsItsRevocations) {
  start_hosts(3);
  const std::string token = make_token("ada");
  cluster.time.advance(5s);
  ASSERT_EQ(revoke(0, {{"member", "ada"}}), 200);
  cluster.time.advance(1s);
  cluster.etcd.set_available(false);
  for (int number = 0; number < 3; ++number) {
    kill_host(number);
  }
  erase_revocation_files(0);
  for (int number = 0; number < 3; ++number) {
    restart_host(number);
  }
  for (int number = 0; number < 3; ++number) {
    EXPECT_EQ(try_token(number, token), "member_revoked");
    EXPECT_EQ(try_token(number, make_token("bo")), "ok");
  }
}

TEST_F(AccessTest, PausedHostAnswersNothingBeforeItHasCaughtUp) {
  start_hosts(3);
  const std::string token = make_token("ada");
  set_paused(2, true);
  cluster.time.advance(3s);
  ASSERT_EQ(revoke(0, {{"member", "ada"}}), 200);
  cluster.time.advance(promised_delay);
  const auto queued = start_request(2, add_token({"GET", "/v1/films/film"}, token));
  set_paused(2, false);
  EXPECT_EQ(get_reason(wait_for_response(queued)), "member_revoked");
}

TEST_F(AccessTest, RevocationDuringAnOutageSpreadsAndIsPublishedAfterIt) {
  start_hosts(20);
  const std::string token = make_token("ada");
  cluster.etcd.set_available(false);
  const TimePoint revoked_at = cluster.time.now();
  ASSERT_EQ(revoke(0, {{"member", "ada"}}), 202);
  cluster.time.advance(revoked_at + promised_delay - cluster.time.now());
  for (int number = 0; number < 20; ++number) {
    EXPECT_EQ(try_token(number, token), "member_revoked") << number;
  }
  kill_host(0);
  cluster.etcd.set_available(true);
  EXPECT_TRUE(cluster.time.advance_until([&] { return cluster.etcd.count_keys("revocations/") == 1; }, 30s));

  cluster.etcd.erase_data();
  EXPECT_TRUE(cluster.time.advance_until([&] { return cluster.etcd.count_keys("revocations/") == 1; }, 30s));
}

TEST_F(AccessTest, HostThatStartsAsEtcdReturnsHasTheRevocationsOfTheOutage) {
  start_hosts(5);
  const std::string token = make_token("ada");
  kill_host(4);
  cluster.etcd.set_available(false);
  ASSERT_EQ(revoke(0, {{"member", "ada"}}), 202);
  cluster.time.advance(promised_delay);
  cluster.etcd.set_available(true);
  restart_host(4);
  ASSERT_EQ(cluster.etcd.count_keys("revocations/"), 0);
  EXPECT_EQ(try_token(4, token), "member_revoked");
}

TEST_F(AccessTest, AddsArePacedOnlyWhileTheHostHasViewers) {
  start_hosts(1);
  const auto measure_adds = [this] {
    const TimePoint start_time = cluster.time.now();
    for (int count = 0; count < 5; ++count) {
      EXPECT_EQ(get_outcome(call_admin(0, {"POST", "/v1/films"})), "bad_request");
    }
    return cluster.time.now() - start_time;
  };
  EXPECT_LT(measure_adds(), 100ms);
  open_viewing();
  EXPECT_GE(measure_adds(), 1s);
}

TEST_F(AccessTest, RevocationPassesAHungRelayInTime) {
  start_hosts(40);
  const std::string token = make_token("ada");
  for (const int number : {1, 2, 3, 4, 5, 6}) {
    set_paused(number, true);
  }
  ASSERT_EQ(revoke(0, {{"member", "ada"}}), 200);
  cluster.time.advance(promised_delay - 1s);
  for (int number = 7; number < 40; ++number) {
    EXPECT_EQ(try_token(number, token), "member_revoked") << number;
  }
}

TEST_F(AccessTest, ExpiredRevocationsAreDropped) {
  start_hosts(2);
  const std::unique_ptr<Etcd> etcd = cluster.etcd.connect_client(cluster.get_host(0).loop);
  const Revocation expired{Revocation::make_viewing_key(std::lround(get_unix_time_s()) - 7200, "digest")};
  cluster.run_task(0, etcd->write_key({.key = "revocations/" + expired.key, .value = dump_json(expired)}));
  cluster.time.advance(1s);
  EXPECT_EQ(cluster.get_host(1).cluster.get_revocations().count_revocations(), 0);

  ASSERT_EQ(revoke(0, {{"link", open_viewing(0, {{"plain", true}}).path}}), 200);
  ASSERT_EQ(revoke(0, {{"member", "ada"}}), 200);
  EXPECT_EQ(cluster.etcd.count_keys("revocations/"), 2);
  EXPECT_EQ(cluster.etcd.count_keys("revocations/" + expired.key), 0);
}

TEST_F(AccessTest, LinkInUseEndsWithItsLifetimeAndWithItsSecret) {
  options.viewing_lifetime = 1h;
  start_hosts(1);
  const TestViewing link = open_viewing(0, {{"plain", true}});
  ViewingClaims claims = decode_viewing_id(link.path.substr(link.path.rfind('/') + 1)).claims;
  EXPECT_NEAR(static_cast<double>(claims.expires_at_s) - get_unix_time_s(), 3600 + 600, 30);
  claims.expires_at_s = std::lround(get_unix_time_s()) - 2;
  TestViewing old_link = link;
  old_link.path = "/v1/viewings/" + sign_viewing_id(secrets, claims).text;
  EXPECT_EQ(try_viewing(old_link), "expired");

  secrets.values = {"next", "secret"};
  EXPECT_EQ(try_viewing(link), "ok");
  const auto held = start_request(0, link.make_segment_request(100));
  cluster.time.advance(100ms);
  secrets.values = {"next"};
  EXPECT_EQ(get_reason(wait_for_response(held, 2s)), "secret_retired");
}

TEST_F(AccessTest, ClockAloneClosesNoLinkForGood) {
  start_hosts(1);
  TestViewing link = open_as(make_token("ada"), true);
  ViewingClaims claims = decode_viewing_id(link.path.substr(link.path.rfind('/') + 1)).claims;
  claims.expires_at_s = std::lround(get_unix_time_s()) + 2;
  const ViewingId id = sign_viewing_id(secrets, claims);
  link.path = "/v1/viewings/" + id.text;
  const auto held = start_request(0, link.make_segment_request(100));
  cluster.time.advance(100ms);
  std::this_thread::sleep_for(from_seconds(static_cast<double>(claims.expires_at_s) + 0.1 - get_unix_time_s()));

  EXPECT_EQ(get_reason(wait_for_response(held, 2s)), "expired");
  EXPECT_THAT(owner.closed_viewers, testing::IsEmpty());
}

TEST_F(AccessTest, InvalidRevocationIsRefused) {
  start_hosts(1);
  for (const Json& body : {Json::object(), Json{{"member", ""}}, Json{{"member", 5}}, Json{{"key", "../films/film"}},
                           Json{{"member", "ada"}, {"link", "x"}}, Json{{"member", std::string(16'385, 'a')}}}) {
    EXPECT_EQ(revoke(0, body), 400) << body;
  }
  EXPECT_EQ(revoke(0, {{"link", "https://host/v1/viewings/unknown/master.m3u8"}}), 404);
  EXPECT_EQ(cluster.etcd.count_keys("revocations/"), 0);
}

TEST_F(AccessTest, LinksAddressesOutlastAPause) {
  start_hosts(1);
  const TestViewing link = open_as(make_token("ada"), true);
  for (int index = 0; index < 4; ++index) {
    cluster.time.advance(90s);
    HttpRequest request = link.make_segment_request(0);
    request.remote_address = fmt::format("127.0.0.{}", index + 2);
    ASSERT_EQ(try_request(0, request), "ok");
  }
  EXPECT_THAT(std::string(call_admin(0, {"GET", "/metrics"}).body.view()),
              testing::HasSubstr("playhead_shared_links 1"));
}

TEST_F(AccessTest, OnlyAProxyAtTheHostsOwnAddressNamesTheClients) {
  start_hosts(1);
  const TestViewing link = open_as(make_token("ada"), true);
  for (const auto& [proxy_address, expected_count] : {std::pair("10.0.0.12", 0), std::pair("10.0.0.11", 1)}) {
    for (int index = 0; index < 4; ++index) {
      HttpRequest request = link.make_segment_request(0);
      request.remote_address = proxy_address;
      request.local_address = "10.0.0.11";
      request.headers.emplace("x-forwarded-for", fmt::format("192.0.2.{}", index));
      ASSERT_EQ(try_request(0, request), "ok");
    }
    EXPECT_THAT(std::string(call_admin(0, {"GET", "/metrics"}).body.view()),
                testing::HasSubstr(fmt::format("playhead_shared_links {}", expected_count)));
  }
}

/// Returns a token of "ada". An `iat` is believed from 60 s before its time, by the system's clock.
std::string make_postdated_token(const Secrets& secrets, double believed_at_s) {
  const Json claims{{"sub", "ada"}, {"iat", believed_at_s + 60}, {"exp", std::lround(believed_at_s) + 3600}};
  const std::string content =
      encode_base64url(R"({"alg":"HS256","typ":"JWT"})") + "." + encode_base64url(claims.dump());
  return content + "." + encode_base64url(compute_hmac_sha256(get_token_key(secrets, Role::viewer), content));
}

TEST_F(AccessTest, PostdatedTokenStaysRevokedWhenItsIssueTimeArrives) {
  start_hosts(2);
  ASSERT_EQ(revoke(0, {{"member", "ada"}}), 200);
  cluster.time.advance(1s);
  const double believed_at_s = get_unix_time_s() + 3;
  const std::string token = make_postdated_token(secrets, believed_at_s);
  ASSERT_EQ(try_token(0, token), "member_revoked");

  cluster.time.advance(promised_delay);
  std::this_thread::sleep_for(from_seconds(believed_at_s + 0.1 - get_unix_time_s()));

  EXPECT_EQ(try_token(0, token), "member_revoked");
  EXPECT_EQ(try_token(1, token), "member_revoked");
  EXPECT_EQ(try_token(1, make_token("ada")), "ok");
}

TEST_F(AccessTest, LinkOfAKnownPostdatedTokenEndsWithItsMember) {
  start_hosts(1);
  const double believed_at_s = get_unix_time_s() + 2;
  const std::string token = make_postdated_token(secrets, believed_at_s);
  ASSERT_EQ(try_token(0, token), "ok");
  std::this_thread::sleep_for(from_seconds(believed_at_s + 0.1 - get_unix_time_s()));
  const TestViewing link = open_as(token, true);

  ASSERT_EQ(revoke(0, {{"member", "ada"}}), 200);
  EXPECT_EQ(try_viewing(link), "member_revoked");
}

TEST_F(AccessTest, RevocationThatLooksExpiredStaysOnDiskUntilItsShardIsFull) {
  start_hosts(1);
  const auto get_revocations = [this]() -> Revocations& { return cluster.get_host(0).cluster.get_revocations(); };
  // These keys are those of live links under a clock that is two days ahead.
  std::vector<std::string> keys;
  for (std::int64_t expires_at_s = std::lround(get_unix_time_s()) - 86'400; keys.size() < 4501; --expires_at_s) {
    if (const std::string key = Revocation::make_viewing_key(expires_at_s, "a"); compute_checksum(key) % 64 == 0) {
      start_task(cluster.get_host(0).loop, get_revocations().add_revocation({keys.emplace_back(key)}));
    }
  }
  cluster.run_task(0, get_revocations().add_revocation({keys.front()}));

  kill_host(0);
  restart_host(0);

  EXPECT_NE(get_revocations().find_revocation(keys.front()), nullptr);
  EXPECT_NE(get_revocations().find_revocation(keys.at(4499)), nullptr);
  EXPECT_EQ(get_revocations().find_revocation(keys.back()), nullptr);
  EXPECT_EQ(get_revocations().count_revocations(), 0);
}

TEST_F(AccessTest, HostWhoseClockPrecedesARevocationRevokesNoLaterToken) {
  start_hosts(1);
  Revocations& revocations = cluster.get_host(0).cluster.get_revocations();
  const std::string key = Revocation::make_member_key(identify_member({.subject = "ada"}, "").value);
  cluster.run_task(0, revocations.add_revocation({key, "ada", get_unix_time_s() + 300}));

  ASSERT_EQ(try_token(0, make_postdated_token(secrets, get_unix_time_s() + 300)), "member_revoked");
  cluster.time.advance(promised_delay);

  EXPECT_EQ(revocations.count_revocations(), 1);
}

TEST_F(AccessTest, MemberWithALongSubjectIsRevokedByName) {
  start_hosts(1);
  const std::string name(2000, 'a');
  const std::string token = make_token(name);
  const TestViewing link = open_as(token, true);

  ASSERT_EQ(revoke(0, {{"member", name}}), 200);

  EXPECT_EQ(try_token(0, token), "member_revoked");
  EXPECT_EQ(try_viewing(link), "member_revoked");
}

TEST_F(AccessTest, TokenOfASiteWhoseClockIsSlightlyAheadEndsIfItWasUsedBeforeTheRevocation) {
  start_hosts(2);
  const auto make_site_token = [this] { return make_postdated_token(secrets, get_unix_time_s() - 30); };
  const std::string token = make_site_token();
  const TestViewing link = open_as(token, true);

  ASSERT_EQ(revoke(1, {{"member", "ada"}}), 200);
  cluster.time.advance(promised_delay);

  EXPECT_EQ(try_token(0, token), "member_revoked");
  EXPECT_EQ(try_token(1, token), "member_revoked");
  EXPECT_EQ(try_viewing(link), "member_revoked");
  const std::string new_token = make_site_token();
  const TestViewing new_link = open_as(new_token, true);
  cluster.time.advance(promised_delay);
  EXPECT_EQ(try_token(0, new_token), "ok");
  EXPECT_EQ(try_viewing(new_link), "ok");
}

TEST_F(AccessTest, HostThatStartsWithItsClockBehindRevokesNoTokenOfAReadmittedMember) {
  start_hosts(3);
  for (const int number : {1, 2}) {
    cluster.get_host(number).rpc->register_method(RpcMethod<double, double>{"edge.get_clock_offset"},
                                                  [](double, const RpcContext&) { return 300.0; });
  }
  ASSERT_EQ(revoke(0, {{"member", "ada"}}), 200);

  ASSERT_EQ(try_token(0, make_postdated_token(secrets, get_unix_time_s() + 230)), "member_revoked");
  cluster.time.advance(promised_delay);

  EXPECT_EQ(cluster.get_host(1).cluster.get_revocations().count_revocations(), 1);
}

}  // namespace
}  // namespace playhead
