#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "core/failure_policy.hpp"
#include "core/future.hpp"
#include "core/hash.hpp"
#include "core/scope_exit.hpp"
#include "net/http/http_client.hpp"
#include "net/http/http_server.hpp"
#include "support/error_matchers.hpp"

namespace playhead {
namespace {

/// The parameter is the server's thread count.
class HttpTest : public testing::TestWithParam<int> {
 protected:
  HttpTest() {
    server.start({.handle_request = std::bind_front(&HttpTest::handle_request, this),
                  .allows_upload = [](const HttpRequest& request) { return request.target == "/upload"; }});
  }

  ~HttpTest() override {
    server.stop();
    loop.shut_down();
  }

  Task<HttpResponse> handle_request(HttpRequest request, std::stop_token disconnected) {
    if (request.target == "/hold") {
      const ScopeExit on_exit([this] { hold_ended.set_value(); });
      hold_began.set_value();
      co_await loop.sleep_for(1h, disconnected);
    }
    if (request.target == "/unresumable") {
      co_return HttpResponse{.stream = BodyStream{streamed_size, std::bind_front(&HttpTest::write_after_hold, this)},
                             .unresumable_token = std::make_shared<int>()};
    }
    if (request.target == "/deferred" && request.accepts_deferred_body) {
      co_return HttpResponse{.deferred_body = DeferredBytes{8, [this] { return deferred_body; }}};
    }
    if (request.target == "/deferred") {
      co_return HttpResponse{.body = Bytes("immediate")};
    }
    if (request.target == "/stream") {
      co_return HttpResponse{.stream = BodyStream{streamed_size, std::bind_front(&HttpTest::write_parts, this)},
                             .max_bytes_per_second = send_rate};
    }
    co_return HttpResponse{.body = request.target == "/large" ? large_body : Bytes(request.body),
                           .max_bytes_per_second = send_rate};
  }

  Task<> write_parts(BodyStream::Writer write_part) const {
    for (std::size_t offset = 0; offset < large_body.size(); offset += 1'000'000) {
      co_await write_part(large_body.slice(offset, 1'000'000));
    }
  }

  Task<> write_after_hold(BodyStream::Writer write_part) {
    co_await write_part(Bytes());
    hold_began.set_value();
    co_await hold_ended.get();
    co_await write_part(Bytes("body"));
    part_written.set_value();
  }

  void expect_header_with_first_part(const std::string& expected_body) {
    boost::asio::ip::tcp::socket socket(loop.get_io_context());
    socket.connect({boost::asio::ip::address_v4::loopback(), server.get_address().port});
    socket.send(boost::asio::buffer(std::string_view("GET /unresumable HTTP/1.1\r\n\r\n")));
    run_until_complete(loop, hold_began.get());
    EXPECT_EQ(socket.available(), 0);
    hold_ended.set_value();
    run_until_complete(loop, part_written.get());
    std::string received(1000, '\0');
    received.resize(socket.receive(boost::asio::buffer(received)));
    EXPECT_THAT(received, testing::StartsWith("HTTP/1.1 200"));
    EXPECT_THAT(received, testing::HasSubstr("\r\n\r\n" + expected_body));
  }

  Task<HttpResponse> post(const std::string& path, std::size_t body_size = 0, std::stop_token stop = {}) {
    const std::string url = "http://" + server.get_address().to_string() + path;
    return client.send({"POST", url, {}, std::string(body_size, 'x')}, 1min, std::move(stop));
  }

  int get_status(const std::string& path, std::size_t body_size) {
    return run_until_complete(loop, post(path, body_size)).status;
  }

