#include "swarm/transport/utp_stream.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "support/virtual_time.hpp"
#include "unit/swarm/seeder.hpp"

namespace playhead {
namespace {

struct LinkProperties {
  double loss_ratio = 0;
  double duplicate_ratio = 0;
  /// Reorders datagrams.
  Duration jitter{};
  double bytes_per_second = 1'000'000;
};

/// One side of a link with a delay of 25 ms and an unbounded queue, and of a connection over it.
class Side final : public DatagramSocket, public ByteStream::Observer {
 public:
  Side(EventLoop& loop, const LinkProperties& link, Side& other) : loop_(loop), link_(link), other_(other) {}

  void attach_stream(std::shared_ptr<ByteStream> new_stream) {
    stream = std::move(new_stream);
    stream->set_observer(*this);
  }

  void send_datagram(const Endpoint& /*receiver*/, std::string_view datagram) override {
    queue_end_ =
        std::max(queue_end_, loop_.now()) + from_seconds(static_cast<double>(datagram.size()) / link_.bytes_per_second);
    last_datagram = datagram;
    queueing_delay = queue_end_ - loop_.now();
    const int copy_count = loop_.draw_uniform() < link_.duplicate_ratio ? 2 : 1;
    for (int copy = 0; copy < copy_count && loop_.draw_uniform() >= link_.loss_ratio; ++copy) {
      const TimePoint arrival = queue_end_ + 25ms + from_seconds(to_seconds(link_.jitter) * loop_.draw_uniform());
      deliveries_.push_back(
          loop_.schedule(arrival, [this, bytes = std::string(datagram)] { other_.receive_datagram(bytes); }));
    }
  }
  void receive_datagram(std::string_view datagram) const { receivers_.notify({}, datagram); }
  Subscription receive_datagrams(Receiver receiver) override { return receivers_.subscribe(std::move(receiver)); }

  void on_connect() override { is_connected = true; }
  void on_data(std::span<char> bytes) override { received.append(bytes.begin(), bytes.end()); }
  void on_close() override { is_closed = true; }

 private:
  EventLoop& loop_;
  const LinkProperties& link_;
  Side& other_;
  TimePoint queue_end_;
  std::vector<Subscription> deliveries_;
  CallbackList<const Endpoint&, std::string_view> receivers_;

 public:
  UtpMultiplexer multiplexer{loop_, *this,
                             [this](auto accepted, const Endpoint&) { attach_stream(std::move(accepted)); }};
  std::shared_ptr<ByteStream> stream;
  bool is_connected = false;
  bool is_closed = false;
  std::string received;
  std::string last_datagram;
  Duration queueing_delay{};
};

struct Connection {
  explicit Connection(const LinkProperties& properties) : link(properties) {
    client.attach_stream(client.multiplexer.connect({}));
    time.advance_until([this] { return client.is_connected; }, 1min);
  }

