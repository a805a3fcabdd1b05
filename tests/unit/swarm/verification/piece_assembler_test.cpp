#include "swarm/verification/piece_assembler.hpp"

#include <random>

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "core/error.hpp"
#include "sim/swarm/merkle_tree.hpp"
#include "swarm/libtorrent/metainfo.hpp"
#include "swarm/torrent_validation.hpp"
#include "unit/swarm/seeder.hpp"

namespace playhead {
namespace {

constexpr int assembled_piece_size = 512 << 10;
constexpr ByteRange first_piece{0, assembled_piece_size};
const std::string content = generate_content(assembled_piece_size + 40'000);

/// Delivers `content` to an assembler on behalf of numbered peers.
struct Assembly : PieceAssembler::Listener {
  explicit Assembly(const std::string& version)
      : params(parse_torrent({TestTorrent({{"film.mkv", content}}, version, assembled_piece_size).get_metainfo()})) {}

  void on_piece_assembled(PieceIndex piece, Bytes bytes) override { pieces[piece] = bytes.view(); }
  void on_peer_banned(PeerId peer) override { banned_peers.insert(peer); }
  bool has_other_seed(PeerId /*peer*/, const PeerSet& /*candidates*/) const override { return seed_count > 1; }

  void deliver_range(PeerId peer, ByteRange range, bool is_corrupt = false) {
    for (ByteRange part; !range.empty(); range.begin = part.end) {
      part = range.intersect(layout.find_block(range.begin));
      std::string bytes = content.substr(part.begin, part.size());
      bytes.back() = static_cast<char>(bytes.back() ^ (is_corrupt ? 1 : 0));
      assembler.add_fragment(peer, part.begin, bytes, now);
      delivered_size += part.size();
    }
  }

  bool deliver_leaves(std::int64_t offset, bool is_corrupt = false) {
    std::string leaves;
    for (std::size_t begin = 0; begin < content.size(); begin += block_size) {
      leaves += compute_sha256(content.substr(begin, block_size));
    }
    const LeafRequest request = assembler.get_hashes().make_leaf_request(offset);
    std::string hashes = *sim::MerkleTree(leaves).answer_request(
        sim::HashRequest(0, request.first_leaf, request.leaf_count, request.proof_layer_count));
    hashes.front() = static_cast<char>(hashes.front() ^ (is_corrupt ? 1 : 0));
    return assembler.add_leaves(offset, hashes, now);
  }

  /// Has random peers fill the gaps of the first piece until it passes.
  void complete_first_piece(unsigned seed, std::uint64_t peer_count, const std::function<bool(PeerId)>& is_corrupt) {
    for (std::mt19937 generator(seed); pieces.empty() && delivered_size < 100 * assembled_piece_size; now += 100us) {
      const PeerId peer(generator() % peer_count);
      const ByteRange gap = assembler.get_received().find_gaps(first_piece).front();
      const PeerSet* allowed_peers = assembler.find_allowed_peers(gap.begin, now);
      if (!banned_peers.contains(peer) && (!allowed_peers || allowed_peers->contains(peer))) {
        deliver_range(peer, gap.intersect({gap.begin, gap.begin + 500}), is_corrupt(peer));
      }
    }
  }

  lt::add_torrent_params params;
  TorrentLayout layout = make_torrent_layout(*params.ti);
  PieceAssembler assembler{layout, TorrentHashes(params), *this};
  TimePoint now = TimePoint() + 1h;
  std::map<PieceIndex, std::string> pieces;
  PeerSet banned_peers;
  std::int64_t delivered_size = 0;
  int seed_count = 2;
};

TEST(PieceAssembler, BansTheOnlySeedOnlyOnceAnotherPeerSuppliesItsFailedPiece) {
  Assembly assembly("v1");
  assembly.seed_count = 1;
  assembly.deliver_range(PeerId(1), {assembled_piece_size, std::ssize(content)});
  for (const Duration delay : {1s, 2s, 4s, 8s}) {
    assembly.deliver_range(PeerId(1), first_piece, true);
    assembly.now += delay;
    EXPECT_TRUE(assembly.assembler.list_failed_pieces(PeerId(1), assembly.now - 1ms).contains(PieceIndex(0)));
    EXPECT_TRUE(assembly.assembler.list_failed_pieces(PeerId(1), assembly.now).empty());
  }
  EXPECT_TRUE(assembly.banned_peers.empty());
  assembly.deliver_range(PeerId(2), first_piece);
  EXPECT_EQ(assembly.pieces.size(), 2);
  EXPECT_EQ(assembly.banned_peers, PeerSet{PeerId(1)});
}

TEST(PieceAssembler, BansASeedThatHasCorrectedItselfOnceAnotherSeedWorks) {
  Assembly assembly("v1");
  assembly.seed_count = 1;
  assembly.deliver_range(PeerId(1), first_piece, true);
  assembly.deliver_range(PeerId(1), first_piece);
  EXPECT_TRUE(assembly.banned_peers.empty());
  assembly.seed_count = 2;
  assembly.deliver_range(PeerId(2), {assembled_piece_size, std::ssize(content)});
  EXPECT_EQ(assembly.banned_peers, PeerSet{PeerId(1)});
}

TEST(PieceAssembler, BansTheOnlySeedAtItsThirdFailureIfNoneOfItsBytesHasPassed) {
  Assembly assembly("v1");
  assembly.seed_count = 1;
  for (int attempt = 0; attempt < 3; ++attempt, assembly.now += 2s) {
    EXPECT_TRUE(assembly.banned_peers.empty());
    assembly.deliver_range(PeerId(1), first_piece, true);
  }
  EXPECT_EQ(assembly.banned_peers, PeerSet{PeerId(1)});
}

TEST(PieceAssembler, VerifiesWholePiecesOfEveryVersionWithoutLeafHashes) {
  for (const char* version : {"v1", "v2", "hybrid"}) {
    Assembly assembly(version);

    assembly.deliver_range(PeerId(1), {777, std::ssize(content)});
    assembly.deliver_range(PeerId(2), {0, 2000});

    EXPECT_TRUE(assembly.pieces[PieceIndex(0)] + assembly.pieces[PieceIndex(1)] == content) << version;
    EXPECT_TRUE(assembly.assembler.get_received().empty());
  }
}

TEST(PieceAssembler, OffersUnverifiedBytesOnlyOnRequest) {
  Assembly assembly("v1");
  assembly.deliver_range(PeerId(1), {100, 50'000});

  EXPECT_TRUE(assembly.assembler.read_prefix({200, 90'000}, true) == content.substr(200, 49'800));
  EXPECT_EQ(assembly.assembler.read_prefix({200, 90'000}, false), "");
  EXPECT_EQ(assembly.assembler.read_prefix({0, 90'000}, true), "");
}

TEST(PieceAssembler, VerifiesBlocksOnceTheirHashesAreProven) {
  Assembly assembly("hybrid");
  assembly.deliver_range(PeerId(1), {0, 2 * block_size + 5});

  EXPECT_FALSE(assembly.deliver_leaves(0, true));
  EXPECT_EQ(assembly.assembler.read_prefix(first_piece, false), "");
  EXPECT_TRUE(assembly.deliver_leaves(0));
  EXPECT_TRUE(assembly.assembler.read_prefix(first_piece, false) == content.substr(0, 2 * block_size));
}

TEST(PieceAssembler, BansTheOnlySenderOfABadBlockAndDropsItsOtherBytes) {
  Assembly assembly("v2");
  assembly.deliver_leaves(0);
  assembly.deliver_range(PeerId(7), {100'000, 101'000});

  assembly.deliver_range(PeerId(7), {0, block_size}, true);

  EXPECT_EQ(assembly.banned_peers, PeerSet{PeerId(7)});
  EXPECT_TRUE(assembly.assembler.get_received().empty());
}

TEST(PieceAssembler, FindsCorruptPeersAmongManyWithoutFetchingThePieceAgain) {
  Assembly assembly("v1");

  assembly.complete_first_piece(1, 150, [](PeerId peer) { return peer.value < 3; });

  EXPECT_EQ(assembly.banned_peers, (PeerSet{PeerId(0), PeerId(1), PeerId(2)}));
  EXPECT_LT(assembly.delivered_size, assembled_piece_size * 1.25);
}

TEST(PieceAssembler, LiftsARestrictionToPeersThatKeepSendingSlowly) {
  Assembly assembly("v1");
  const auto find_gap = [&] { return assembly.assembler.get_received().find_gaps(first_piece).front(); };
  // The peers take turns until the search has excluded one of them.
  for (std::uint64_t turn = 0; !assembly.assembler.find_allowed_peers(0, assembly.now); ++turn) {
    ASSERT_LT(turn, 1000);
    const ByteRange gap = find_gap();
    assembly.deliver_range(PeerId(turn % 3), gap.intersect({gap.begin, gap.begin + block_size}), turn % 3 == 0);
  }
  const PeerId slow_peer = *assembly.assembler.find_allowed_peers(0, assembly.now)->begin();

  for (int second = 0; second < 20; ++second, assembly.now += 1s) {
    assembly.deliver_range(slow_peer, {find_gap().begin, find_gap().begin + 100});
  }

  EXPECT_EQ(assembly.assembler.find_allowed_peers(0, assembly.now), nullptr);
}

RC_GTEST_PROP(PieceAssembler, EndsWithTheTruePieceAndBansNoHonestPeer, (unsigned seed)) {
  const auto peer_count = *rc::gen::inRange<std::uint64_t>(2, 40);
  const auto corrupt_count = *rc::gen::inRange<std::uint64_t>(1, peer_count / 2 + 1);
  std::bernoulli_distribution corrupts(*rc::gen::element(1.0, 0.3, 0.02));
  std::mt19937 generator(seed + 1);
  Assembly assembly("v1");

  assembly.complete_first_piece(seed, peer_count,
                                [&](PeerId peer) { return peer.value < corrupt_count && corrupts(generator); });

  RC_ASSERT(compute_checksum(assembly.pieces[PieceIndex(0)]) ==
            compute_checksum(content.substr(0, assembled_piece_size)));
  RC_ASSERT(std::ranges::all_of(assembly.banned_peers, [=](PeerId peer) { return peer.value < corrupt_count; }));
}

TEST(TorrentHashes, IgnoresAPieceLayerThatDoesNotMatchItsRoot) {
  constexpr int small_piece_size = 2 * block_size;
  for (const std::string version : {"v2", "hybrid"}) {
    const Bytes intact = TestTorrent({{"film.mkv", content}}, version, small_piece_size).get_metainfo();
    const std::string other_block(block_size, 'x');
    const std::string other_hash = compute_sha256(compute_sha256(other_block) + compute_sha256(other_block));
    lt::add_torrent_params params = parse_torrent({intact});
    std::string forged(intact.view());
    forged.replace(forged.find(params.merkle_trees.front().front().to_string()), 32, other_hash);
    // Only some versions of libtorrent parse `forged`.
    params.merkle_trees.front().front() = lt::sha256_hash(other_hash.data());

    const TorrentHashes hashes(params);

    EXPECT_EQ(hashes.has_piece_hash(PieceIndex(0)), version == "hybrid");
    if (version == "hybrid") {
      EXPECT_FALSE(hashes.check_piece(PieceIndex(0), other_block + other_block));
      EXPECT_TRUE(hashes.check_piece(PieceIndex(0), content.substr(0, small_piece_size)));
    }
    EXPECT_NO_THROW(validate_new_metainfo(intact));
    EXPECT_THROW(validate_new_metainfo(Bytes(forged)), Error);
  }
}

}  // namespace
}  // namespace playhead
