#include <gtest/gtest.h>

#include "core/file.hpp"
#include "core/hash.hpp"
#include "support/temporary_directory.hpp"
#include "unit/sim_swarm/test_torrent.hpp"

namespace playhead::sim {
namespace {

TEST(MerkleTree, ProofsLeadToTheRoot) {
  const auto torrent = make_test_torrent(TorrentVersion::v2);
  const MerkleTree& tree = *torrent->get_merkle_tree();
  ASSERT_EQ(tree.get_root_layer(), 8);
  for (const HashRequest request : {HashRequest{0, 0, 256, 7}, {0, 148, 4, 7}, {0, 37, 1, 7}, {2, 48, 16, 5}}) {
    const std::string reply = tree.answer_request(request).value();
    std::string node(MerkleTree(reply.substr(0, request.hash_count * sha256_size)).get_root());
    std::size_t index = request.first_index / request.hash_count;
    for (std::size_t offset = request.hash_count * sha256_size; offset < reply.size(); offset += sha256_size) {
      node = compute_sha256(node.insert(index % 2 == 0 ? sha256_size : 0, reply, offset, sha256_size));
      index /= 2;
    }
    EXPECT_EQ(node, tree.get_root());
  }
  EXPECT_EQ(tree.answer_request({0, 4, 4, 0}), tree.get_hashes(0, 4, 4));
  EXPECT_EQ(tree.get_hashes(0, 1), compute_sha256(torrent->read_content({block_size, 2 * block_size})));
}

TEST(MerkleTree, RejectsRequestsOutsideTheTree) {
  const MerkleTree tree(std::string(8 * sha256_size, 'x'));
  for (const HashRequest request :
       {HashRequest{0, 8, 2, 0}, {0, 0, 3, 0}, {0, 1, 2, 0}, {0, 0, 0, 0}, {0, 0, 2, 3}, {9, 0, 2, 0}}) {
    EXPECT_EQ(tree.answer_request(request), std::nullopt);
  }
}

TEST(ContentHashes, CacheIsUsedOnlyForAnIntactEntryWithTheSameKey) {
  const TemporaryDirectory directory;
  setenv("XDG_CACHE_HOME", directory.get_path().c_str(), 1);
  const TorrentSpec spec{TorrentVersion::hybrid, test_piece_size};
  const auto film = make_test_film(1);
  const auto other_film = make_test_film(2);
  const ContentHashes hashes = compute_content_hashes(*film, spec);

  EXPECT_EQ(load_or_compute_content_hashes(*film, spec, "first"), hashes);
  EXPECT_EQ(load_or_compute_content_hashes(*other_film, spec, "first"), hashes);
  EXPECT_NE(load_or_compute_content_hashes(*other_film, spec, "second"), hashes);
  EXPECT_NE(load_or_compute_content_hashes(*film, {spec.version, block_size}, "first"), hashes);
  for (const auto& entry : std::filesystem::directory_iterator(directory.get_path() / "playhead-sim")) {
    write_file(entry, read_file(entry).substr(0, 100));
  }
  EXPECT_EQ(load_or_compute_content_hashes(*film, spec, "first"), hashes);
}

}  // namespace
}  // namespace playhead::sim
