#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace playhead::sim {

/// The fields of a BEP 52 hash request. Layer 0 holds the leaves.
struct HashRequest {
  std::size_t base_layer = 0;
  std::size_t first_index = 0;
  std::size_t hash_count = 0;
  std::size_t proof_layer_count = 0;
};

/// The complete BEP 52 hash tree of one file.
class MerkleTree {
 public:
  /// `leaves` is the concatenated SHA-256 of each block.
  explicit MerkleTree(std::string leaves);

  std::size_t get_root_layer() const { return layers_.size() - 1; }
  std::string_view get_root() const { return layers_.back(); }
  std::string_view get_hashes(std::size_t layer, std::size_t first_index, std::size_t hash_count = 1) const;
  /// Returns the requested hashes followed by their uncle hashes, or nothing if `request` is outside the tree.
  std::optional<std::string> answer_request(const HashRequest& request) const;

 private:
  std::vector<std::string> layers_;
};

}  // namespace playhead::sim
