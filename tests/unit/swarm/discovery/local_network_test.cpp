#include <future>
#include <thread>

#include <boost/asio/io_context.hpp>
#include <gmock/gmock.h>

#include "core/future.hpp"
#include "net/http/http_server.hpp"
#include "support/virtual_time.hpp"
#include "swarm/discovery/local_discovery.hpp"
#include "swarm/discovery/port_mapping.hpp"
#include "swarm/transport/byte_order.hpp"
#include "unit/swarm/seeder.hpp"

// Loopback servers stand for the multicast group and the router.
namespace playhead {
namespace {

namespace ip = boost::asio::ip;

TEST(LocalDiscovery, ReportsThePeersOfOtherClientsButNotItself) {
  EventLoop loop;
  const Endpoint group(get_process_loopback_address(), 6771);
  LocalDiscovery other(loop, group, 1111);
  // The socket that was bound last receives the unicast datagrams.
  LocalDiscovery discovery(loop, group, 2222);
  std::vector<std::pair<std::string, std::uint16_t>> peers;
  const Subscription subscription = discovery.subscribe([&](const std::string& info_hash, const Endpoint& peer) {
    peers.emplace_back(info_hash, peer.port());
    loop.stop();
  });

  discovery.announce(std::string(20, 'a'));
  other.announce(std::string(20, 'b'));
  const Subscription timeout = loop.schedule(loop.now() + 30s, [&loop] { loop.stop(); });
  loop.run();

  EXPECT_THAT(peers, testing::ElementsAre(std::pair(std::string(20, 'b'), 1111)));
}

TEST(PortMapping, RenewsEachLeaseInTimeAlsoAfterItsTaskHasFailed) {
  VirtualTime time;
  EventLoop& loop = time.add_loop();
  TimePoint lease_end = time.now() + 1s;
  keep_port_mapped(loop, 6881, [&](std::uint16_t /*port*/, Duration lease) {
    lease_end = time.now() + lease;
    return true;
  });
  time.advance(1min);

  time.inject_task_failure("swarm.renew_port_mapping");

  EXPECT_FALSE(time.advance_until([&] { return time.now() >= lease_end; }, 3h));
  EXPECT_FALSE(time.has_pending_task_failures());
  loop.shut_down();
}

TEST(PortMapping, MapsTcpAndUdpByNatPmp) {
  boost::asio::io_context context;
  ip::udp::socket router(context, {get_process_loopback_address(), 5351});
  auto is_mapped = std::async([] { return map_port_by_nat_pmp(6881, 1h, get_process_loopback_address().to_string()); });

  for (const int protocol : {2, 1}) {
    std::string request(12, 0);
    ip::udp::endpoint client;
    while (request[1] != protocol) {
      router.receive_from(boost::asio::buffer(request), client);
    }
    EXPECT_EQ(request.substr(4), encode_integer<2>(6881) + encode_integer<2>(6881) + encode_integer<4>(3600));
    router.send_to(boost::asio::buffer(encode_integer<2>(128 + protocol) + encode_integer<6>(0) + request.substr(4)),
                   client);
  }

  EXPECT_TRUE(is_mapped.get());
}

Task<HttpResponse> answer_upnp_request(std::vector<std::string>& calls, HttpRequest request, std::stop_token /*stop*/) {
  if (request.target == "/control") {
    calls.push_back(request.body);
  }
  co_return HttpResponse{
      .body = Bytes("<root><service><serviceType>urn:schemas-upnp-org:service:WANIPConnection:1</serviceType>"
                    "<controlURL>/control</controlURL></service></root>")};
}

TEST(PortMapping, MapsTcpAndUdpByUpnp) {
  EventLoop loop;
  HttpServer router(loop, {"127.0.0.1", 0}, {.thread_count = 1});
  std::vector<std::string> calls;
  router.start({.handle_request = std::bind_front(&answer_upnp_request, std::ref(calls)),
                .allows_upload = [](const HttpRequest&) { return false; }});
  const std::string url = fmt::format("http://{}/root.xml", router.get_address().to_string());

  EXPECT_TRUE(run_until_complete(loop, run_blocking(loop, [&url] { return map_port_by_upnp(6881, 1h, url); })));

  const auto maps = [](const std::string& protocol) {
    return testing::ContainsRegex("ExternalPort>6881<.*Protocol>" + protocol +
                                  "<.*InternalPort>6881<.*Client>127.0.0.1<.*Duration>3600<");
  };
  EXPECT_THAT(calls, testing::ElementsAre(maps("TCP"), maps("UDP")));
  router.stop();
  loop.shut_down();
}

}  // namespace
}  // namespace playhead