  bool is_task_failure_pending = false;
  EventLoop loop{4, std::chrono::steady_clock::now, {}, [this](const std::string& /*task*/) {
                   if (std::exchange(is_task_failure_pending, false)) {
                     throw std::runtime_error("injected failure");
                   }
                 }};
  HttpServer server{
      loop,
      {"127.0.0.1", 0},
      {.thread_count = GetParam(), .max_connections = 1, .max_body_bytes = 2000, .max_upload_bytes = 90000}};
  HttpClient client{loop};
  Future<> hold_began{loop};
  Future<> hold_ended{loop};
  Future<> part_written{loop};
  Bytes large_body;
  std::optional<Bytes> deferred_body;
  std::optional<std::int64_t> streamed_size;
  double send_rate = 0;
};

TEST_P(HttpTest, RefusesConnectionsUntilItIsStarted) {
  HttpServer other(loop, {"127.0.0.1", 0}, {});
  const auto try_connect = [&] {
    boost::asio::ip::tcp::socket socket(loop.get_io_context());
    boost::system::error_code error;
    socket.connect({boost::asio::ip::address_v4::loopback(), other.get_address().port}, error);
    return error;
  };
  EXPECT_EQ(try_connect(), boost::asio::error::connection_refused);
  other.start({});
  EXPECT_FALSE(try_connect());
  other.stop();
}

TEST_P(HttpTest, ReportsAnAddressThatIsTakenBeforeOrDuringStartUp) {
  const auto throws_conflict = testing::ThrowsMessage<Error>(testing::HasSubstr("cannot listen on 127.0.0.1:"));
  EXPECT_THAT([&] { const HttpServer other(loop, server.get_address(), {}); }, throws_conflict);
  HttpServer first(loop, {"127.0.0.1", 0}, {});
  HttpServer second(loop, first.get_address(), {});
  first.start({});
  EXPECT_THAT([&] { second.start({}); }, throws_conflict);
  first.stop();
  second.stop();
}

TEST_P(HttpTest, LimitsBodiesAndUploads) {
  EXPECT_EQ(run_until_complete(loop, post("/", 2000)).body.size(), 2000);
  EXPECT_EQ(get_status("/", 2001), 413);
  EXPECT_EQ(get_status("/upload", 90000), 200);
  EXPECT_EQ(get_status("/upload", 90001), 413);
  EXPECT_EQ(get_status("/", 20'000'000), 413);
}

TEST_P(HttpTest, SendsABodyLargerThanTheSocketBuffer) {
  large_body = Bytes(generate_random_bytes(9'000'000));
  EXPECT_TRUE(run_until_complete(loop, post("/large")).body == large_body);
}

TEST_P(HttpTest, PacesABodyOnlyForAClientOnAnotherMachine) {
  large_body = Bytes(generate_random_bytes(2'200'000));
  send_rate = 1;
  EXPECT_TRUE(run_until_complete(loop, post("/large")).body == large_body);
  send_rate = 10e6;
  const TimePoint start_time = loop.now();
  const HttpRequest request{
      "GET", "http://" + server.get_address().to_string() + "/large", {{"X-Forwarded-For", "192.0.2.1"}}};
  EXPECT_TRUE(run_until_complete(loop, client.send(request, 1min)).body == large_body);
  EXPECT_GE(loop.now() - start_time, 200ms);
}

TEST_P(HttpTest, StreamsABodyAndKeepsTheConnection) {
  large_body = Bytes(generate_random_bytes(9'500'000));
  streamed_size = std::ssize(large_body);
  EXPECT_TRUE(run_until_complete(loop, post("/stream")).body == large_body);
  EXPECT_TRUE(run_until_complete(loop, post("/stream")).body == large_body);
  streamed_size = std::nullopt;
  EXPECT_TRUE(run_until_complete(loop, post("/stream")).body == large_body);
  EXPECT_TRUE(run_until_complete(loop, post("/stream")).body == large_body);
}

TEST_P(HttpTest, SendsTheHeaderOfAnUnresumableResponseWithItsFirstPart) {
  streamed_size = 4;
  expect_header_with_first_part("body");
}

TEST_P(HttpTest, SendsTheHeaderOfAnUnresumableResponseWithItsFirstChunk) { expect_header_with_first_part("4\r\nbody"); }

TEST_P(HttpTest, PacesAStreamAfterItsFirstSeconds) {
  large_body = Bytes(generate_random_bytes(2'700'000));
  send_rate = 1e6;
  const TimePoint start_time = loop.now();
  const HttpRequest request{
      "GET", "http://" + server.get_address().to_string() + "/stream", {{"X-Forwarded-For", "192.0.2.1"}}};
  EXPECT_TRUE(run_until_complete(loop, client.send(request, 1min)).body == large_body);
  EXPECT_GE(loop.now() - start_time, 200ms);
}

TEST_P(HttpTest, FailsAStreamWhosePartsAreBelowItsSize) {
  large_body = Bytes(generate_random_bytes(1'500'000));
  streamed_size = 1'500'001;
  EXPECT_THAT([&] { get_status("/stream", 0); }, throws_error(ErrorCode::host_unreachable));
}

// Any other build aborts at a defect.
#ifdef NDEBUG
TEST_P(HttpTest, FailsAStreamWhosePartsExceedItsSizeAndReportsTheDefect) {
  large_body = Bytes(generate_random_bytes(1'500'000));
  streamed_size = 1'499'999;
  const std::int64_t defect_count = get_defect_count();
  EXPECT_THAT([&] { get_status("/stream", 0); }, throws_error(ErrorCode::host_unreachable));
  EXPECT_EQ(get_defect_count(), defect_count + 1);
}
#endif

TEST_P(HttpTest, ReleasesAHeldRequestWhenItsClientDisconnects) {
  const std::stop_source stop;
  start_task(loop, post("/hold", 0, stop.get_token()));
  run_until_complete(loop, hold_began.get());
  EXPECT_FALSE(hold_ended.is_ready());
  stop.request_stop();
  EXPECT_NO_THROW(run_until_complete(loop, hold_ended.get(loop.now() + 1min)));
}

TEST_P(HttpTest, RefusesAConnectionWhileAllAreBusy) {
  start_task(loop, post("/hold"));
  run_until_complete(loop, hold_began.get());
  EXPECT_EQ(get_status("/", 0), 503);
  EXPECT_FALSE(hold_ended.is_ready());
}

TEST_P(HttpTest, AcceptsConnectionsAfterItsTaskHasFailed) {
  loop.poll();
  is_task_failure_pending = true;
  EXPECT_EQ(get_status("/", 0), 200);
  EXPECT_FALSE(is_task_failure_pending);
}

TEST_P(HttpTest, ClientReportsAClosedPort) {
  server.stop();
  EXPECT_THAT([&] { get_status("/", 0); }, throws_error(ErrorCode::host_unreachable));
}

TEST_P(HttpTest, RepeatsARequestWhoseDeferredBodyCannotBeRead) {
  const auto fetch_body = [this](const std::string& method) {
    const std::string url = "http://" + server.get_address().to_string() + "/deferred";
    return run_until_complete(loop, client.send({method, url}, 1min)).body;
  };
  EXPECT_EQ(fetch_body("GET").view(), "immediate");
  deferred_body = Bytes("deferred");
  EXPECT_EQ(fetch_body("GET").view(), "deferred");
  EXPECT_EQ(fetch_body("POST").view(), "immediate");
}

INSTANTIATE_TEST_SUITE_P(ThreadCounts, HttpTest, testing::Values(0, 2));

}  // namespace
}  // namespace playhead
