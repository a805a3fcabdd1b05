#include "unit/sim_swarm/peer_fixture.hpp"

namespace playhead::sim {
namespace {

class BurstyUplinkTest : public PeerTest {
 protected:
  BurstyUplinkTest() { spec.bursty_fraction = 1; }

  /// Requests `block_count` blocks at once, and returns the seconds until each has arrived.
  std::vector<double> download_blocks(Client& client, int block_count) {
    const TimePoint start = now;
    for (int index = 0; index < block_count; ++index) {
      client.send_bytes(make_request(index % 60));
    }
    std::vector<double> times_s;
    for (int index = 0; index < block_count; ++index) {
      expect_input(client, make_piece(index % 60));
      times_s.push_back(to_seconds(now - start));
    }
    return times_s;
  }
};

// libtorrent 2.0.8, limited to 100 kB/s, sends about 50 kB every 0.5 s.
TEST_F(BurstyUplinkTest, SendsItsMeanRateAtTicksAndSavesQuotaWhileIdle) {
  Client client = open_session();
  const std::vector<double> times_s = download_blocks(client, 600);
  EXPECT_NEAR(600 * block_size / times_s.back(), 97'300, 2000);
  std::vector<double> pauses_s;
  for (std::size_t index = 100; index < times_s.size(); ++index) {
    if (const double pause_s = times_s[index] - times_s[index - 1]; pause_s > 0.1) {
      pauses_s.push_back(pause_s);
    }
  }
  EXPECT_NEAR(std::reduce(pauses_s.begin(), pauses_s.end()) / static_cast<double>(pauses_s.size()), 0.5, 0.1);

  now += 5s;
  EXPECT_NEAR(download_blocks(client, 3).back(), 0.1, 0.02);
}

// Connections that are in phase lose more credit to rounding than the others, so the shares are equal only on average.
TEST_F(BurstyUplinkTest, SharesItsRateEquallyWithLeechers) {
  spec.leecher_count = 3;
  const std::array ratios{0.3, 0.5, 0.7, 1.0, 1.5, 2.0, 3.0, 5.0};
  double share_sum = 0;
  for (const double ratio : ratios) {
    spec.throughput_ratio = ratio;
    swarm.reset();
    Client client = open_session();
    const int block_count = static_cast<int>(150 * ratio);
    share_sum +=
        static_cast<double>(block_count * block_size) / download_blocks(client, block_count).back() / (ratio * 100'000);
  }
  EXPECT_NEAR(share_sum / ratios.size(), 0.25, 0.025);
}

TEST_F(BurstyUplinkTest, CannotCancelABlockInItsSendBuffer) {
  spec.throughput_ratio = 0.02;
  Client client = open_session();
  client.send_bytes(make_request(0) + make_request(1) + make_block_message(MessageType::cancel, 0, 0, block_size) +
                    make_block_message(MessageType::cancel, 1, 0, block_size));
  expect_input(client, make_piece(0) + make_block_message(MessageType::reject_request, 1, 0, block_size));
}

}  // namespace
}  // namespace playhead::sim
