#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <gmock/gmock.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>

#include "core/future.hpp"
#include "net/http/http_client.hpp"
#include "net/http/http_server.hpp"
#include "support/temporary_directory.hpp"

namespace playhead {
namespace {

namespace asio = boost::asio;

constexpr std::int64_t body_size = 3'000'000;

/// The server has memory for two responses, and files for three. It has no I/O thread, so it sends only while the loop
/// runs.
class SlowReaderTest : public testing::Test {
 protected:
  SlowReaderTest() {
    server.start({.handle_request = [this](const HttpRequest&, const std::stop_token&) { return make_response(); }});
  }

  ~SlowReaderTest() override {
    server.stop();
    loop.shut_down();
  }

  static Bytes make_body(int index) { return Bytes(std::string(body_size, static_cast<char>('a' + index))); }

  Task<HttpResponse> make_response() {
    co_return is_streaming
        ? HttpResponse{.stream = BodyStream{1000 * body_size, std::bind_front(&SlowReaderTest::write_parts, this)}}
        : HttpResponse{.body = is_body_shared ? body : make_body(response_count++)};
  }

  Task<> write_parts(BodyStream::Writer write_part) {
    const ScopeExit on_exit([this] { stream_ended.set_value(); });
    for (; written_part_count < 1000; ++written_part_count) {
      co_await write_part(body);
    }
  }

  /// Returns a client that has received the start of its response and reads none of it.
  asio::ip::tcp::socket connect_slow_reader() {
    asio::ip::tcp::socket socket(loop.get_io_context(), asio::ip::tcp::v4());
    socket.set_option(asio::socket_base::receive_buffer_size(4096));
    socket.connect({asio::ip::address_v4::loopback(), server.get_address().port});
    asio::write(socket, asio::buffer(std::string("GET / HTTP/1.1\r\nConnection: close\r\n\r\n")));
    while (socket.available() == 0) {
      run_until_complete(loop, loop.sleep_for(1ms));
    }
    loop.poll();
    return socket;
  }

  std::vector<asio::ip::tcp::socket> connect_slow_readers(int count) {
    std::vector<asio::ip::tcp::socket> readers;
    std::generate_n(std::back_inserter(readers), count, [this] { return connect_slow_reader(); });
    return readers;
  }

  /// Returns the bytes that arrive before the connection ends.
  std::string read_to_end(asio::ip::tcp::socket& socket) {
    std::string received;
    const Future<> ended(loop);
    asio::async_read(socket, asio::dynamic_buffer(received), [ended](auto, auto) { ended.set_value(); });
    run_until_complete(loop, ended.get());
    return received;
  }

  /// Returns the bytes in the send queues of all TCP sockets of this process.
  static std::int64_t count_queued_socket_bytes() {
    std::int64_t total = 0;
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      int queued = 0;
      total += entry.is_socket() && ::ioctl(std::stoi(entry.path().filename()), SIOCOUTQ, &queued) == 0 ? queued : 0;
    }
    return total;
  }

  EventLoop loop;
  TemporaryDirectory directory;
  HttpServer server{loop,
                    {"127.0.0.1", 0},
                    {.thread_count = 0,
                     .max_unsent_response_bytes = 2 * body_size,
                     .max_spilled_response_bytes = 3 * body_size,
                     .spill_directory = directory.get_path()}};
  Bytes body{std::string(body_size, 'x')};
  bool is_streaming = false;
  bool is_body_shared = false;
  int response_count = 0;
  int written_part_count = 0;
  Future<> stream_ended{loop};
};

TEST_F(SlowReaderTest, KernelQueuesOnlyASmallPartOfTheResponse) {
  const asio::ip::tcp::socket reader = connect_slow_reader();
  EXPECT_THAT(count_queued_socket_bytes(), testing::AllOf(testing::Gt(0), testing::Lt(256 * 1024)));
}

TEST_F(SlowReaderTest, StreamWaitsForItsReaderAndEndsWhenItDisconnects) {
  is_streaming = true;
  asio::ip::tcp::socket reader = connect_slow_reader();
  run_until_complete(loop, loop.sleep_for(50ms));
  EXPECT_FALSE(stream_ended.is_ready());
  reader.close();
  run_until_complete(loop, stream_ended.get(loop.now() + 1min));
  EXPECT_EQ(written_part_count, 0);
}

TEST_F(SlowReaderTest, ResponsesBeyondTheMemoryLimitFinishFromFiles) {
  for (int round = 0; round < 2; ++round) {
    int index = response_count;
    for (asio::ip::tcp::socket& reader : connect_slow_readers(5)) {
      EXPECT_TRUE(read_to_end(reader).ends_with(make_body(index++).view())) << "response " << index;
    }
  }
  EXPECT_TRUE(std::filesystem::is_empty(directory.get_path()));
}

TEST_F(SlowReaderTest, BodyThatManyResponsesShareCountsOnce) {
  is_body_shared = true;
  for (asio::ip::tcp::socket& reader : connect_slow_readers(8)) {
    EXPECT_GT(read_to_end(reader).size(), body_size);
  }
}

TEST_F(SlowReaderTest, NewResponseReplacesOnlyTheOldestAtBothLimits) {
  std::vector<asio::ip::tcp::socket> readers = connect_slow_readers(5);
  HttpClient client(loop);
  for (int count = 0; count < 3; ++count) {
    const HttpRequest request{"GET", "http://" + server.get_address().to_string() + "/"};
    EXPECT_EQ(run_until_complete(loop, client.send(request, 1min, {})).body.size(), body_size);
  }
  EXPECT_LT(read_to_end(readers[0]).size(), 64 * 1024);
  EXPECT_GT(read_to_end(readers[1]).size(), body_size);
}

TEST_F(SlowReaderTest, NewResponseReplacesTheOldestIfItsFileCannotBeWritten) {
  std::filesystem::remove(directory.get_path());
  std::vector<asio::ip::tcp::socket> readers = connect_slow_readers(3);
  EXPECT_LT(read_to_end(readers[0]).size(), 64 * 1024);
  EXPECT_GT(read_to_end(readers[1]).size(), body_size);
  EXPECT_GT(read_to_end(readers[2]).size(), body_size);
}

}  // namespace
}  // namespace playhead
