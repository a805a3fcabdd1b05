#include "sim/swarm/merkle_tree.hpp"

#include <bit>

#include "core/hash.hpp"
#include "sim/swarm/content_hashes.hpp"

namespace playhead::sim {

MerkleTree::MerkleTree(std::string leaves) {
  leaves.resize(std::bit_ceil(leaves.size()));
  layers_.push_back(std::move(leaves));
  while (layers_.back().size() > sha256_size) {
    const std::string_view children = layers_.back();
    std::string parents;
    for (std::size_t offset = 0; offset < children.size(); offset += 2 * sha256_size) {
      parents += compute_sha256(children.substr(offset, 2 * sha256_size));
    }
    layers_.push_back(std::move(parents));
  }
}

std::string_view MerkleTree::get_hashes(std::size_t layer, std::size_t first_index, std::size_t hash_count) const {
  return std::string_view(layers_.at(layer)).substr(first_index * sha256_size, hash_count * sha256_size);
}

std::optional<std::string> MerkleTree::answer_request(const HashRequest& request) const {
  // The limit of libtorrent; BEP 52 recommends 512.
  constexpr std::size_t max_hash_count = 8192;
  const auto [base_layer, first_index, hash_count, proof_layer_count] = request;
  if (!std::has_single_bit(hash_count) || hash_count > max_hash_count || first_index % hash_count != 0 ||
      base_layer + proof_layer_count >= get_root_layer() ||
      (first_index + hash_count) * sha256_size > layers_[base_layer].size()) {
    return std::nullopt;
  }
  std::string hashes(get_hashes(base_layer, first_index, hash_count));
  // Proof layers that follow from the requested hashes are counted but not sent.
  for (std::size_t height = std::countr_zero(hash_count); height <= proof_layer_count; ++height) {
    hashes += get_hashes(base_layer + height, (first_index >> height) ^ 1);
  }
  return hashes;
}

}  // namespace playhead::sim
