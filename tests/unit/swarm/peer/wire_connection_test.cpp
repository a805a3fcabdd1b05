#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "core/byte_order.hpp"
#include "scripted_peer.hpp"
#include "support/virtual_time.hpp"

namespace playhead {
namespace {

using testing::ElementsAre;

constexpr std::int64_t wire_piece_size = 4 * block_size;

/// A connection in a torrent of 10 pieces, with its events as text. Only complete answers count as events.
struct ObservedConnection : PeerConnection::Observer {
  explicit ObservedConnection(const std::string& peer_id = "-LT2080-") : peer(time.add_loop(), peer_id) {
    connection.start({});
    peer.take_received_bytes();
  }

  void start_observing() {
    connection.set_layout({wire_piece_size, {0, 10 * wire_piece_size}, 10 * wire_piece_size});
    connection.set_observer(*this);
  }

  void on_choke() override { events.emplace_back("choke"); }
  void on_unchoke() override { events.emplace_back("unchoke"); }
  void on_have_all() override { events.emplace_back("have all"); }
  void on_have(PieceIndex piece, bool is_held) override { events.push_back(fmt::format("have {} {}", piece, is_held)); }
  void on_allowed_fast(PieceIndex piece) override { events.push_back(fmt::format("allowed {}", piece)); }
  void on_reject(ByteRange range) override { events.push_back(fmt::format("reject {}-{}", range.begin, range.end)); }
  void on_hashes(const HashesMessage& /*message*/) override { events.emplace_back("hashes"); }
  void on_block_progress(ByteRange range, std::string_view received) override {
    ++progress_count;
    if (std::ssize(received) == range.size()) {
      events.push_back(fmt::format("{} at {}", received, range.begin));
    }
  }

  VirtualTime time;
  ScriptedPeer peer;
  WireConnection& connection = *peer.connection;
  std::vector<std::string> events;
  int progress_count = 0;
};

RC_GTEST_PROP(WireConnection, ReportsTheSameEventsHoweverTheStreamIsSplit, ()) {
  ObservedConnection observed;
  observed.start_observing();
  const std::string stream = encode_message(MessageId::bitfield, {}, std::string(1, 0b0100'0000)) +
                             encode_integer<4>(0) + encode_message(MessageId::unchoke) +
                             encode_message(MessageId::piece, {1, 2}, "content") +
                             encode_message(MessageId{99}, {}, "unknown") +
                             encode_message(MessageId::reject, {0, 5, 6}) + encode_message(MessageId::choke);

  for (std::size_t offset = 0, size = 0; offset < stream.size(); offset += size) {
    size = *rc::gen::inRange<std::size_t>(1, 20);
    observed.peer.send_bytes(stream.substr(offset, size));
  }

  RC_ASSERT(observed.events ==
            std::vector<std::string>({"have 1 true", "unchoke", "content at 65538", "reject 5-11", "choke"}));
}

RC_GTEST_PROP(WireConnection, ReportsNoPieceBeyondTheTorrentWhateverThePeerSends,
              (const std::vector<std::string>& bodies)) {
  ObservedConnection observed;
  observed.start_observing();

  for (const std::string& body : bodies) {
    observed.peer.send_bytes(encode_message(MessageId{*rc::gen::inRange<std::uint8_t>(0, 25)}, {}, body));
  }

  for (const std::string& event : observed.events) {
    RC_ASSERT(!testing::Value(event, testing::MatchesRegex("(have|allowed) [0-9][0-9].*")));
  }
}

TEST(WireConnection, ReportsEachPacketOfAnAnswer) {
  ObservedConnection observed;
  observed.start_observing();

  for (const char byte : encode_message(MessageId::piece, {0, 0}, "abc")) {
    observed.peer.send_bytes({byte});
  }

  EXPECT_EQ(observed.progress_count, 3);
}

TEST(WireConnection, ReplaysTheStateFromBeforeTheMetadata) {
  ObservedConnection observed;
  observed.peer.send_bytes(encode_message(MessageId::have, {3}) + encode_message(MessageId::have, {10}) +
                           encode_message(MessageId::allowed_fast, {4}) +
                           encode_message(MessageId::allowed_fast, {11}) + encode_message(MessageId::unchoke));

  observed.start_observing();

  EXPECT_THAT(observed.events, ElementsAre("have 3 true", "allowed 4", "unchoke"));
}

TEST(WireConnection, RequiresAlignedRequestsOnlyForADownloadingTransmission) {
  ObservedConnection observed("-TR3000-");
  EXPECT_TRUE(observed.connection.get_info().requires_aligned_requests);

  observed.peer.send_bytes(encode_message(MessageId::have_all));

  EXPECT_FALSE(observed.connection.get_info().requires_aligned_requests);
}

TEST(WireConnection, ReportsAnEmptyPieceMessageAsAReject) {
  ObservedConnection observed;
  observed.start_observing();

  observed.peer.send_bytes(encode_message(MessageId::piece, {0, 5}));

  EXPECT_THAT(observed.events, ElementsAre("reject 5-5"));
}

TEST(WireConnection, SendsDeferredMessagesWithTheNextRequestOrAfterADelay) {
  ObservedConnection observed;
  observed.start_observing();
  const std::string have = encode_message(MessageId::have, {1});

  observed.connection.defer_messages(have);
  observed.connection.flush();
  observed.connection.check_liveness();
  EXPECT_EQ(observed.peer.take_received_bytes(), "");

  observed.connection.send_request({4, 7});
  observed.connection.flush();
  EXPECT_EQ(observed.peer.take_received_bytes(), have + encode_message(MessageId::request, {0, 4, 3}));

  observed.connection.defer_messages(have);
  observed.time.advance(3s);
  observed.connection.check_liveness();
  EXPECT_EQ(observed.peer.take_received_bytes(), have);
}

TEST(WireConnection, ClosesOnAnOversizedMessage) {
  ObservedConnection observed;

  observed.peer.send_bytes(encode_integer<4>(1 << 20));

  EXPECT_TRUE(observed.connection.is_closed());
}

TEST(WireConnection, SendsKeepAlivesAndClosesOnlyAfterALongSilence) {
  ObservedConnection observed;

  observed.time.advance(2min);
  observed.connection.check_liveness();
  EXPECT_EQ(observed.peer.take_received_bytes(), encode_integer<4>(0));
  EXPECT_FALSE(observed.connection.is_closed());

  observed.time.advance(1min);
  observed.connection.check_liveness();
  EXPECT_TRUE(observed.connection.is_closed());
}

TEST(WireConnection, IgnoresABlockBeyondATorrentThatEndsWithPadding) {
  ObservedConnection observed;
  const auto padding = std::make_shared<ByteSet>();
  padding->insert({wire_piece_size + 5, 2 * wire_piece_size});
  observed.connection.set_layout({wire_piece_size, {0, 2 * wire_piece_size}, 2 * wire_piece_size, padding});
  observed.connection.set_observer(observed);

  observed.peer.send_bytes(encode_message(MessageId::piece, {2, 0}, "x") + encode_message(MessageId::unchoke));

  EXPECT_THAT(observed.events, ElementsAre("unchoke"));
}

TEST(WireConnection, ClosesIfHandlingAMessageThrows) {
  ObservedConnection observed;
  const Subscription handler =
      observed.connection.subscribe([](MessageId, std::string_view) { throw std::runtime_error("injected failure"); });

  observed.peer.send_bytes(encode_message(MessageId::interested));

  EXPECT_TRUE(observed.connection.is_closed());
}

}  // namespace
}  // namespace playhead