  VirtualTime time;
  EventLoop& loop = time.add_loop();
  LinkProperties link;
  Side client{loop, link, server};
  Side server{loop, link, client};
};

RC_GTEST_PROP(UtpStream, DeliversBothDirectionsInOrderDespiteLossDuplicatesAndReordering, ()) {
  Connection connection({.loss_ratio = *rc::gen::inRange(0, 10) / 100.0,
                         .duplicate_ratio = *rc::gen::inRange(0, 20) / 100.0,
                         .jitter = *rc::gen::inRange(0, 30) * 1ms});
  const std::string request = generate_content(*rc::gen::inRange(1, 100'000));
  const std::string reply = generate_content(*rc::gen::inRange(1, 100'000));

  connection.client.stream->send(request);
  RC_ASSERT(connection.time.advance_until([&] { return !connection.server.received.empty(); }, 1min));
  connection.server.stream->send(reply);

  RC_ASSERT(connection.time.advance_until(
      [&] { return connection.server.received == request && connection.client.received == reply; }, 5min));
}

TEST(UtpStream, FillsALinkWithoutFloodingItsQueueAndWrapsItsSequenceNumbers) {
  Connection connection({.bytes_per_second = 2'000'000});
  const std::string block = generate_content(1'000'000);
  const TimePoint start = connection.time.now();

  for (int count = 0; count < 80; ++count) {
    connection.client.stream->send(block);
    ASSERT_TRUE(connection.time.advance_until([&] { return connection.client.stream->get_unsent_size() == 0; }, 1min));
    ASSERT_LT(connection.client.queueing_delay, 200ms);
  }

  ASSERT_TRUE(
      connection.time.advance_until([&] { return connection.server.received.size() == 80 * block.size(); }, 1s));
  EXPECT_TRUE(connection.server.received.ends_with(block));
  EXPECT_LT(connection.time.now() - start, 43s);
}

TEST(UtpStream, ReportsThatThePeerClosed) {
  Connection connection({});

  connection.client.stream->close();
  connection.time.advance(1s);

  EXPECT_TRUE(connection.server.is_closed);
  EXPECT_FALSE(connection.client.is_closed);
}

TEST(UtpStream, DeliversTheBytesBeforeAFinThatOvertakesThem) {
  Connection connection({});
  connection.client.stream->send("last");
  UtpPacket fin = UtpPacket::parse(connection.client.last_datagram).value();
  fin = {.type = UtpPacket::Type::fin,
         .connection_id = fin.connection_id,
         .sequence = ++fin.sequence,
         .acknowledged = fin.acknowledged};

  connection.server.receive_datagram(fin.encode());
  EXPECT_FALSE(connection.server.is_closed);
  connection.time.advance(1s);

  EXPECT_EQ(connection.server.received, "last");
  EXPECT_TRUE(connection.server.is_closed);
}

TEST(UtpStream, BuffersNoMoreThanItsWindowOutOfOrder) {
  Connection connection({});
  connection.client.stream->send("first");
  const std::string first_datagram = connection.client.last_datagram;
  UtpPacket packet = UtpPacket::parse(first_datagram).value();
  const std::string payload(8000, 'x');
  packet.payload = payload;

  for (int count = 0; count < 1000; ++count) {
    ++packet.sequence;
    connection.server.receive_datagram(packet.encode());
  }
  connection.server.receive_datagram(first_datagram);

  EXPECT_EQ(connection.server.received.size(), 5 + (1 << 20) / 8000 * 8000);
}

TEST(UtpStream, IsResetByAPeerThatHasForgottenIt) {
  Connection connection({});
  connection.server.stream.reset();

  connection.client.stream->send("request");

  EXPECT_TRUE(connection.time.advance_until([&] { return connection.client.is_closed; }, 100ms));
}

TEST(UtpStream, FailsWhenThePeerFallsSilent) {
  Connection connection({});
  connection.link.loss_ratio = 1;

  connection.client.stream->send("request");

  EXPECT_FALSE(connection.time.advance_until([&] { return connection.client.is_closed; }, 10s));
  EXPECT_TRUE(connection.time.advance_until([&] { return connection.client.is_closed; }, 1min));
}

TEST(UtpPacket, RefusesTruncatedPacketsAndTheDatagramsOfOtherProtocols) {
  const std::string datagram = UtpPacket{.selective_ack = "mask"}.encode();

  EXPECT_EQ(UtpPacket::parse(datagram)->selective_ack, "mask");
  for (std::size_t size = 0; size < datagram.size(); ++size) {
    EXPECT_FALSE(UtpPacket::parse(datagram.substr(0, size))) << size;
  }
  EXPECT_FALSE(UtpPacket::parse("d1:rd2:id20:01234567890123456789e1:t2:aa1:y1:re"));
  EXPECT_FALSE(UtpPacket::parse(std::string(26, 0)));
}

}  // namespace
}  // namespace playhead
