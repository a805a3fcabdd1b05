#include <list>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <gmock/gmock.h>

#include "core/future.hpp"
#include "net/http/http_server.hpp"
#include "net/http/low_priority_queue.hpp"

namespace playhead {
namespace {

Task<> append_name(std::string& names, char name) {
  names += name;
  co_return;
}

TEST(LowPriorityQueueTest, StartsTheNewestTaskFirstAndLetsOtherWorkOvertakeTheRest) {
  EventLoop loop;
  const auto queue = std::make_shared<LowPriorityQueue>(loop);
  std::string names;
  for (const char name : std::string("abcdef")) {
    queue->push_task(append_name(names, name));
  }
  loop.spawn(append_name(names, '!'));
  loop.poll();
  EXPECT_EQ(names, "!fedcba");
}

TEST(LowPriorityQueueTest, RemovesATaskOfAShortQueueOnlyOnceANewerOneHasStarted) {
  EventLoop loop;
  const auto queue = std::make_shared<LowPriorityQueue>(loop);
  std::string names;
  const LowPriorityQueue::Ticket ticket = queue->push_task(append_name(names, 'a'));
  queue->push_task(append_name(names, 'b'));
  EXPECT_FALSE(queue->try_remove_task(ticket, 32));
  loop.post([&] { EXPECT_TRUE(queue->try_remove_task(ticket, 32)); });
  loop.poll();
  EXPECT_EQ(names, "b");
}

TEST(LowPriorityRequestTest, BacklogIsShedWhileTheLoopDoesNotRunAndItsRestIsAnsweredLater) {
  constexpr int request_count = 50;
  EventLoop loop;
  HttpServer server(loop, {"127.0.0.1", 0}, {.thread_count = 1});
  const auto handle_request = [](HttpRequest, std::stop_token, TimePoint) -> Task<HttpResponse> {
    co_return HttpResponse();
  };
  std::promise<void> backlog_shed;
  int shed_count = 0;
  const auto shed_request = [&] {
    if (++shed_count == request_count - 31) {
      backlog_shed.set_value();
    }
    return HttpResponse{503};
  };
  server.start({.low_priority = {[](const HttpRequest&) { return true; }, handle_request, 100ms, shed_request}});
  std::list<boost::asio::ip::tcp::socket> sockets;
  for (int count = 0; count < request_count; ++count) {
    sockets.emplace_back(loop.get_io_context())
        .connect({boost::asio::ip::address_v4::loopback(), server.get_address().port});
  }
  loop.poll();
  for (auto& socket : sockets) {
    socket.send(boost::asio::buffer(std::string_view("GET / HTTP/1.1\r\n\r\n")));
  }
  EXPECT_EQ(backlog_shed.get_future().wait_for(1min), std::future_status::ready);
  loop.poll();
  std::map<std::string, int> status_counts;
  for (auto& socket : sockets) {
    std::string reply(100, '\0');
    socket.receive(boost::asio::buffer(reply));
    ++status_counts[reply.substr(9, 3)];
  }
  EXPECT_THAT(status_counts, testing::ElementsAre(testing::Pair("200", 31), testing::Pair("503", request_count - 31)));
  server.stop();
  loop.shut_down();
}

}  // namespace
}  // namespace playhead
