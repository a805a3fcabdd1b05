#include <thread>

#include <boost/algorithm/string/case_conv.hpp>

#include "edge/viewing/viewing_id.hpp"
#include "member_fixture.hpp"
#include "net/url.hpp"

namespace playhead {
namespace {

using testing::HasSubstr;
using testing::Not;

struct DevicesTest : MemberTest {
  struct Player {
    std::string id;
    /// With a trailing slash.
    std::string path;
  };

  Player add_player(const std::string& token) {
    const Json device = call_json(0, token, "POST", "/v1/me/devices", {{"name", "Kodi"}, {"rendition", "360p"}});
    return {device.at("device_id"), parse_url(device.at("url").get<std::string>()).target};
  }

  HttpResponse fetch(int number, const std::string& target, const std::string& method = "GET") {
    return wait_for_response(start_request(number, {method, target}));
  }

  std::string try_player(int number, const Player& player) { return get_reason(fetch(number, player.path)); }

  /// Returns the path of a segment of the link to which the player's stable link leads.
  std::string open_link(int number, const Player& player) {
    const std::string link =
        parse_url(fetch(number, player.path + "play/film/360p.m3u8").headers.at("Location")).target;
    return link.substr(0, link.rfind('/')) + "/360p/0.m4s";
  }

  Json begin_pairing(int number) { return call_json(number, "", "POST", "/v1/pairings", {{"name", "TV"}}); }
  int approve(int number, const std::string& token, const Json& code) {
    return call(number, token, "POST", "/v1/pairings/approve", {{"code", code}}).status;
  }
  HttpResponse poll(int number, const Json& secret) {
    return call(number, "", "POST", "/v1/pairings/poll", {{"secret", secret}});
  }
  Json pair_browser(const std::string& token) {
    const Json pairing = begin_pairing(0);
    EXPECT_EQ(approve(0, token, pairing.at("code")), 200);
    return parse_body(poll(0, pairing.at("secret")));
  }
  /// Returns once the token that ada has used last has expired, by the real clock.
  void use_and_outlive_token() {
    std::string token;
    do {
      token = issue_token(secrets, {.role = Role::viewer, .subject = "ada"}, 1s);
    } while (try_token(0, token) != "ok");
    cluster.time.advance(1s);
    while (try_token(0, token) == "ok") {
      std::this_thread::sleep_for(100ms);
    }
  }
  std::size_t count_devices(int number, const std::string& token) {
    return call_json(number, token, "GET", "/v1/me/devices").at("devices").size();
  }
};

TEST_F(DevicesTest, AUrlWorksAtAnyHostAndOpensNothingUntilItIsPlayed) {
  start_hosts(4);
  const Player player = add_player(ada);
  EXPECT_EQ(player.path.size(), std::string("/d/0123456789abcdef/").size());
  const std::string segment = open_link(1, player);
  EXPECT_EQ(open_link(2, player), segment);
  EXPECT_EQ(fetch(3, "/d/" + boost::to_upper_copy(player.path.substr(3))).status, 200);
  EXPECT_EQ(fetch(3, "/d/0123456789abcdef/").status, 404);
  cluster.time.advance(1s);
  EXPECT_THAT(owner.statements, testing::IsEmpty());
  EXPECT_EQ(fetch(3, segment).status, 200);
  cluster.time.advance(1s);
  EXPECT_THAT(owner.statements, Not(testing::IsEmpty()));
}

TEST_F(DevicesTest, ARemovalEndsOnlyThatDeviceAndNoOldBackupUndoesIt) {
  start_hosts(3);
  const Player removed = add_player(ada);
  const Player kept = add_player(ada);
  const std::string segment = open_link(1, removed);
  Json entries = Json::array();
  for (Json page = {{"next", ""}}; !page.at("next").is_null();) {
    const std::string next = page.at("next");
    page = parse_body(call_admin(1, {"GET", "/v1/member-state" + (next.empty() ? "" : "?after=" + next)}));
    entries.insert(entries.end(), page.at("entries").begin(), page.at("entries").end());
  }
  EXPECT_THAT(entries.dump(), AllOf(HasSubstr(removed.id), Not(HasSubstr(removed.path.substr(3, 16)))));
  EXPECT_EQ(call(0, bob, "DELETE", "/v1/me/devices/" + removed.id).status, 404);
  call_json(0, ada, "DELETE", "/v1/me/devices/" + removed.id);
  cluster.time.advance(promised_delay);
  EXPECT_EQ(get_reason(fetch(2, segment)), "device_removed");

  for (const int number : {0, 1, 2}) {
    kill_host(number);
    std::filesystem::remove_all(cluster.get_data_directory(number) / "members");
  }
  std::ranges::for_each(std::array{0, 1, 2}, [this](int number) { restart_host(number); });
  cluster.time.advance(5s);
  ASSERT_EQ(call_admin(2, {"POST", "/v1/member-state", {}, Json{{"entries", entries}}.dump()}).status, 200);
  EXPECT_EQ(try_player(1, removed), "device_removed");
  EXPECT_EQ(try_player(1, kept), "ok");
  EXPECT_EQ(count_devices(0, ada), 1);
  EXPECT_EQ(count_devices(0, bob), 0);
}

TEST_F(DevicesTest, RevokingTheMemberEndsAllDevicesAlsoAfterAReadmission) {
  start_hosts(3);
  const Player player = add_player(ada);
  const std::string segment = open_link(1, player);
  const std::string browser = pair_browser(ada).at("token");
  ASSERT_EQ(revoke(0, {{"member", "ada"}}), 200);
  cluster.time.advance(promised_delay);
  EXPECT_EQ(try_player(1, player), "member_revoked");
  EXPECT_EQ(get_reason(fetch(2, segment)), "member_revoked");
  EXPECT_EQ(try_token(2, browser), "member_revoked");
  ada = make_token("ada");
  EXPECT_EQ(count_devices(1, ada), 0);
  EXPECT_EQ(try_player(1, add_player(ada)), "ok");
}

TEST_F(DevicesTest, WithoutAQuorumABrowserListsTitlesButOpensNothing) {
  start_hosts(3);
  const std::string browser = pair_browser(ada).at("token");
  set_paused(0, true);
  set_paused(1, true);
  const TimePoint start_time = cluster.time.now();

  const Json titles = call_json(2, browser, "GET", "/v1/titles");

  EXPECT_LE(cluster.time.now() - start_time, 2s + immediately);
  EXPECT_EQ(titles.at("items").size(), 1);
  EXPECT_EQ(titles.at("is_progress_known"), false);
  EXPECT_EQ(get_progress(2, browser).at("is_progress_known"), false);
  EXPECT_EQ(send_request(2, add_token(make_open_request(), browser)), "no_quorum");
}

TEST_F(DevicesTest, AnExpiredBrowserListsNoTitlesAlsoWithoutAQuorum) {
  options.device_grace_period = 0s;
  start_hosts(3);
  const std::string browser = pair_browser(ada).at("token");
  use_and_outlive_token();
  EXPECT_EQ(get_reason(call(2, browser, "GET", "/v1/titles")), "device_expired");
  set_paused(0, true);
  set_paused(1, true);
  EXPECT_NE(call(2, browser, "GET", "/v1/titles").status, 200);
}

TEST_F(DevicesTest, DevicesStopAfterTheMembersLastTokenAndResumeWithTheNext) {
  options.device_grace_period = 0s;
  start_hosts(3);
  const Player player = add_player(ada);
  const std::string browser = pair_browser(ada).at("token");
  use_and_outlive_token();
  ASSERT_EQ(try_token(1, bob), "ok");
  for (const int number : {0, 1, 2}) {
    EXPECT_EQ(try_player(number, player), "device_expired");
    EXPECT_EQ(get_reason(fetch(number, player.path + "play/film/360p.m3u8")), "device_expired");
    EXPECT_EQ(try_token(number, browser), "device_expired");
    cluster.time.advance(1s);
  }
  ASSERT_EQ(try_token(2, ada), "ok");
  cluster.time.advance(1s);
  EXPECT_EQ(try_player(0, player), "ok");
  EXPECT_EQ(try_token(1, browser), "ok");
}

TEST_F(DevicesTest, AHostThatKnowsALongLeaseStopsTheDeviceAfterAShorterToken) {
  options.device_grace_period = 0s;
  start_hosts(3);
  const Player player = add_player(ada);
  ASSERT_EQ(try_player(1, player), "ok");
  use_and_outlive_token();
  EXPECT_EQ(try_player(1, player), "device_expired");
}

TEST_F(DevicesTest, ATokenForOneFilmResumesNoDevice) {
  options.device_grace_period = 0s;
  start_hosts(1);
  const Player player = add_player(ada);
  use_and_outlive_token();
  ASSERT_EQ(try_token(0, issue_token(secrets, {Role::viewer, FilmId("film"), "ada"}, 1h)), "ok");
  cluster.time.advance(1s);
  EXPECT_EQ(try_player(0, player), "device_expired");
}

TEST_F(DevicesTest, ATokenRenewsTheLeaseAgainAfterAShorterOneAtAnotherHost) {
  options.device_grace_period = 0s;
  start_hosts(2);
  const Player player = add_player(ada);
  ASSERT_EQ(try_token(1, ada), "ok");
  cluster.time.advance(2min);
  use_and_outlive_token();
  ASSERT_EQ(try_player(1, player), "device_expired");
  ASSERT_EQ(try_token(1, ada), "ok");
  cluster.time.advance(1s);
  EXPECT_EQ(try_player(1, player), "ok");
}

TEST_F(DevicesTest, DevicesOutlastAShortTokenByTheGracePeriod) {
  start_hosts(1);
  const Player player = add_player(ada);
  const auto set_token_expiry = [&](Duration age, int written_at) {
    const std::string fields = encode_fields({{identify_member({.subject = "ada"}, "").value + "/token_expires_at_s",
                                               {std::llround(1000 * get_unix_time_s()) + written_at,
                                                std::to_string(std::llround(get_unix_time_s() - to_seconds(age)))}}});
    const Json body = {{"entries", Json::array({{{"fields", fields}}})}};
    ASSERT_EQ(call_admin(0, {"POST", "/v1/member-state", {}, body.dump()}).status, 200);
  };
  set_token_expiry(31 * 24h, 10'000);
  EXPECT_EQ(try_player(0, player), "device_expired");
  set_token_expiry(29 * 24h, 20'000);
  EXPECT_EQ(try_player(0, player), "ok");
}

TEST_F(DevicesTest, NoDeviceIsAddedWhileAHostWouldIgnoreItsRemoval) {
  start_hosts(2);
  cluster.fleet_version = 0;
  restart_host(1);
  cluster.fleet_version = current_fleet_version;
  cluster.time.advance(5s);
  const Json code = begin_pairing(0).at("code");
  EXPECT_EQ(call(0, ada, "POST", "/v1/me/devices").status, 503);
  EXPECT_EQ(approve(0, ada, code), 503);
  restart_host(1);
  cluster.time.advance(5s);
  EXPECT_EQ(try_player(1, add_player(ada)), "ok");
}

TEST_F(DevicesTest, AnOperatorEndsADeviceByItsUrl) {
  start_hosts(1);
  const Player leaked = add_player(ada);
  const Player other = add_player(ada);
  const std::string url = "stremio://club.example" + leaked.path + "manifest.json";
  EXPECT_EQ(revoke(0, {{"member", url}}), 400);
  EXPECT_EQ(revoke(0, {{"link", "https://club.example/d/0123456789abcdef"}}), 404);
  EXPECT_EQ(revoke(0, {{"link", url}}), 200);
  EXPECT_EQ(try_player(0, leaked), "device_removed");
  EXPECT_EQ(try_player(0, other), "ok");
}

TEST_F(DevicesTest, AUrlThatIsUsedDuringARotationOutlastsTheOldSecret) {
  start_hosts(1);
  const Player used = add_player(ada);
  const Player unused = add_player(ada);
  ASSERT_EQ(try_player(0, unused), "ok");
  secrets.values = {"new", "secret"};
  ASSERT_EQ(try_player(0, used), "ok");
  secrets.values = {"new"};
  EXPECT_EQ(try_player(0, unused), "not_found");
  restart_host(0);
  EXPECT_EQ(try_player(0, used), "ok");
}

TEST_F(DevicesTest, AHostThatIsBehindInARotationUndoesNoRenewal) {
  start_hosts(2);
  const Player player = add_player(ada);
  secrets.values = {"new", "secret"};
  ASSERT_EQ(try_player(0, player), "ok");
  secrets.values = {"secret", "new"};
  ASSERT_EQ(try_player(1, player), "ok");
  secrets.values = {"new", "secret"};
  ASSERT_EQ(try_player(0, player), "ok");
  secrets.values = {"new"};
  EXPECT_EQ(try_player(1, player), "ok");
}

TEST_F(DevicesTest, ARevokedLinkIsReplacedByTheSameNewOneAtEveryHost) {
  start_hosts(2);
  const Player player = add_player(ada);
  const std::string revoked = open_link(0, player);
  ASSERT_EQ(revoke(0, {{"link", revoked}}), 200);
  cluster.time.advance(promised_delay);
  const std::string segment = open_link(1, player);
  EXPECT_EQ(get_reason(fetch(1, segment)), "ok");
  EXPECT_EQ(open_link(0, player), segment);
  EXPECT_EQ(get_reason(fetch(1, revoked)), "link_revoked");
}

TEST_F(DevicesTest, ALinkLastsNoLongerThanItsLifetimeAndTheFilm) {
  start_hosts(1);
  const std::string segment = open_link(0, add_player(ada)).substr(std::string_view("/v1/viewings/").size());
  const ViewingClaims claims = decode_viewing_id(segment.substr(0, segment.find('/'))).claims;
  const double remaining_s = static_cast<double>(claims.expires_at_s) - get_unix_time_s() - 600;
  EXPECT_LE(remaining_s, to_seconds(options.viewing_lifetime) + 1);
  EXPECT_GE(remaining_s, 0.7 * to_seconds(options.viewing_lifetime));
}

TEST_F(DevicesTest, ARepeatedRequestAddsNoSecondDevice) {
  start_hosts(2);
  const auto add_device = [this](int number, const std::string& token, const std::string& request_id) {
    const Json device = call_json(number, token, "POST", "/v1/me/devices", {{"request_id", request_id}});
    return parse_url(device.at("url").get<std::string>()).target;
  };
  const std::string path = add_device(0, ada, "first");
  EXPECT_EQ(add_device(1, ada, "first"), path);
  EXPECT_NE(add_device(1, ada, "second"), path);
  EXPECT_NE(add_device(1, bob, "first"), path);
  EXPECT_EQ(fetch(0, path).status, 200);

  Json approval = {{"code", begin_pairing(0).at("code")}, {"request_id", "third"}};
  EXPECT_EQ(call_json(0, ada, "POST", "/v1/pairings/approve", approval),
            call_json(1, ada, "POST", "/v1/pairings/approve", approval));
  EXPECT_EQ(call(1, bob, "POST", "/v1/pairings/approve", approval).status, 404);
  EXPECT_EQ(approve(1, ada, approval.at("code")), 404);
  EXPECT_EQ(count_devices(0, ada), 3);
}

TEST_F(DevicesTest, HostsThatAddDevicesAtOnceKeepToTheLimit) {
  start_hosts(3);
  for (int count = 0; count < 19; ++count) {
    add_player(ada);
  }
  // Each host then reads before another's write arrives.
  cluster.network.set_conditions({.minimum_delay = 50ms, .maximum_delay = 51ms});
  std::vector<Future<HttpResponse>> responses;
  for (const int number : {0, 1, 2}) {
    responses.push_back(start_request(number, add_token({"POST", "/v1/me/devices", {}, "{}"}, ada)));
  }
  const auto added_count =
      std::ranges::count_if(responses, [this](const auto& reply) { return wait_for_response(reply).status == 200; });
  EXPECT_LE(added_count, 1);
  EXPECT_EQ(count_devices(0, ada), 19 + added_count);
}

TEST_F(DevicesTest, ACodeOutlastsTheJoiningOfHosts) {
  start_hosts(1);
  const Json pairing = begin_pairing(0);
  for (int number = 1; number < 12; ++number) {
    restart_host(number);
  }
  cluster.time.advance(5s);
  ASSERT_NE(cluster.get_host(0).membership.rank_hosts("pairings", 1).front(), cluster.get_host_id(0));
  EXPECT_EQ(approve(5, ada, pairing.at("code")), 200);
  EXPECT_EQ(parse_body(poll(7, pairing.at("secret"))).at("state"), "approved");
}

TEST_F(DevicesTest, AMemberHasAtMostTwentyDevices) {
  start_hosts(1);
  for (int count = 0; count < 20; ++count) {
    add_player(ada);
  }
  EXPECT_EQ(call(0, ada, "POST", "/v1/me/devices").status, 429);
  EXPECT_EQ(call(0, bob, "POST", "/v1/me/devices", {{"rendition", "../best"}}).status, 400);
}

TEST_F(DevicesTest, ACodeWorksOnceThroughAnyHosts) {
  start_hosts(4);
  const Json pairing = begin_pairing(1);
  const std::string code = pairing.at("code");
  EXPECT_EQ(parse_body(poll(2, pairing.at("secret"))).at("state"), "pending");
  const auto send_code = [&](int number, const std::string& token) {
    const Json body = {{"code", " " + boost::to_lower_copy(code)}};
    return start_request(number, add_token({"POST", "/v1/pairings/approve", {}, body.dump()}, token));
  };
  const auto first = send_code(3, ada);
  const auto second = send_code(0, bob);
  const std::array statuses{wait_for_response(first).status, wait_for_response(second).status};
  ASSERT_THAT(statuses, testing::UnorderedElementsAre(200, 404));
  EXPECT_EQ(poll(2, code.substr(0, 4) + code.substr(5) + std::string(32, '0')).status, 404);
  const std::string token = parse_body(poll(0, pairing.at("secret"))).at("token");
  EXPECT_EQ(call_json(2, token, "GET", "/v1/me").at("member"), statuses[0] == 200 ? "ada" : "bob");
}

TEST_F(DevicesTest, ACodeExpires) {
  start_hosts(1);
  const Json pairing = begin_pairing(0);
  cluster.time.advance(10min);
  EXPECT_EQ(approve(0, ada, pairing.at("code")), 404);
  EXPECT_EQ(poll(0, pairing.at("secret")).status, 404);
}

TEST_F(DevicesTest, WrongCodesCountInTheWholeFleet) {
  start_hosts(5);
  const Json code = begin_pairing(0).at("code");
  for (int count = 0; count < 10; ++count) {
    ASSERT_EQ(approve(count % 5, ada, "AAAA-AAAA"), 404);
  }
  EXPECT_EQ(approve(1, ada, code), 429);
  for (int count = 10; count < 1000; ++count) {
    ASSERT_EQ(approve(count % 5, make_token(std::to_string(count)), "AAAA-AAAA"), 404);
  }
  EXPECT_EQ(approve(2, bob, code), 429);
  cluster.time.advance(10min);
  EXPECT_EQ(approve(1, ada, begin_pairing(0).at("code")), 200);
}

TEST_F(DevicesTest, AFloodOfPairingsEndsNoneOfAnotherAddress) {
  start_hosts(1);
  const Json code = begin_pairing(0).at("code");
  for (int count = 0; count < 6000; ++count) {
    ASSERT_EQ(send_request(0, {.method = "POST", .target = "/v1/pairings", .remote_address = "192.0.2.1"}), "ok");
  }
  EXPECT_EQ(approve(0, ada, code), 200);
}

TEST_F(DevicesTest, APairedBrowserManagesOnlyItselfAndItsViewingsEndWithIt) {
  start_hosts(3);
  const Player player = add_player(ada);
  const Json browser = pair_browser(ada);
  const std::string token = browser.at("token");
  const TestViewing viewing = open_as(token, false);
  EXPECT_EQ(count_devices(1, token), 2);
  EXPECT_EQ(call(1, token, "POST", "/v1/me/devices").status, 403);
  EXPECT_EQ(approve(1, token, begin_pairing(0).at("code")), 403);
  EXPECT_EQ(call(1, token, "DELETE", "/v1/me/devices/" + player.id).status, 403);
  call_json(1, token, "DELETE", "/v1/me/devices/" + browser.at("device_id").get<std::string>());
  cluster.time.advance(promised_delay);
  EXPECT_EQ(try_token(2, token), "device_removed");
  EXPECT_EQ(try_viewing(viewing), "device_removed");
  EXPECT_EQ(try_token(2, ada), "ok");
}

TEST_F(DevicesTest, EachTitleIsOneFileWhateverItsCharacters) {
  start_hosts(1);
  add_film("first", "../A/B: <C> & 100% #1?");
  add_film("second", "../A/B: <C> & 100% #1?");
  add_film("episode", "Show S01E02");
  const Player player = add_player(ada);
  const std::string first = player.path + "Films/-A-B%20C%20%26%20100%25%20%231";
  const HttpResponse listing = fetch(0, player.path + "Films/", "PROPFIND");
  EXPECT_EQ(listing.status, 207);
  EXPECT_THAT(listing.body.view(),
              AllOf(HasSubstr(first + ".strm<"), HasSubstr(first + "%20%5B"), Not(HasSubstr("Show"))));
  EXPECT_THAT(fetch(0, first + ".strm").body.view(), testing::EndsWith("/play/first/360p.m3u8\n"));
  EXPECT_THAT(fetch(0, player.path + "Series/Show").body.view(), HasSubstr("/Series/Show/Show%20S01E02.strm\n"));
  EXPECT_EQ(fetch(0, player.path + "Series/Show/Show%20S01E02.strm", "PROPFIND").status, 207);
  EXPECT_EQ(fetch(0, player.path + "Series/Show/tvshow.nfo").status, 404);
  EXPECT_EQ(fetch(0, first + ".strm", "DELETE").status, 405);
  const HttpResponse found = fetch(0, player.path + "catalog/movie/all/search=c%20%26%20100&skip=1.json");
  EXPECT_EQ(parse_body(found).at("metas").size(), 1);
}

}  // namespace
}  // namespace playhead
