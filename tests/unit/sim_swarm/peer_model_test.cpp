#include <gtest/gtest.h>

#include "sim/swarm/download_floor.hpp"
#include "unit/sim_swarm/test_torrent.hpp"

namespace playhead::sim {
namespace {

TEST(PeerProfiles, FollowTheSwarmSpec) {
  std::mt19937_64 generator(1);
  const auto peers = draw_peer_profiles({.peer_count = 200,
                                         .corrupt_fraction = 0.001,
                                         .stalling_fraction = 0.05,
                                         .delayed_fraction = 0.3,
                                         .bursty_fraction = 0.7},
                                        generator);
  EXPECT_EQ(peers.size(), 210);
  EXPECT_EQ(std::ranges::count_if(peers, &PeerProfile::is_seeder), 110);
  EXPECT_EQ(std::ranges::count_if(peers, &PeerProfile::is_corrupt), 1);
  EXPECT_EQ(std::ranges::count_if(peers, &PeerProfile::is_delayed), 60);
  EXPECT_TRUE(std::ranges::all_of(
      peers, [](const PeerProfile& peer) { return peer.is_stalling || peer.is_bursty != peer.is_delayed; }));
  double total_share = 0;
  for (const PeerProfile& peer : peers) {
    total_share += peer.is_stalling ? 0 : peer.rate_share;
    EXPECT_TRUE(peer.rtt >= 20ms && peer.rtt <= 150ms);
  }
  EXPECT_NEAR(total_share, 1, 1e-9);
}

TEST(PeerProfiles, PartialPeerHoldsSixtyPercentAndItsRateAveragesToItsMean) {
  const PeerProfile peer{.seed = 5};
  int piece_count = 0;
  double factor_sum = 0;
  double max_deviation = 0;
  for (int index = 0; index < 10'000; ++index) {
    piece_count += peer.has_piece(index) ? 1 : 0;
    const double factor = peer.get_rate_factor(TimePoint(index * 100ms));
    factor_sum += factor;
    max_deviation = std::max(max_deviation, std::abs(factor - 1));
  }
  EXPECT_NEAR(piece_count, 6000, 200);
  EXPECT_NEAR(factor_sum / 10'000, 1, 0.005);
  EXPECT_NEAR(max_deviation, 0.3, 0.001);
}

TEST(DownloadFloor, CoversTheUndeliveredBytesOfWholeVerificationUnits) {
  const std::vector<PeerProfile> peers{{.rate_share = 1, .is_seeder = true, .rtt = 100ms}};
  const ByteRange range{test_piece_size - 1, test_piece_size + 1};
  SwarmState swarm{.torrent = make_test_torrent(TorrentVersion::v1), .bytes_per_second = block_size};
  EXPECT_DOUBLE_EQ(compute_download_floor_s(swarm, peers, range), 8.1);
  swarm.torrent = make_test_torrent(TorrentVersion::hybrid);
  EXPECT_DOUBLE_EQ(compute_download_floor_s(swarm, peers, range), 2.1);
  swarm.record_upload({0, test_piece_size}, /*is_corrupt=*/false);
  swarm.record_upload({test_piece_size, 2 * test_piece_size}, /*is_corrupt=*/true);
  EXPECT_DOUBLE_EQ(compute_download_floor_s(swarm, peers, range), 1.1);
  EXPECT_EQ(compute_download_floor_s(swarm, peers, {0, 10}), 0);
}

TEST(DownloadFloor, CountsOnlyHonestHoldersAfterTheirLatency) {
  const SwarmState swarm{.torrent = make_test_torrent(TorrentVersion::v1), .bytes_per_second = test_piece_size};
  const PeerProfile seeder{.rate_share = 0.5, .is_seeder = true};
  const PeerProfile delayed{.rate_share = 0.5, .is_seeder = true, .is_delayed = true};
  const PeerProfile distant{.rate_share = 0.5, .is_seeder = true, .rtt = 3s};
  const PeerProfile corrupt{.rate_share = 0.5, .is_seeder = true, .is_corrupt = true};
  const PeerProfile partial{.rate_share = 0.5};
  std::int64_t missing_piece = 0;
  while (partial.has_piece(missing_piece)) {
    ++missing_piece;
  }
  const ByteRange range = swarm.torrent->get_piece_range(missing_piece);
  EXPECT_DOUBLE_EQ(compute_download_floor_s(swarm, {delayed, seeder}, range), 1.25);
  EXPECT_DOUBLE_EQ(compute_download_floor_s(swarm, {distant, corrupt, partial, seeder}, range), 2);
  EXPECT_TRUE(std::isinf(compute_download_floor_s(swarm, {partial}, range)));
}

}  // namespace
}  // namespace playhead::sim
