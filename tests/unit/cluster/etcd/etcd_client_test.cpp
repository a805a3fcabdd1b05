#include <gmock/gmock.h>

#include "cluster/etcd/etcd.hpp"
#include "core/future.hpp"
#include "net/http/http_server.hpp"

namespace playhead {
namespace {

/// Returns how many requests one read sends to three members that all answer with `status` and `reason`.
int count_requests_of_refused_read(int status, const std::string& reason) {
  EventLoop loop;
  HttpServer server(loop, {"127.0.0.1", 0}, {.thread_count = 1});
  int request_count = 0;
  server.start({.handle_request = [&](const HttpRequest&, const std::stop_token&) {
    ++request_count;
    const Future<HttpResponse> response(loop);
    response.set_value({.status = status, .body = Bytes(dump_json(Json{{"error", reason}}))});
    return response.get();
  }});
  const std::string endpoint = fmt::format("http://127.0.0.1:{}", server.get_address().port);
  const std::unique_ptr<Etcd> etcd = make_etcd_client(loop, {.endpoints = {endpoint, endpoint, endpoint}}, 0);
  EXPECT_THAT([&] { run_until_complete(loop, etcd->read_key("key")); },
              testing::Throws<Error>(testing::Property(&Error::get_code, ErrorCode::catalogue_unavailable)));
  server.stop();
  loop.shut_down();
  return request_count;
}

TEST(EtcdClientTest, RepeatsARequestAtOtherMembersOnlyIfItsMemberHasFailed) {
  EXPECT_EQ(count_requests_of_refused_read(503, "etcdserver: no leader"), 3);
  EXPECT_EQ(count_requests_of_refused_read(429, "etcdserver: too many requests"), 1);
  EXPECT_EQ(count_requests_of_refused_read(404, "etcdserver: requested lease not found"), 1);
}

}  // namespace
}  // namespace playhead
