#include "swarm/peer_link.hpp"

#include <gmock/gmock.h>

namespace playhead {
namespace {

struct RecordingConnection final : PeerConnection {
  const PeerInfo& get_info() const override { return info; }
  bool is_closed() const override { return false; }
  void set_observer(Observer& new_observer) override { observer = &new_observer; }
  void send_request(ByteRange /*range*/) override {}
  void send_cancel(ByteRange range) override { cancels.push_back(range); }
  void send_hash_request(const LeafRequest& /*request*/) override {}
  void set_interested(bool /*is_interested*/) override {}
  void flush() override {}
  void close() override {}
  void ban() override {}

  PeerInfo info;
  Observer* observer = nullptr;
  std::vector<ByteRange> cancels;
};

class PeerLinkTest : public testing::Test, public PeerLink::Listener {
 protected:
  void on_fragment(PeerLink& /*link*/, std::int64_t offset, std::string_view /*content*/) override {
    fragment_offsets.push_back(offset);
  }
  bool on_hashes(const HashesMessage& /*message*/) override { return false; }

  const TimePoint start = TimePoint::clock::now();
  const std::shared_ptr<RecordingConnection> connection = std::make_shared<RecordingConnection>();
  PeerLink link{connection, 1000, *this};
  PeerConnection::Observer& peer = *connection->observer;
  std::vector<std::int64_t> fragment_offsets;
};

TEST_F(PeerLinkTest, LacksFreeSlotsOnlyDuringALongChoke) {
  EXPECT_FALSE(link.lacks_free_slots(start + 10s));
  EXPECT_TRUE(link.lacks_free_slots(start + 1h));

  peer.on_unchoke();
  EXPECT_FALSE(link.lacks_free_slots(start + 1h));
}

TEST_F(PeerLinkTest, BacksOffAfterARejectUnlessItsRequestWasCancelled) {
  peer.on_unchoke();
  link.send_request({0, {0, 4}}, start);
  link.send_request({0, {4, 8}}, start);
  link.cancel_request({0, 4});
  EXPECT_THAT(connection->cancels, testing::ElementsAre(ByteRange{0, 4}));

  peer.on_reject({0, 4});
  EXPECT_NE(link.find_state(start), nullptr);

  peer.on_reject({4, 8});
  EXPECT_EQ(link.find_state(start), nullptr);
}

TEST_F(PeerLinkTest, KeepsTheAnswerToACancelledRequestAndForgetsOneThatWasPassedOver) {
  peer.on_unchoke();
  for (const std::int64_t offset : {0, 4, 8}) {
    link.send_request({0, {offset, offset + 4}}, start);
  }
  link.cancel_request({0, 4});
  link.cancel_request({4, 8});

  peer.on_block_progress({0, 4}, "abcd");
  peer.on_block_progress({8, 12}, "ijkl");

  EXPECT_THAT(fragment_offsets, testing::ElementsAre(0, 8));
  EXPECT_THAT(link.find_state(start)->queue.get_requests(), testing::IsEmpty());
}

TEST_F(PeerLinkTest, ReportsEachSilenceOnce) {
  EXPECT_TRUE(link.record_silence(true));
  EXPECT_FALSE(link.record_silence(true));
  EXPECT_FALSE(link.record_silence(false));
  EXPECT_TRUE(link.record_silence(true));
}

}  // namespace
}  // namespace playhead
