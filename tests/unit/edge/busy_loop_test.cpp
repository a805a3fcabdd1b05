#include "member_fixture.hpp"
#include "net/url.hpp"

namespace playhead {
namespace {

struct BusyLoopTest : MemberTest {
  BusyLoopTest() { start_hosts(1); }

  /// Makes each pass of the host's loop take 10 ms until `response` is ready.
  Task<> delay_passes(Future<HttpResponse> response) {
    while (!response.is_ready()) {
      set_paused(0, true);
      cluster.time.advance(10ms);
      set_paused(0, false);
      co_await cluster.get_host(0).loop.sleep_for({});
    }
  }

  HttpResponse wait_on_busy_loop(const Future<HttpResponse>& response) {
    cluster.get_host(0).loop.spawn(delay_passes(response));
    return wait_for_response(response);
  }
};

TEST_F(BusyLoopTest, StableLinkIsShedWhileTheLoopIsOverloaded) {
  const Json device = call_json(0, ada, "POST", "/v1/me/devices", {{"name", "Kodi"}});
  HttpRequest request{"GET", parse_url(device.at("url").get<std::string>()).target + "play/film/360p.m3u8"};
  EXPECT_EQ(wait_on_busy_loop(start_request(0, request)).status, 503);
  request.headers["range"] = "bytes=1000-";
  EXPECT_EQ(wait_on_busy_loop(start_request(0, request)).status, 302);
}

TEST_F(BusyLoopTest, ListingWhoseClientDisconnectsLeavesTheQueue) {
  const HttpRequest request = add_token({"GET", "/v1/titles"}, viewer_token);
  ASSERT_EQ(send_request(0, request), "ok");
  for (int count = 0; count < 20; ++count) {
    start_request(0, request);
  }
  const std::stop_source connection;
  const auto abandoned = start_request(0, request, connection.get_token());
  connection.request_stop();
  EXPECT_EQ(get_outcome(wait_on_busy_loop(abandoned)), "cancelled");
}

}  // namespace
}  // namespace playhead
