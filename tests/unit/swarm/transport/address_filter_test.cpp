#include "swarm/transport/address_filter.hpp"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/udp.hpp>

#include "support/error_matchers.hpp"

// These tests only ask the filter. They send nothing.
namespace playhead {
namespace {

namespace ip = boost::asio::ip;
using testing::HasSubstr;
using testing::ThrowsMessage;

Endpoint make_endpoint(const std::string& address, std::uint16_t port = 6881) {
  return {ip::make_address(address), port};
}

TEST(AddressFilter, AllowsPublicAddresses) {
  const AddressFilter filter({});

  for (const char* address : {"1.0.0.1", "9.255.255.255", "11.0.0.0", "100.128.0.1", "172.15.255.255", "172.32.0.0",
                              "223.255.255.255", "2a00::1", "::ffff:11.0.0.1", "64:ff9b::11.0.0.1"}) {
    EXPECT_TRUE(filter.allows(make_endpoint(address))) << address;
  }
}

TEST(AddressFilter, RefusesPrivateAndLocalAddressesInEveryNotationAndNamesTheSetting) {
  const AddressFilter filter({});

  for (const char* address :
       {"0.1.2.3",       "10.0.0.1",   "100.64.0.1",     "127.0.0.1",       "127.0.0.53", "127.2.0.1",
        "169.254.0.1",   "172.16.0.1", "172.31.255.255", "192.168.1.1",     "198.18.0.1", "255.255.255.255",
        "::1",           "fe80::1",    "fd00::1",        "::ffff:10.0.0.1", "::10.0.0.1", "64:ff9b::10.0.0.1",
        "2002:a00:1::1", "2001::a00:1"}) {
    EXPECT_THAT([&] { filter.check_endpoint(make_endpoint(address)); },
                ThrowsMessage<Error>(HasSubstr("swarm.allowed_networks")))
        << address;
  }
}

TEST(AddressFilter, AllowsExactlyTheListedNetworks) {
  const AddressFilter filter({.allowed_networks = {"192.168.1.128/25", "10.0.0.7", "fd00:1::/32"}});

  for (const char* address : {"192.168.1.128", "192.168.1.255", "10.0.0.7", "::ffff:10.0.0.7", "fd00:1:ffff::1"}) {
    EXPECT_TRUE(filter.allows(make_endpoint(address))) << address;
  }
  for (const char* address : {"192.168.1.127", "192.168.2.128", "10.0.0.6", "fd00:2::1"}) {
    EXPECT_FALSE(filter.allows(make_endpoint(address))) << address;
  }
}

TEST(AddressFilter, RefusesItsOwnSubnetsAndTheFleetsMachinesOnPublicAddresses) {
  AddressFilter filter({});
  filter.set_interface_networks({IpNetwork::parse("2a00:1::5/64")});
  filter.set_fleet_endpoints({make_endpoint("11.0.0.1", 2379)});

  EXPECT_FALSE(filter.allows(make_endpoint("2a00:1::6")));
  EXPECT_FALSE(filter.allows(make_endpoint("11.0.0.1", 2380)));
  EXPECT_TRUE(filter.allows(make_endpoint("11.0.0.2", 2379)));
}

TEST(AddressFilter, NoSettingAllowsTheFleetsServicesOrAnAddressThatIsNotUnicast) {
  AddressFilter filter({.allowed_networks = {"::/0"}});
  filter.set_interface_networks({IpNetwork::parse("10.0.0.7/8")});
  filter.set_fleet_endpoints({make_endpoint("10.0.0.1", 2379), make_endpoint("0.0.0.0", 8080)});

  for (const Endpoint& endpoint :
       {make_endpoint("10.0.0.1", 2379), make_endpoint("::ffff:10.0.0.1", 2379), make_endpoint("10.0.0.7", 8080),
        make_endpoint("127.3.0.1", 8080), make_endpoint("0.0.0.0"), make_endpoint("::"), make_endpoint("224.0.0.1"),
        make_endpoint("11.0.0.1", 0)}) {
    EXPECT_FALSE(filter.allows(endpoint)) << endpoint;
  }
  EXPECT_TRUE(filter.allows(make_endpoint("10.0.0.1")));
  EXPECT_TRUE(filter.allows(make_endpoint("10.0.0.8", 8080)));
}

TEST(AddressFilter, AScopeIdHidesNoAddressOfTheFleet) {
  AddressFilter filter({.allowed_networks = {"::1", "fe80::/10"}});
  filter.set_fleet_endpoints(
      {make_endpoint("::1", 4001), make_endpoint("2a00:1::5", 4001), make_endpoint("fe80::5%1", 4001)});

  EXPECT_FALSE(filter.allows(make_endpoint("::1%1", 4001)));
  EXPECT_FALSE(filter.allows(make_endpoint("2a00:1::5%1")));
  EXPECT_FALSE(filter.allows(make_endpoint("fe80::5%1", 4001)));
  EXPECT_TRUE(filter.allows(make_endpoint("fe80::5%2", 4001)));
}

TEST(AddressFilter, RefusesTheFleetsServicesAtAddressesThatTheyDoNotAdvertise) {
  boost::asio::io_context context;
  // It never listens.
  const boost::asio::ip::tcp::socket service(context, {boost::asio::ip::address_v4::any(), 0});
  const std::uint16_t port = service.local_endpoint().port();
  AddressFilter filter({.allowed_networks = {"::/0"}});
  filter.set_fleet_endpoints({make_endpoint("10.0.0.7", port), make_endpoint("10.0.0.1", 8080)});
  filter.set_interface_networks({IpNetwork::parse("10.0.0.7/8"), IpNetwork::parse("192.168.1.7/24")});

  for (const Endpoint& endpoint :
       {make_endpoint("192.168.1.7", port), make_endpoint("127.0.0.9", port), make_endpoint("::1", port),
        make_endpoint("192.168.1.1", 2379), make_endpoint("10.0.0.1", 2380)}) {
    EXPECT_FALSE(filter.allows(endpoint)) << endpoint;
  }
  EXPECT_TRUE(filter.allows(make_endpoint("10.0.0.7", 8080)));
  EXPECT_TRUE(filter.allows(make_endpoint("10.0.0.8", port)));
}

TEST(AddressFilter, AllowsThePortOfAServiceThatIsBoundToAnotherAddress) {
  boost::asio::io_context context;
  // A port that is free on all addresses.
  const std::uint16_t port =
      boost::asio::ip::tcp::socket(context, {boost::asio::ip::address_v4::any(), 0}).local_endpoint().port();
  const boost::asio::ip::tcp::socket service(context, {boost::asio::ip::make_address("127.0.0.2"), port});
  AddressFilter filter({.loopback_only = true});
  filter.set_fleet_endpoints({make_endpoint("127.0.0.2", port)});

  EXPECT_FALSE(filter.allows(make_endpoint("127.0.0.2", port)));
  EXPECT_TRUE(filter.allows(make_endpoint("127.0.0.9", port)));
}

TEST(AddressFilter, ConfinesToLoopbackWithoutLookingNamesUp) {
  const AddressFilter filter({.loopback_only = true, .allowed_networks = {"10.0.0.0/8"}});

  EXPECT_TRUE(filter.allows(make_endpoint("127.9.8.7")));
  for (const char* address : {"11.0.0.1", "10.0.0.1", "::1", "64:ff9b::127.0.0.1"}) {
    EXPECT_FALSE(filter.allows(make_endpoint(address))) << address;
  }
  filter.check_host_name(parse_authority("udp://localhost:1").host);
  for (const char* url : {"http://tracker.invalid/", "http://127.0.0.1.invalid/", "http://127.0.0.1:1@host.invalid/",
                          "http://host.invalid/://127.0.0.1/", "node.invalid:1"}) {
    EXPECT_THAT([&] { filter.check_host_name(parse_authority(url).host); }, throws_error(ErrorCode::forbidden)) << url;
  }
}

TEST(AddressFilter, AllowsTheDemonstrationNetworkOnlyOnPortsWithoutAWildcardService) {
  const AddressFilter filter({});
  boost::asio::io_context context;
  ip::tcp::acceptor peer(context, make_endpoint("127.1.0.1", 0));
  // Bound to all addresses, but neither listens nor is read.
  const ip::tcp::socket tcp_service(context, make_endpoint("0.0.0.0", 0));
  const ip::udp::socket udp_service(context, {ip::udp::v4(), 0});

  EXPECT_TRUE(filter.allows(peer.local_endpoint()));
  EXPECT_FALSE(filter.allows(make_endpoint("127.1.0.1", tcp_service.local_endpoint().port())));
  EXPECT_FALSE(filter.allows(make_endpoint("127.1.0.1", udp_service.local_endpoint().port())));
}

TEST(IpNetwork, NamesAnInvalidNetwork) {
  for (const char* text : {"", "lan", "10.0.0.0/", "10.0.0.0/33", "10.0.0.0/-1", "10.0.0.0/8x", "10.0.0/8", "::/129"}) {
    EXPECT_THAT([text] { IpNetwork::parse(text); }, ThrowsMessage<Error>(HasSubstr(fmt::format("\"{}\"", text))));
  }
}

}  // namespace
}  // namespace playhead
