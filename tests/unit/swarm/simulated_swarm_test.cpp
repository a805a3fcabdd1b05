#include <gtest/gtest.h>

#include "core/metrics.hpp"
#include "sim/swarm/swarm_network.hpp"
#include "support/temporary_directory.hpp"
#include "swarm_host.hpp"

namespace playhead {
namespace {

constexpr std::int64_t simulated_piece_size = 1 << 20;

/// One host and a swarm that it finds through an HTTP tracker.
class SimulatedSwarmTest : public testing::TestWithParam<sim::TorrentVersion> {
 protected:
  void join_swarm(const sim::SwarmSpec& swarm) {
    network.add_swarm(make_film_torrent(spec, film), spec.content.duration_s, swarm, 1);
    source = host.open_source({Bytes(network.make_metainfo(0))});
  }

  std::string read_film(ByteRange range) const {
    std::string content(range.size(), 0);
    film->read(range.begin, content);
    return content;
  }

  const sim::FilmSpec spec{.content = {.duration_s = 60, .size_bytes = 24'000'000},
                           .torrent = {GetParam(), simulated_piece_size}};
  const std::shared_ptr<sim::SyntheticFilm> film = std::make_shared<sim::SyntheticFilm>(spec.content);
  sim::SwarmNetwork network;
  const TemporaryDirectory data;
  SwarmHost host{data.get_path(), {}};
  std::shared_ptr<FilmSource> source;
};

TEST_P(SimulatedSwarmTest, VerifiesOnlyTrueBytesAndBansCorruptPeers) {
  const prometheus::Counter& ban_counter =
      get_counter("playhead_swarm_banned_peers_total", "Peers that were proven to send corrupt bytes.");
  const double initial_ban_count = ban_counter.Value();
  join_swarm(
      {.peer_count = 30, .throughput_ratio = 10, .seeder_fraction = 1, .mean_session_s = 1e6, .corrupt_fraction = 0.1});

  for (ByteRange rest{100'000, 6'000'000}; !rest.empty();) {
    const SourceChunk chunk = host.read_chunk(*source, rest, true);
    const ByteRange range{rest.begin, rest.begin + std::ssize(chunk.bytes)};
    const bool is_true = chunk.bytes.view() == read_film(range);
    ASSERT_TRUE(is_true || !chunk.is_verified);
    source->set_demands({{rest, Urgency::playback, host.get_loop().now()}}, 400'000);
    ASSERT_EQ(host.verify(*source, {{range, compute_checksum(chunk.bytes.view())}}), is_true);
    rest.begin = range.end;
  }

  EXPECT_GE(ban_counter.Value() - initial_ban_count, 1);
  EXPECT_LE(ban_counter.Value() - initial_ban_count, 3);
}

TEST_P(SimulatedSwarmTest, ReadsToTheEndAfterEveryPeerIsReplaced) {
  join_swarm({.peer_count = 20, .throughput_ratio = 10, .stalling_fraction = 0.2});
  host.read_range(*source, {0, 1000});

  network.replace_fastest_peers(0, 1);

  const ByteRange range{23'000'000, film->get_size()};
  EXPECT_TRUE(host.read_range(*source, range) == read_film(range));
}

TEST_P(SimulatedSwarmTest, ReadsFromALonePeerThatSkipsRequestsAndRequiresWholeBlocks) {
  join_swarm({.peer_count = 1,
              .throughput_ratio = 10,
              .seeder_fraction = 1,
              .mean_session_s = 1e6,
              .rtt_ms = {5, 5},
              .skipping_fraction = 1,
              .whole_block_fraction = 1});

  const ByteRange range{22'000'000, film->get_size()};
  EXPECT_TRUE(host.read_range(*source, range) == read_film(range));
}

TEST_P(SimulatedSwarmTest, ReadsAnyRangeFromALoneSuperSeeder) {
  join_swarm(
      {.peer_count = 1, .throughput_ratio = 200, .mean_session_s = 1e6, .rtt_ms = {5, 5}, .super_seeding_fraction = 1});

  const ByteRange range{10'000'000, 12'000'000};
  EXPECT_TRUE(host.read_range(*source, range) == read_film(range));
}

INSTANTIATE_TEST_SUITE_P(Versions, SimulatedSwarmTest,
                         testing::Values(sim::TorrentVersion::v1, sim::TorrentVersion::v2,
                                         sim::TorrentVersion::hybrid));

class HashTreeSwarmTest : public SimulatedSwarmTest {};

TEST_P(HashTreeSwarmTest, VerifiesABlockBeforeItsPieceHasArrived) {
  join_swarm({.peer_count = 5, .throughput_ratio = 0.1});
  const ByteRange range{5'000'000, 5'020'000};

  EXPECT_TRUE(host.read_range(*source, range) == read_film(range));
  EXPECT_LT(network.get_counters(0).sent_bytes, simulated_piece_size);
}

TEST_P(HashTreeSwarmTest, ReportsADeadSwarmAndRecovers) {
  join_swarm({.peer_count = 5, .throughput_ratio = 10});
  host.read_range(*source, {0, 1000});
  network.set_online(0, false);
  const ByteRange range{9'000'000, 9'100'000};
  source->set_demands({{range, Urgency::waiting, host.get_loop().now()}}, 400'000);
  host.wait_until([this] { return source->get_status().is_unavailable; });

  network.set_online(0, true);

  EXPECT_TRUE(host.read_range(*source, range) == read_film(range));
  EXPECT_NO_THROW(host.wait_until([this] { return !source->get_status().is_unavailable; }));
}

INSTANTIATE_TEST_SUITE_P(Versions, HashTreeSwarmTest,
                         testing::Values(sim::TorrentVersion::v2, sim::TorrentVersion::hybrid));

}  // namespace
}  // namespace playhead
