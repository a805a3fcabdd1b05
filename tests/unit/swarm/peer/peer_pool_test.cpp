#include "swarm/peer/peer_pool.hpp"

#include <gtest/gtest.h>

#include "swarm/transport/network.hpp"
#include "unit/swarm/free_port.hpp"

namespace playhead {
namespace {

/// A peer can send the metadata of a private torrent together with its handshake. A sanitizer or Valgrind shows any
/// access to the removed peer's entry.
TEST(PeerPoolTest, PeerCanBeRemovedByTheFirstMessagesOfItsConnection) {
  EventLoop loop;
  const InfoHashes hashes{.v1 = std::string(InfoHashes::wire_size, 'h')};
  std::optional<Future<GreetedPeer>> answer;
  Network remote(loop, {.loopback_only = true, .listen_port = find_free_port()},
                 [&](std::shared_ptr<ByteStream> stream, const Endpoint& endpoint, Transport transport) {
                   answer = start_task(
                       loop,
                       answer_peer(loop, std::make_shared<PeerStream>(std::move(stream), transport, Condition(loop)),
                                   endpoint, {{std::string(20, 'r'), hashes}}, {}));
                 });
  Network local(loop, {.loopback_only = true},
                [](const std::shared_ptr<ByteStream>& stream, const Endpoint&, Transport) { stream->close(); });
  const Future<std::shared_ptr<WireConnection>> connected(loop);
  PeerPool pool(local, {std::string(20, 'l'), hashes},
                {.on_connection =
                     [&](const std::shared_ptr<WireConnection>& connection) {
                       pool.remove_peers(PeerSource::network);
                       connected.set_value(connection);
                     },
                 .has_capacity = [] { return true; }});

  pool.add_peers({{boost::asio::ip::address_v4::loopback(), remote.get_port()}}, PeerSource::network);

  EXPECT_TRUE(run_until_complete(loop, connected.get(loop.now() + 60s))->is_closed());
  EXPECT_TRUE(pool.list_reachable_peers().empty());
  loop.shut_down();
}

}  // namespace
}  // namespace playhead
