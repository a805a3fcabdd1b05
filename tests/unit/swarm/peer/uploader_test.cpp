#include "swarm/peer/uploader.hpp"

#include <gmock/gmock.h>

#include "core/byte_order.hpp"
#include "scripted_peer.hpp"
#include "support/virtual_time.hpp"

namespace playhead {
namespace {

class UploaderTest : public testing::Test {
 protected:
  UploaderTest() { uploader.set_layout(layout); }

  void connect_peer() {
    uploader.add_peer(peer.connection);
    peer.connection->set_layout(layout);
    peer.connection->start({});
  }

  std::string take_announcements() {
    peer.take_received_bytes();
    uploader.update();
    time.advance(3s);
    peer.connection->check_liveness();
    return peer.take_received_bytes();
  }

  const TorrentLayout layout{block_size, {0, 10 * block_size}, 10 * block_size};
  VirtualTime time;
  EventLoop& loop = time.add_loop();
  PieceSet pieces;
  UploadLimiter limiter{1e6};
  Uploader uploader{loop, limiter, pieces, {}};
  ScriptedPeer peer{loop, "peer"};
};

TEST_F(UploaderTest, BeginsAConnectionWithABitfield) {
  pieces.insert({PieceIndex(7), PieceIndex(9)});

  connect_peer();

  EXPECT_EQ(peer.take_received_bytes(),
            encode_message(MessageId::bitfield, {}, "\x01\x80") + encode_message(MessageId::interested));
}

TEST_F(UploaderTest, AnnouncesANewPieceToASeed) {
  connect_peer();
  peer.send_bytes(encode_message(MessageId::have_all));

  pieces.insert(PieceIndex(3));

  EXPECT_EQ(take_announcements(), encode_message(MessageId::have, {3}));
}

TEST_F(UploaderTest, RetractsALostPieceFromAPeerThatLacksIt) {
  pieces.insert({PieceIndex(3), PieceIndex(5)});
  connect_peer();
  peer.send_bytes(encode_message(MessageId::extended, {}, std::string(1, 0) + "d1:md11:lt_donthavei7eee") +
                  encode_message(MessageId::have, {3}));

  pieces = {};

  EXPECT_EQ(take_announcements(), encode_message(MessageId::extended, {}, "\x07" + encode_integer<4>(4)));
}

}  // namespace
}  // namespace playhead
