#include <future>
#include <thread>

#include <boost/asio/io_context.hpp>
#include <gmock/gmock.h>

#include "core/byte_order.hpp"
#include "core/future.hpp"
#include "net/http/http_server.hpp"
#include "support/virtual_time.hpp"
#include "swarm/discovery/local_discovery.hpp"
#include "swarm/discovery/port_mapping.hpp"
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

TEST(PortMapping, RenewsTheGrantedPortWithinTheGrantedLifetimeAlsoAfterItsTaskHasFailed) {
  VirtualTime time;
  EventLoop& loop = time.add_loop();
  TimePoint lease_end = time.now() + 1s;
  std::vector<std::uint16_t> requested_ports;
  std::optional<std::uint16_t> mapped_port;
  keep_port_mapped(
      loop, 6881,
      [&](const PortMapping& request) {
        requested_ports.push_back(request.external_port);
        lease_end = time.now() + 1min;
        return PortMapping{6881, 7000, 1min};
      },
      [&](std::optional<std::uint16_t> port) { mapped_port = port; }, {});
  time.advance(40s);
  EXPECT_THAT(requested_ports, testing::ElementsAre(6881, 7000));
  EXPECT_EQ(mapped_port, 7000);

  time.inject_task_failure("swarm.renew_port_mapping");

  EXPECT_FALSE(time.advance_until([&] { return time.now() >= lease_end; }, 1h));
  EXPECT_FALSE(time.has_pending_task_failures());
  loop.shut_down();
}

TEST(PortMapping, ReportsAnExpiredMappingAndTriesAgain) {
  VirtualTime time;
  EventLoop& loop = time.add_loop();
  bool is_gateway_up = true;
  std::optional<std::uint16_t> mapped_port;
  keep_port_mapped(
      loop, 6881,
      [&](const PortMapping&) { return is_gateway_up ? std::optional(PortMapping{6881, 7000, 1min}) : std::nullopt; },
      [&](std::optional<std::uint16_t> port) { mapped_port = port; }, {});
  time.advance(1s);

  is_gateway_up = false;
  time.advance(50s);
  EXPECT_EQ(mapped_port, 7000);
  time.advance(1min);
  EXPECT_EQ(mapped_port, std::nullopt);

  is_gateway_up = true;
  EXPECT_TRUE(time.advance_until([&] { return mapped_port.has_value(); }, 3min));
  loop.shut_down();
}

TEST(PortMapping, TakesThePortAndTheLifetimeOfANatPmpGateway) {
  boost::asio::io_context context;
  ip::udp::socket router(context, {get_process_loopback_address(), 5351});
  auto result = std::async([] { return map_port_by_nat_pmp({6881, 6881, 1h}, get_process_loopback_address(), {}); });

  for (const auto& [protocol, suggested_port] : {std::pair(2, 6881), {1, 7000}}) {
    std::string request(12, 0);
    ip::udp::endpoint client;
    while (request[1] != protocol) {
      router.receive_from(boost::asio::buffer(request), client);
    }
    EXPECT_EQ(request.substr(4), encode_integer<2>(6881) + encode_integer<2>(suggested_port) + encode_integer<4>(3600));
    router.send_to(boost::asio::buffer(encode_integer<2>(128 + protocol) + encode_integer<6>(0) +
                                       encode_integer<2>(6881) + encode_integer<2>(7000) + encode_integer<4>(60)),
                   client);
  }

  const PortMapping mapping = result.get().value();
  EXPECT_EQ(mapping.external_port, 7000);
  EXPECT_EQ(mapping.lifetime, 1min);
}

class UpnpTest : public testing::Test {
 protected:
  UpnpTest() {
    router_.start({.handle_request = std::bind_front(&UpnpTest::answer_request, this),
                   .allows_upload = [](const HttpRequest&) { return false; }});
  }
  ~UpnpTest() override {
    router_.stop();
    loop.shut_down();
  }

  PortMapping map_port() {
    const std::string url = fmt::format("http://{}/root.xml", router_.get_address().to_string());
    return run_until_complete(loop, run_blocking(loop, [&url] { return map_port_by_upnp({6881, 6881, 1h}, url); }))
        .value();
  }

  static auto maps_port(const std::string& protocol, int external_port, int lifetime_s) {
    return testing::ContainsRegex(
        fmt::format("ExternalPort>{}<.*Protocol>{}<.*InternalPort>6881<.*Client>127.0.0.1<.*Duration>{}<",
                    external_port, protocol, lifetime_s));
  }

  EventLoop loop;
  /// The error code for the calls that contain a text.
  std::map<std::string, int> errors;
  std::vector<std::string> accepted_calls;

 private:
  Task<HttpResponse> answer_request(HttpRequest request, std::stop_token /*stop*/) {
    for (const auto& [text, code] : errors) {
      if (request.body.find(text) != std::string::npos) {
        co_return HttpResponse{.status = 500, .body = Bytes(fmt::format("<e><errorCode>{}</errorCode></e>", code))};
      }
    }
    if (request.target == "/control") {
      accepted_calls.push_back(request.body);
    }
    co_return HttpResponse{
        .body = Bytes("<root><service><serviceType>urn:schemas-upnp-org:service:WANIPConnection:1</serviceType>"
                      "<controlURL>/control</controlURL></service></root>")};
  }

  HttpServer router_{loop, {"127.0.0.1", 0}, {.thread_count = 1}};
};

TEST_F(UpnpTest, MapsTcpAndUdp) {
  EXPECT_FALSE(map_port().remove);

  EXPECT_THAT(accepted_calls, testing::ElementsAre(maps_port("TCP", 6881, 3600), maps_port("UDP", 6881, 3600)));
}

TEST_F(UpnpTest, TakesAnotherPortAfterAConflictAndAPermanentLeaseIfRequired) {
  errors = {{"ExternalPort>6881<", 718}, {"Duration>3600<", 725}};

  const PortMapping mapping = map_port();
  run_until_complete(loop, run_blocking(loop, mapping.remove));

  const int port = mapping.external_port;
  const auto deletes_port = testing::ContainsRegex(fmt::format("DeletePortMapping.*ExternalPort>{}<", port));
  EXPECT_THAT(accepted_calls,
              testing::ElementsAre(maps_port("TCP", port, 0), maps_port("UDP", port, 0), deletes_port, deletes_port));
}

}  // namespace
}  // namespace playhead
